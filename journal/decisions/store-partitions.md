# Store checkpoints and transfer partitions

**Decision:** keep RocksDB and the `Storage` interface. Merge applied batches in memory and write them once for each checkpoint, and put transfers whose ids arrive
in time order into files that are never compacted. The manual calls a checkpoint a *flush*, because there a checkpoint is the copy for a rebuild or a backup.

## Problem

Each apply batch became a small sorted run. With 100 million accounts, compaction rewrote 11 rows for each transfer, at 0.45 to 0.75 µs each
([measured earlier](account-table.md)), on all six nodes. Transfer rows and their filter grew without bound.

## Invariants

1. Durable ≤ applied ≤ committed and flushed. Rows, partitions and `state` describe one frame end, and the log is retained from the durable position.
2. One thread writes to RocksDB, and its memtables are empty between checkpoints.
3. A snapshot takes the pending runs first, and then the stored rows. A checkpoint that ends in between only repeats rows that those runs hold.
4. An id is new only if the pending runs, every partition whose range encloses it, and `transfer` lack it. An error never proves absence.
5. A transfer row is immutable, so it has one location. Replicas may choose different ones.

## Checkpoints

`Storage::write` copies each key space of a sorted batch into an immutable `PendingRun` with a one-word Bloom filter, and updates `AccountTable` as before. Above 32 runs, the newest are merged in memory.
A `Generation` of runs is sealed at a random 40 to 50% of `max_replay_bytes` or of its memory, or by `flush`. `CheckpointWriter` merges it and ingests one file for each column family, atomically.
It spreads that over a third of the time in which the generation filled, unless a flush waits or the next generation is half full. When that one is full too, `write` blocks.

A generation that is small, has payloads or is mostly large values is one `WriteBatch` and one atomic flush instead, because ingestion writes no blob files.

| Deleted | Replaced by |
|---|---|
| The listener that tracked the flushed state, the flush triggers, and the wait that kept RocksDB from queueing two flushes | One writer, whose call returns when its state is durable |
| `RunLimit`, which [changed RocksDB's write-stop triggers](merge-write-stop.md) during merges | `write` waits while 48 unmerged runs exceed a family's merge trigger. RocksDB's triggers are off |
| Unpartitioned filters for ingested files | The family's own options |

The merge policies of accounts and random ids stay as they were. They now see about seven times fewer runs, and were not tuned again.

## Partitions

A checkpoint writes one file for each id format that has at least 20,000 ids between 60 s before its first batch and 2 s after its last, in log time.
The key is `number:u64 id`, so files never overlap, and their column family has no compaction. Every other id goes to `transfer` and its filter, as before.

Ids of one format sort by their time. So a partition is described by its first and last id, which RocksDB's `MANIFEST` already records. That removed most of the proposal:

| Proposed | Why it was not needed |
|---|---|
| A catalog of runs, and the deletion of unlisted runs | The live files are the catalog |
| The time in the key, the grammar of ids as part of the format, and a logged `partition_start` | Lookups compare ids only. `parse_id_time` just chooses a location, and may change |
| A family for late ids | They stay in `transfer` |
| A new digest and an unordered `scan_transfers` | `PartitionCursor` merges the few partitions that enclose the current id, so scans keep their order |
| A migration | The first open creates an empty column family. No row moves |

**For `id_retention`** (not built): a partition holds only ids with a time, and `parse_id_time` of its last id is its newest time. An interval of time is one id range for each format,
so `scan_range` exports it in the same order on every replica. A file can be dropped by `DeleteFilesInRange` on its number, once no snapshot's `PartitionIndex` lists it.
Ids with a time in `transfer` need a compaction filter. The grammar then becomes part of the format. The primary must log a monotonic horizon, which the executor checks at execution,
and a partition with an open reservation must stay. The digest must omit ids below that horizon.

## Crashes and damage

| Event | Result |
|---|---|
| Crash before or during a checkpoint | Replay from the previous one. The open deletes staged files |
| Failed ingestion, full disk | The generation stays in memory, and is retried every second. `write` fails once the next one is full |
| Damaged or missing partition | `kCorruption`: [replace the store, keep the log](repair-in-place.md) |
| Log damage between the durable and applied positions | Repaired from a peer as before, but that range is now up to 4 GiB instead of 512 MiB. The proposed immediate checkpoint was not built |

## Checkpoint ids

With partitions, a log position no longer determines the ids in `transfer`. A store that lost the end of its `MANIFEST` kept filter parts of the lost checkpoint, and accepted them if a later one ended at the same position.
They could then hide an id, which would be booked twice. An audit had found the same for the journal.

Each attempt at a checkpoint now draws a random id, and writes it atomically with `state`. The filter's files name `(checkpoint_id, lsn)` instead of `(epoch, lsn)`.
So each file states a fact about one set of ids, which no crash, rollback or mixture of files can make false.

| Option | Verdict |
|---|---|
| Delete the parts that are ahead of the store at each open | Needs a durable deletion before the first checkpoint, and misses restored files |
| The id in `StorageState` | It differs between replicas, and between the applied and the durable state |
| **A key of its own, and the id in the epoch's field** | Chosen. The layouts stay, so the filter of an earlier release loads without a scan: a store without the key uses its epoch |

That replaced `remove_stale_records`, and a failure of the journal no longer fails a checkpoint. `PartsOfALostCheckpointHideNoIdOfAnotherOneAtTheSamePosition` checks both ways of writing one.
Its first version also passed with the epoch as the id, because its lookups could end before the filter had loaded. It now fails with that mutation.

## Measurements

An otherwise idle 32-core AMD machine, tmpfs, no link-time optimization, three alternating runs. Old is d86af6ac and new is 68404b24. The model and the cluster ran at the same time.

**The model** has a tenth of 100 million uniform accounts, of the batch and of `max_replay_bytes`. CPU time in ns for each transfer on one replica:

| | `Storage::write` | Background | Both, median | Lookups (primary only) |
|---|---|---|---|---|
| Old, random ids | 1,661, 1,577, 1,710 | 8,165, 8,360, 8,738 | 9,940 | 540, 522, 561 |
| Checkpoints, random ids | 856, 778, 792 | 5,461, 5,461, 5,520 | 6,310 | 637, 673, 686 |
| Checkpoints and partitions, UUIDv7 | 845, 756, 776 | 3,961, 3,604, 4,228 | 4,810 | 551, 569, 595 |

The proposal predicted 2.0 to 2.6 and 1.3 µs of background time for checkpoints twice as large, and **that is missed**. Six replicas would spend 29 µs on the store alone, more than the whole target of 22.
By subtraction, most of the rest is the merges of accounts; it was not profiled. With 1,000 accounts, single runs on a busy machine gave 449 + 1,290 ns before and 124 + 734 with checkpoints.
In a later and busier pair, partitions lowered the background time from 1,164 to 567 ns.

**Six nodes** at 100,000 transfers/s for 24 s, with 2 million accounts, UUIDv7 ids and `payload_retention=1s`, which forces a checkpoint about every 10 s.
The new build also has other changes of the commit path, so only the store's threads are comparable.

| | Cores of a standby: apply + checkpoint | p99, ms | Steal, % | Largest resident memory, MiB |
|---|---|---|---|---|
| Old | 0.13, 0.11, 0.11 | 218, 10.4, 10.6 | 1.3, 0.3, 1.4 | 836, 770, 764 |
| New | 0.18, 0.15, 0.15 | 33.2, 11.5, 33.6 | 0.5, 1.8, 9.7 | 988, 966, 972 |

So these two threads cost more than the old apply thread, and any gain must come from compaction, which 24 s barely start. **It is not shown that p99 is unharmed:** second 16 had a p99 of 64, 25 and 28 ms
in the new runs, and 15, 9 and 14 in the old ones. Its cause was not found. By reading, there are two candidates. The flush for `payload_retention` is not paced, and all nodes start it 10 s after
their previous one, so together. And whichever thread drops the last snapshot of a generation unmaps its runs, which took a median of 0.12 ms of CPU time for each MiB on an overloaded machine.
The full size, a real disk, `payload_storage = "blob"` and the restart time were not measured.

```sh
storage_benchmark --dir /dev/shm/model --accounts 10000000 --memory-bytes 4GiB --batch-transfers 12000 --batches 600 \
  --batch-interval-ms 55 --max-replay-bytes 410MiB --time-ids
benchmarks/measure.py --dir /dev/shm/c --threads --timeline \
  'new; --shared-session --set storage.payload_retention=1s; --rate 100000 --accounts 2000000 --ids uuid7 --seconds 24'
```

## Fault tests

They ran while the development machine had a load average of 50 to 290 on 32 cores, and lost up to 40% of its CPU time to its host.

| Test | Result |
|---|---|
| `FullDiskDeathTest` | Found a bug before the merge: after space returned, `write` reported the previous attempt's error. It now waits for a new attempt |
| Independent test: `backup` under `payload_storage = "blob"` and `payload_retention` | Found a bug: `backup` succeeded, and `restore` refused its output. `write` deleted payload files below the applied expiry, while the copy had the older durable state. Deletion now follows the durable expiry, at most one idle flush (10 s) later. `PayloadsAreDeletedOnlyOnceTheirExpiryIsDurable` checks it |
| [Audit](../audits/store-and-site-return.md) of the filter's journal | Found a bug by reading: two attempts at one checkpoint can put different ids in partitions, so a record from before a crash could hide ids if the second attempt failed to replace it. [Checkpoint ids](#checkpoint-ids) exclude that. `RecordFromBeforeACrashIsNotLoadedAfterItsBatchIsRepeatedWithoutTheJournal` and `RecordOfAnEarlierAttemptHidesNoIdIfTheJournalCannotReplaceIt` check it |
| Storage cluster tests | 14 failed in a run that was stopped after 86% at a load of 270, without their output. 13 of them passed at a lower load. A run of the 50 repair, replacement and volume tests had three failures: two closed connections and a connection timeout. The clusters of the first two had replaced primaries that were slow or stalled. All three passed at a load near 60, which does not replace a run on an idle machine |
| Black box, seed 3301, 150 s, UUIDv7 ids, `max_replay_bytes=24MiB` | Its layout stores payloads in blob files, so it wrote no partition. No lost, repeated or wrong result in 520,000 transfers, with a power loss of every node. **It failed** two timing promises: `slow_primary` and `needless_switchover`. Not compared with the old build |
| Black box, seed 3302, 70 s, only `reboot_with_absent_node` and `kill_gateway_during_failover`, `max_replay_bytes=48MiB` | Passed: 360,000 transfers, with partitions on the disks |
| A cluster of 0.3.0, then UUIDv7 ids on the new build, then all processes killed | `verify` gave the same digest on every node, before and after the kill |
| Simulator | 667 of 1,306 tests ran before a time limit, and passed. It uses `MemoryStorage`, so it covers only the change to `Snapshot::scan` |

## Options that lose

None of these was built.

| Option | Reason |
|---|---|
| Blob payloads through the memtables, ahead of the state (proposed) | After a crash and a forced promotion, voided payloads would stay in the store |
| A column family for each hour | Every creation rewrites the options file, and late ids still need merges |
| Rows in log order, with an id index in RocksDB | Merge cost is mostly for each row, not each byte; reads double |
| A larger tail | Scans copy its unapplied versions, and the executor's index leaves the CPU cache |
| An image of `AccountTable` | No ordered scan; fails when accounts exceed memory |
| Our own engine | Needs new crash, scrub and copy code |

## What remains

- The stalls of large `SET`s [are fixed](large-values.md#stalls-at-checkpoints), but their rate is still about a tenth below that of 0.3.0.
- Merge resident accounts only when the new runs equal the base, with a trigger near 40 runs. That is one constant, `kResidentAccountMerges`, and costs disk space and load time.
- RocksDB's table builder is about 40% of a partition's checkpoint. Many rows in one value would avoid it.
- Partitions are never merged. A short `payload_retention` or little memory makes them as small as 20,000 rows, and RocksDB's cost for each change of its files grows with their number.
- An open snapshot keeps its pending runs. `ScanCursors` counts them, but `memory_bytes` does not.
