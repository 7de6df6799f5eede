# Looking up a new transfer id

## Problem

Every transfer must prove that its id is new, and ids are kept forever. RocksDB asks the filter of each sorted run,
so the cost grew with the database: 1.5 µs at 3,000,000 ids and 7.4 µs at 20,000,000
([rocksdb-tuning.md](rocksdb-tuning.md)). At 3 TB there are 1.5 billion ids, and RocksDB's filters alone take 2.6 GB.

## One Bloom filter over all ids

`TransferFilter` answers "absent" with one cache miss. It is not stored. A background scan builds it after the store
opens, and again four times larger when it has under 16 bits for each id.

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
[assumption-audit.md](assumption-audit.md) has the fix.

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

## Not done: storing the filter

The scan reads 1.2 to 2.1 million ids/s, so it takes 12 to 21 minutes at 3 TB. Meanwhile a lookup reads one filter
block of each large run. That matters only on a primary that has just started, with `direct_reads` or too little RAM
for the page cache to hold those blocks. With 200,000,000 ids and the page cache evicted four times a second, such a primary
confirmed 14,400 of 40,000 transfers/s; with 65,000,000 it kept up. This is the main cost that still grows with size. A stored filter would remove that window. It needs a hash seed that survives
a restart, and proof of which ids were written after the save; a mistake in either pays a transfer twice. It was not built.
