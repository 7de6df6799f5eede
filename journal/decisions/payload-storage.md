# Where payloads are stored

**Decision:** RocksDB stores a payload's log address, and the segment is retained (`payload_storage = "log"`, the default since
79fd2b0). Blob files remain as `payload_storage = "blob"`.

## The problem

Payloads are about 90% of the bytes and never change. With blob files each replica writes a payload twice, to the log and
to the store. The [baseline](../measurements/baseline.md) did that, and fell behind the offered 40,000/s after about 13 s in two of three runs.

## Both designs

Six nodes on one idle 32-core machine with one disk, three runs each:

| | Blob files | In the log |
|---|---|---|
| Confirmed/s of 40,000 offered for 20 s | 39,629, 33,148, 35,149 | 39,990 |
| p50, ms | 8.1, 7.0, 6.7 | 5.9 to 6.1 |
| p99, ms | 159, 6,427, 3,598 | 10.1 to 10.4 |
| Closed-loop peak over 4 s | 96,000 to 101,000/s | 153,000 to 163,000/s |

CPU time on one replica, in ns per transfer of 1,850 bytes ([method](rocksdb-tuning.md); one run, too short to compact):

| | Prefetch | Execute | Replay | Apply | Background |
|---|---|---|---|---|---|
| Blob files | 6,620 | 1,860 | 1,127 | 7,373 | 9,767 |
| In the log | 1,497 | 2,026 | 1,467 | 871 | 2 |

Blob files also rule out ingestion of sorted files, because `SstFileWriter` writes none.

## What the choice costs

- A segment with a live payload is kept, together with the other 10% of its bytes, which the store also holds.
- A checkpoint of the store is not a complete copy, so a rebuild and a backup also copy the retained segments.
- No segment is free for reuse, and [recycled segments flush faster](log-write-path.md).

Blob files suit a cluster with a low write rate that wants a short log.
