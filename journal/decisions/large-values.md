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
