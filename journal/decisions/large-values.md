# Large key-value rows

**Decision:** a key-value row of 1 KiB or more goes to a blob file. Blob garbage collection is off until the garbage exceeds the live values.

## The problem

A `SET` of 1,850 bytes at 40,000/s had p99 62 to 259 ms, against 9 ms for a transfer of the same size. A trace of each frame put the time
in the remote flush and in the wait for the previous one. A transfer's payload stays in the log, but a value went to the log, then into
an ingested file, and then through leveled compaction, where random keys overlap every file. Log and ingestion alone are 920 MB/s for six nodes,
on a disk that takes about 1,900.

## Options

Six nodes on one 32-core machine with one disk, new random keys, one run of 12 to 14 s each. The host throttles its disk after about
12 GB, which the first and the third reached, and perhaps the second. So they show which variant writes too much, not its latency below that limit.

| Variant | Confirmed/s | p50, ms | p99, ms |
|---|---|---|---|
| Leveled | 32,900 | 9.2 | 2,603 |
| Leveled, each file written at 160 MB/s at most | 39,700 | 8.9 | 383 |
| Tiered, at the same rate | 34,600 | 6.6 | 1,824 |
| Blob files, at 120 MB/s | 39,984 | 6.1 | 12.5 |

A rate limit adds nothing to blob files: p99 was 7.5 ms without one, 8.5 ms at 140 MB/s and 11.8 ms at 100 MB/s (6 s each; the last with steal).

Leaving values in the log, like payloads, would write them once. But a value can be overwritten, so the log would need compaction of its own.

## Result

Alternating runs of 6 s. "After" includes the [scheduling](thread-scheduling.md) and [write-back](commit-latency.md#second-study) changes.

| | p50, ms | p99, ms | p99.9, ms | Largest node, MiB |
|---|---|---|---|---|
| Before | 5.9, 7.9, 6.6 | 22.5, 39.8, 37.7 | 29, 57, 60 | 440 to 453 |
| After | 5.6, 5.8, 5.6 | 8.3, 10.6, 10.8 | 9.8, 11.9, 12.3 | 665 to 723 |

The memory is the write buffers, within `memory_bytes`: `SstFileWriter` writes no blob files, so a batch with over 4 MiB of large values takes the memtables.

## Garbage

With RocksDB's static setting, every compaction copies the values that it meets in the oldest quarter of the files, garbage or not. The keys are
so small that one compaction covers gigabytes of values, so a workload without overwrites would be rewritten again and again. That follows
from the option's definition; it was not measured. Instead a thread raises the share from 0 while the garbage exceeds the live bytes, as far
as the copies fit on the disk. A manual `CompactRange` would be simpler, but it starts an atomic flush, which
[must not overlap a write](rocksdb-tuning.md).

The first version called `SetOptions` on the thread that admits compactions. A model-labelled review found that this call waits for a stalled write,
which can wait for that thread. It now has its own.

## Costs

- Large values can take twice their size on the disk. A cold one costs two reads, and a scan reads them in random order.
- A blob file's header has no checksum, and the two families' ids differ in one bit, which the existing test of every byte found at once.
  The values' files use LZ4, so their header differs in a second byte.

Not measured: latency during a collection, and cold reads or scans of large values.

## Stalls at checkpoints

With [checkpoints](store-partitions.md), a closed loop of 1,850-byte `SET`s stalled for 0.7 s on a new cluster and 1.8 s after other loads, and lost half to two thirds of its rate.

**Cause.** The flush is the limit in every version: in 0.3.0 its thread uses exactly one core, while another thread fills the next memtable. A checkpoint copied up to 512 MiB into a `WriteBatch`, then into the memtable, and then flushed it.
Its two threads together used one core, 40% of it before the flush, much of that in page faults. Writes waited for all three steps.

| Change | Reason |
|---|---|
| A generation ends at 38 to 48 MiB of large values, plus at most one batch | That bounds the wait |
| The `WriteBatch` is in huge pages | The allocator maps it anew each time |
| A generation that fills during a checkpoint gets its `WriteBatch` on another thread | It can no longer change, so the copy overlaps the flush, and the memtables still get one atomic write at a time |
| `--wrap` gives RocksDB a CRC32C with SSE 4.2 | Debian's build uses tables. In a profile, the checksum fell from 22% of the flush to 6% |

`benchmarks/measure.py --threads "set;;--rate 0 --warmup-seconds 1 --seconds 4 --workload set"`: six new nodes on tmpfs, 32 AMD EPYC cores, three alternating runs. Only 0.3.0 had link-time optimization. Steal above 3% is in parentheses.

| Build | Confirmed/s | Longest gap, ms | `BUSY` replies | Compactions on the primary, cores |
|---|---|---|---|---|
| 0.3.0 | 156,778 (7%); 180,890; 195,288 | 165; 213; 121 | 0 | 0.16; 0.20; 0.18 |
| Before | 74,823; 84,146; 94,376 | 797; 773; 676 | 46,144; 49,920; 62,400 | 0.03; 0.03; 0.04 |
| **All four changes** | 117,354 (32%); 170,727; 162,601 | 69; 136; 122 | 0 | 0.28; 0.70; 0.55 |
| The same with generations of 90 to 112 MiB | 148,319 (4%); 160,100; 161,254 | 249; 242; 253 | 0 | 0.23; 0.25; 0.24 |

The stalls are gone, but **the rate is still about a tenth below that of 0.3.0**: the memtable is filled between flushes, which takes a quarter of the time. The gain of each change alone was not measured, nor was the case after other loads.

Transfers did not get slower. With 1,000 accounts the peak was 421,887 (4%), 399,436 (7%) and 449,036 before, and 383,765 (6%), 478,720 and 475,646 after. With 20 million it was 347,947 (3%) and 367,931, in one run each. No run had a wrong answer.

**The cost** is more files in level 0, so the keys are compacted more often. That grows with the number of keys, and no run was long enough to show its limit. A higher level 0 trigger for `key_value` should offset it, and was not tried.

| Not built | Reason |
|---|---|
| Fill the memtable in small batches, on several threads | Any flush that RocksDB starts in between would store rows without their `state` |
| Fill the next memtable during the flush | It should recover the last tenth. It needs a third generation, and the guard against [two queued flushes](rocksdb-tuning.md) again |
