# Store checkpoints, transfer partitions, history and reservations

**Proposal; not built yet.** Figures are *measured elsewhere* or *calculated*. Nothing was run for this entry.

## Problem

With 100 million accounts, compaction rewrites 11 rows for each transfer, at 0.45 to 0.75 µs each ([measured elsewhere](account-table.md)).
Each apply batch becomes a small sorted run. Transfer rows and their filter grow without bound. The ledger also needs history and deadlines.

**Decision:** keep RocksDB and the `Storage` interface, write larger runs, and never compact ids that arrive in time order.

## Checkpoints

`RocksDbStorage::write` copies each sorted batch into an immutable, in-memory `PendingRun`, and updates `AccountTable` as today. A `StorageSnapshot` is a list of those runs over a RocksDB snapshot.
A `KeyFilter` guards their binary searches; more than 32 runs are merged in memory.

`CheckpointWriter` merges the runs on its own thread, keeps each key's last version, and calls `IngestExternalFiles` once, which is atomic across column families.
It starts after `checkpoint_log_bytes` (4 GiB, about 2 million transfers), at an eighth of `memory_bytes`, or on `flush`. One generation is written while the next fills; then `write` blocks.

Blob payloads still use the memtables, and are flushed before the state that lists them. A checkpoint that is small or has many large values ingests only its partition run, then writes the rest with one atomic flush.

Uniformly chosen accounts rarely repeat within a checkpoint, so their gain comes from fewer merges: resident accounts merge fully once the new runs equal the base, with an intermediate merge only beyond 32 runs. `kColdAccountMerges` stays.

## Transfers

`parse_id_time` recognizes UUIDv7, ULID and the documented prefix. Its grammar is part of the format. The primary logs the meta key `partition_start` once; earlier rows never move.

| Row | Column family and key | Compaction |
|---|---|---|
| No id time, or before `partition_start` | `transfer`: id | Universal, 16 runs at a time |
| Id time within 30 s of log time | `transfer_run`: `run:u64 time:u48 id` | Disabled |
| Another id time | `late_transfer`: `time:u48 id` | Leveled |

Key integers are big-endian. A checkpoint writes one run, under a new number. Files therefore never overlap, and enter the last level (`fail_if_not_bottommost_level`).
`RunCatalog`, in `default`, has one row for each run: number, time range and row count.

A lookup probes the runs whose range covers the id's time: usually none for a new id, and at most seven at 150,000/s (calculated). `TransferFilter` covers only the other two families, and is always asked too.
So the choice between `transfer_run` and `late_transfer` may differ between replicas.

Random ids cannot be both written once and found in a few reads. They are written twice up to 512 million ids, and three times up to 8 billion (calculated).

A **partition** is one interval of id time, an hour by default. A run can span two, and is deleted with the later one. With `id_retention`:

1. The primary logs a monotonic `id_horizon`, advancing at most twice as fast as its steady clock. The executor compares with it at execution, never at prefetch, and answers `TOOOLD`.
2. A partition below the horizon without an open reservation is sealed: returns are refused too. `export_partition` streams its transfer rows since `partition_start` and all its state rows, ordered by time and id.
3. Once both [archives](archive.md) hold it with equal digests, the primary logs `archived_id_time`. Reads below that try `transfer`, then the archive.
4. `DeleteFilesInRange` removes the files. A compaction filter removes the remainder of the compacted families, and the next filter scan forgets their ids.

## Ledger rows

The primary logs all of these as after-images, so standbys run no ledger logic.

| `KeySpace` | Key | Value |
|---|---|---|
| 4 `kHistory` | `account:bytes kind:u8 sequence:u64` | Time, id, leg, counterparty, amount, balance; for the second kind, the account after an update or reservation |
| 5 `kTransferState` | `time:u48 id tag:u8`; time 0 if the id has none | Tag 0: reservation state, deadline, the ending's payload. Tag 1: returned total |
| 6 `kDeadline` | `deadline:u64 id` | Empty; deleted at the ending |
| 7 `kTimeIndex` | `log_time:u64` | Empty; one for each 16 MiB of log. `LOG.POSITION` scans frames from there |

Transfer value version 2 adds the booking time. Account version 2 adds currency, blocks, `reserved` and both history counts, and is used only if one is set.

**History** is written blindly, and compacted like `transfer`. Sequences are dense, so `Database::read_sequence` uses one iterator and point lookups in the tail, without copying a snapshot. A position is found by binary search.

**Reservations** leave the transfer row immutable. A deadline that is inserted and deleted within one checkpoint leaves only a tombstone. `ExpiryScanner` reads applied `kDeadline` rows on a worker, from a cursor that never passes the last applied frame's time.
It submits 256 at a time; the executor checks state and log time again. A new primary loads nothing first.

## Invariants

1. Durable ≤ applied ≤ committed and flushed. Rows, catalog and `state` describe one frame end.
2. The log is retained from the durable position.
3. A run is visible only through the catalog. Its files are deleted only after its removal is durable and no snapshot lists it, because `DeleteFilesInRange` ignores snapshots.
4. An id is new only if it is not below the horizon and every candidate location lacks it. An error never proves absence.
5. A reservation is open exactly while its deadline row exists.

## Crashes and damage

| Event | Result |
|---|---|
| Crash before or during a checkpoint | Replay from the previous one. The open deletes unlisted runs, subject to `check_store_deletion` |
| Failed ingestion, full disk | The pending runs stay; retry. A full tail then stops execution |
| Damaged table or catalog; a listed run without its file | `kCorruption`: [replace the store, keep the log](repair-in-place.md). The open compares the catalog with the live files |
| Damaged filter | Rebuilt by a scan |
| Log damage between the durable and applied positions | Checkpoint at once. After a crash that damage would lower `verified_lsn` |

**Cost:** a crash replays up to 8 GiB instead of about 512 MiB: 16 s at an assumed 500 MB/s. A clean stop checkpoints first. Account files and their load time can double.

## Migration

The first open writes `state` version 3, then creates the empty families; both steps are repeatable. No row is rewritten, and the filter stays valid. Read-only inspection opens the families that exist, so old backups work.
Transfers lose their global order, so digest version 2 sums 128-bit row hashes, and omits archived rows. `PayloadCopier` and `find_missing_payloads` use the new `scan_transfers(cursor)`, which includes state rows.

## Prediction

| 100 million uniform accounts, each transfer on each node | Today, measured elsewhere at a tenth of the size | Random ids, calculated | Time ids, calculated |
|---|---|---|---|
| Rows rewritten | 11 | 3 to 4 | 2 |
| Background CPU, µs | 7.2 | 2.0 to 2.6 | 1.3 |

That is under half a core at 150,000/s. History on both accounts adds about four rewrites, which endangers its 30% budget.
Run `storage_benchmark` first: above 3 µs, prototype a separate id index before building more.

## Options that lose

| Option | Reason |
|---|---|
| A column family for each hour | Every creation rewrites the options file, and late ids still need merges |
| Rows in log order, with an id index in RocksDB | Merge cost is mostly for each row, not each byte; reads double |
| A larger tail | Scans copy its unapplied versions, and the executor's index leaves the CPU cache |
| An image of `AccountTable` | No ordered scan; fails when accounts exceed memory |
| Our own engine | Merges at 22 ns (measured elsewhere), but needs new crash, scrub and copy code, and RocksDB is not shown to miss |

## Work packages

Package 1 first publishes the headers, key spaces and `StorageState` fields.

| | Files in `src/` | Provides |
|---|---|---|
| 1 | `store/model/`, `store/rocksdb/rocksdb_*`, merge policies, `store/{database,applier,snapshot,payload_*}` | Wiring, migration, digest, `read_sequence`, `scan_transfers` |
| 2 | New `store/checkpoint/` | `PendingRuns::{add_batch,create_snapshot}`; `CheckpointWriter`, which feeds sorted rows to a `RowSink` |
| 3 | New `store/partitions/`, `store/id_filter/`, `transfer_filter` | The transfers' `RowSink`, `RunCatalog::find_runs(time)`, `parse_id_time`, `export_partition` |
| 4 | `ledger/`, `execution/reader`, new `execution/expiry_scanner` | Values and commands, using only `Transaction`, `ReadSet` and `Database` |
