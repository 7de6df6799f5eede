# Writing to RocksDB

## Problem

Six replicas share 32 cores, so 1,000,000 transfers/s leaves each about 4 µs per transfer for everything. The
first version wrote every batch to the memtables and took 4.9 µs for that alone, on one thread. A local cluster
without payloads stopped at 124,000 transfers/s, with 87% of the primary's samples in the skip list insert.

All figures are from `store_benchmark`: CPU time in ns per transfer on one replica, random 128-bit ids in
hexadecimal, files on tmpfs. The machine was shared, with a load average of 15 to 130 on 32 cores, and each figure
is one run. Treat differences under 15% as noise. "Background" is RocksDB's flush and compaction threads; work
that was unfinished at the end of a run is not counted. "Prefetch" is paid by the primary only, and with 1,000
accounts it is nearly all the lookup of the new id.

## Options, 3,000,000 transfers on 1,000 accounts

Each row changes one thing from the row that it names.

| | Variant | Apply | Background | Prefetch |
|---|---|---|---|---|
| A | Memtables, sorted batches, tiered compaction | 4,966 | 402 | 1,555 |
| B | A, but each batch (16 MiB of log) is ingested as sorted files | 746 | 1,689 | 5,988 |
| C | B, linked with the static RocksDB library | 704 | 1,536 | 5,425 |
| D | C with leveled compaction | 701 | 2,906 | 4,774 |
| E | C with batches of 64 MiB of tail | 712 | 874 | 4,622 |
| F | B with unpartitioned filters in the ingested files | 752 | 1,582 | 3,376 |
| G | F, merging at 12 sorted runs and at least 6 at once, not 8 and 4 | 755 | 659 | 3,220 |
| H | F with batches of 64 MiB of tail | 795 | 1,090 | 2,263 |

Chosen: F, G and H together, for batches of at least 20,000 rows without payloads to copy. Smaller batches still
go to the memtables, so a light load makes no small files. `--min-ingested-rows` selects either path.

- Insert hints (`memtable_insert_hint_per_batch`) did not help: the first version had them and took 4,859 over
  8,000,000 transfers; A has none. A sorted batch of random ids still lands between the earlier batches' keys.
- Ingestion moves cost to the id lookup, because it makes more sorted runs. With partitioned filters each run
  costs an index search and a cache lookup. F removes that for the small runs. Large runs keep partitioned
  filters, because a cache miss would otherwise read megabytes.
- Leveled compaction rewrites the base level for every few batches, since random keys overlap all of it. Tiered
  compaction costs temporary disk space instead: up to the size of the column family being merged. The key-value
  space stays leveled, because it has deletions. Its large values later [moved to blob files](large-values.md).
- Debian builds RocksDB with assertions, and the shared library calls `__tls_get_addr` in each key comparison.
  The static library gains 6 to 9% (C), which is within the noise. The shared one stays.

## The chosen version

| Workload | Prefetch | Execute | Replay | Apply | Background |
|---|---|---|---|---|---|
| 20,000,000 transfers, 1,000 accounts | 7,353 | 1,239 | 899 | 790 | 2,398 |
| 3,000,000 transfers, 10,000,000 accounts | 32,297 | 1,253 | 724 | 1,976 | 3,436 |
| 1,000,000 transfers, 1,850-byte payloads in the log | 1,497 | 2,026 | 1,467 | 871 | 2 |
| The same in blob files | 6,620 | 1,860 | 1,127 | 7,373 | 9,767 |

This misses the budget for 1,000,000 transfers/s. With 20,000,000 ids a standby needs 4.1 µs and the primary
11.8 µs, which is 32 cores for the store alone, and the core thread needs more than 1 µs. The id lookup grows with
the number of large sorted runs, so it is the next thing to fix: one in-memory filter over recent ids would cover
all the smaller runs with a single probe. Reads of cold accounts (about 15 µs each) were not profiled.

The first version took 29,962 to prefetch, 12,720 to apply and 4,426 in the background with 10,000,000 accounts,
and 5,989 to apply with payloads in the log.

Blob files cost about 17 µs per transfer against under 1 µs in the log (a run too short to compact), and write each
payload twice. They cannot use ingestion, because `SstFileWriter` writes no blob files. What they buy is that a
checkpoint alone holds the payloads.

## Pacing

Every RocksDB file is written back in pieces of 256 KiB, each waiting for the one before (`strict_bytes_per_sync`).
The size comes from the log's write benchmark, where the p99 of a log flush was 20 ms beside background bursts of
64 MiB, 6 ms beside paced writes of 1 MiB and 4 ms beside 256 KiB. A trace later showed that RocksDB exempts the last
megabyte of each file, so the store now [starts the write-backs itself](commit-latency.md#second-study).

## Faults that the tests found

- **A full disk aborted the process.** RocksDB 7.8's file logger fails an assertion on the first message after a
  failed append. Its messages now go to the process log.
- **`Flush` returned OK without flushing**, in 20 of 32 runs, after RocksDB had recovered from a full disk. Its
  source shows that the wait ends early, with OK, while a recovery error is recorded. Ingestion after such a flush
  would have made a later state durable without the earlier rows. Now the state that is read back from the files
  decides whether a flush finished: 0 of 32 runs failed.
- **A full disk aborted the process again**, in black-box seed 9415 on `e865370`. An atomic flush request lists a column family
  even if an earlier request is flushing its only memtable. If a third request then adds one, the second picks none, and its
  rollback asserts that it has some. An earlier guard covered only sitelog's own requests, not those for a full memtable.
  - Writing to every family in each batch would add files to every flush, and two write buffers would only narrow the race.
  - Chosen (`5707c1d`): a write or a flush waits until the queued request has started. Its test aborts in 10 of 10 runs without
    that, and in 0 of 10 with it. With blob files, `memory_bytes = "128MiB"` and a slow volume, a replay backlog closed at 241, 266
    and 249 MB/s, against 136, 290 and 307 before: about 14% less in the median. Ingested batches do not wait.

From RocksDB's source and issue tracker, not observed:

- Under universal compaction, an ingested file may reuse an old sequence number and so appear in older snapshots.
  A live snapshot during ingestion rules that out.
- A manual atomic flush may omit a column family if a write runs at the same time (facebook/rocksdb#11148). One
  mutex keeps them apart.
- Recovery from a failed atomic flush can hang (facebook/rocksdb#11872). There is one flush thread, which excludes
  the reported case of two flush jobs; a node also stops accepting log at `min_free_bytes`.

## Not measured

A real disk, and so the effect of flushes and compactions on the log's flush latency; more than 20,000,000 ids;
filters that exceed the block cache. Later work measured the last two: [transfer-id-lookup.md](transfer-id-lookup.md) and
[cold-reads.md](cold-reads.md).
