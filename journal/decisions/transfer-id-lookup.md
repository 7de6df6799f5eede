# Looking up a new transfer id

## Problem

Every transfer must prove that its id is new, and ids are kept forever. RocksDB asks the filter of each sorted run,
so the cost grew with the database: 1.5 µs at 3,000,000 ids and 7.4 µs at 20,000,000
([rocksdb-tuning.md](rocksdb-tuning.md)). At 3 TB there are 1.5 billion ids, and RocksDB's filters alone take 2.6 GB.

## One Bloom filter over all ids

`TransferFilter` answers "absent" with one cache miss. A background scan builds it, and again four times larger when it has
under 16 bits for each id. At first it was [not stored](#storing-the-filter).

`store_benchmark --transfers 20000000` on tmpfs, on an 8-core virtual machine. CPU time in ns per transfer on one
replica. The three variants ran side by side, three times.

| Variant | Prefetch | Background | Apply |
|---|---|---|---|
| No filter | 4,420, 4,078, 4,437 | 1,587, 1,507, 1,482 | 611, 577, 564 |
| Filter (chosen) | 338, 384, 255 | 1,984, 2,094, 2,016 | 746, 777, 617 |
| Filter, and merges of 12 runs at 24 instead of 6 at 12 | 385, 344, 289 | 1,749, 1,719, 1,572 | 772, 687, 626 |

The filter saves the primary 4 µs of lookup. Every replica pays 0.6 µs for the insertions and the scans, because any
of them may be promoted.

Wider merges save 0.35 µs of background time, which is 1.4% of a core at 40,000/s. They were not kept. A model of
RocksDB's choice of runs, fed 1.5 billion ids in batches of 40,000, ends with six runs of over 10,000,000 ids instead
of four, and each such run costs a disk read for every false positive. The model writes each row 6.7 times instead
of 7.9. Commit 4c66a54 has the variant.

## Review for false negatives

A false negative would execute a transfer twice, so the filter was reviewed twice after it was written (model-labelled).

| Case | Why the id is in the filter |
|---|---|
| Written before a build starts | The build publishes its filter under the write mutex, so the write has ended and the scan reads it |
| Written during a build | The write inserts it into both the old and the new filter, before RocksDB has it |
| The build completes during a write | The write copied both pointers under the mutex that the completion takes |
| A snapshot keeps an old filter, which gets no new ids | The snapshot cannot see those ids, and snapshots are not created during a write |
| A write fails | Its ids are only false positives |
| The scan fails | The filter is discarded, and lookups go to RocksDB |

The last row had a hole: RocksDB 7.8's iterator can skip files after a read error and report success.
[assumption-audit.md](../audits/assumption-audit.md) has the fix.

## At 1.5 billion ids

No machine here holds 120 GB of ids. The number of reads depends on the bits of memory for each id, so both were
divided by 32: 47,000,000 to 49,000,000 ids with `memory_bytes = "64MiB"` stand for 3 TB with the default. The model has
fewer tiers of runs than the real size. Three nodes on one 8-core virtual machine, `direct_reads`, one run each.

| Database | Filter | Stands for | Bits for each id | Read calls for each transfer |
|---|---|---|---|---|
| A | A third of the store's memory | 2 GiB | 2.7 | 0.43 |
| A | Half (chosen) | 2 GiB | 4.1 | 0.22 |
| B | Half | 2 GiB | 4.3 | 0.45 |
| B | Half | 3 GiB | 6.3 | 0.06 |
| B | None: the first 10 s after a start | 2 GiB | | 3.5, with the scan's |

A and B were filled separately, so their runs differ. Right after A was filled, the old limit cost 0.89 reads for each
transfer, and the cluster confirmed only 31,600 of 40,000 transfers/s.

The filter could get half only after the write buffers stopped reserving a third ([cold-reads.md](cold-reads.md)). More
than half would leave no block cache while the old and the new filter both exist.

## Storing the filter

The scan reads 1.2 to 2.1 million ids/s, so it took 12 to 21 minutes at 3 TB after every start. Meanwhile a lookup read one
filter block of each large run. With 200,000,000 ids and the page cache evicted four times a second, such a primary confirmed
14,400 of 40,000 transfers/s.

Saving the bits is easy. The hard part is to know which ids came after the save, without rewriting 768 MiB often. Only the last
option was built; the others' numbers are arithmetic for 40,000 transfers/s.

| Source of the later ids | Verdict |
|---|---|
| None: save at a clean shutdown | No help after a crash |
| The log | A save every 10 minutes means reading 48 GB at a start, and keeping that log |
| RocksDB's files with newer sequence numbers | One large merge mixes them with up to 90 GB of old ids |
| Bits and hashes as rows in RocksDB | Atomic with each batch. But compactions rewrite them, a damaged block of data that can be recomputed would reset the node, and an earlier build cannot open a new column family |
| One image file and a journal of hashes | Each save needs 768 MiB of free space, and ends with a deletion that stalls the log's flushes |
| Parts of 1 MiB, rewritten in turn, and that journal (chosen) | 8 bytes of journal and 32 of parts for each id at any size: 1.6 MB/s. The journal measured 165 to 193 MiB beside a filter of 768 MiB |

Bits are only ever set, so a part can be copied while ids are inserted. It names the store's *durable* position, because after a
crash the store may be behind its applied one. Safety rests on one check: records with this store's seed must lead, position by
position, from the oldest part through all the others to the store's own position. A position includes the epoch, so it
identifies the log below it. Every other rule, such as syncing the journal before the batch, only avoids a scan.

| Case | Result |
|---|---|
| Crash between the journal's record and the batch | The replay stops at the store's position, and the next record starts a file that replaces the rest |
| A failed append, as on a full disk | The write goes on. The chain has a gap until all parts are saved again |
| Checkpoint, rebuild, backup, restore | The files are hard-linked into the checkpoint. The seed is a row, so it travels too; RocksDB's own identity does not |
| Forced promotion, or a restore that forks the history | The new epochs differ, so the other branch's records do not connect |
| A file of another store, or an old one | Another seed, or a chain that does not connect |
| An earlier build has written to the store | The chain ends early. Seen on a real node: `the journal does not lead to position 45-35302960084` |
| Crash while a grown filter is first saved | Parts of two sizes, so a scan. The last growth is at 100,000,000 ids, and saving takes about 20 s |

`filter_files_test.cpp` crashes or cuts power at each of the first 200 file operations, damages or truncates at every byte, and
mixes files from old and forked histories. A second, model-labelled review found no false negative.

Three nodes on separate 8-core virtual machines, 220,000,000 ids, 40,000 transfers/s. A node starts with its store evicted from
the page cache and is made the primary as soon as it accepts that, after 1.1 to 1.6 s. Three runs of each, not alternating,
because the old build invalidates the stored filter.

| | Filter ready after | Seconds with p99 over 1 s | Largest p99 of a second in the last 8 s |
|---|---|---|---|
| Scan | 142 s (one run) | 7, 3, 3 | 840, 122, 61 ms |
| Stored | 2.0, 2.0, 2.0 s | 2, 2, 1 | 34, 41, 22 ms |

The page cache was not evicted again here, which hides most of the scan's cost: 32 GB of RAM held the whole store.

The first loader used one thread and the page cache. On one idle machine it took 1.7 to 2.0 s (three runs), and on another up to
6.6 s while it replayed its log, since these machines touch fresh memory at only 310 MB/s. Four threads with direct reads
take 1.1 to 1.8 s on the first (seven runs). Loading stays in the background, so a node does not wait for it.
