# Keeping the accounts in memory

**Decision:** every node keeps its accounts in a hash table of 1 KiB pages, which the apply thread updates. RocksDB is the durable
copy and the fallback. No stored format changed.

## Problem

With 100 million accounts, six nodes stopped near 38,000 transfers/s although the data was in memory. `storage_benchmark` on tmpfs
with 12 GiB showed 27 µs of lookups for each transfer, which is 3.3 cores at 120,000/s. The profile was flat: faults of fresh cache
memory 15%, index search 5%, the cache's hash table 4%, key comparisons 4%. A lookup asks the filter of each sorted run, then searches
two index levels and a block. A standby reads nothing, so its cache is empty when it is promoted, and each full merge empties the primary's.

## The limit

An account with a 19-byte id is about 48 bytes: id, position and value. So 100 million need at least 4.8 GB, and a lookup at least one
miss of every CPU cache, about 100 ns. A transfer has two accounts and one id: 0.3 µs, or less if the misses overlap.

## Options

CPU time for each uniform transfer. The machine was shared, at a load average near 40, and each figure is one round of one process.

| Design | Lookups, µs | Batch write, µs | Memory for each account | After a failover |
|---|---|---|---|---|
| LRU block cache of 12 GiB, while it fills | 27 | 0.8 | 43 bytes | Cold |
| Lock-free clock cache, whole indexes and filters in memory, a hash index in each block (a982dd9) | 31, 21, 19, 15.4, 15.8 as it fills | 0.8 | About 55 bytes | Cold |
| Resident table (chosen) | 0.40, 0.52, 0.53 | 1.3 | 81 bytes | Warm |

A better cache keeps the walk through the runs, and that is most of the cost. RocksDB's row cache was not tried: it is keyed by file, so
it is asked once for each run and a merge empties it too.

## The table

A directory maps the low bits of a seeded hash to a page. The page's first cache line has its lock, and a tag and a size for each entry.
A lookup is three dependent misses (directory, header, entry), and each stage is issued for up to 32 keys together.
A full page splits, so growth never pauses and memory follows the data. Pages are about 63% full, which is the price: 81 bytes against 48.

| Layout that was not built | Why not |
|---|---|
| Fixed slots | Ids have up to 128 bytes |
| An index over size classes: about 62 bytes and two misses | A row grows by five bytes at its first transfer, which would strand a whole size class |
| A stored image of the table | A second durable format, to shorten a load that already meets its target |

When the memory is used up, a page evicts by CLOCK instead of splitting, so the same code is the row cache.

The table has only the newest version, yet serves older snapshots, and the loader races with the apply thread. Four checks make that right.
Removing any one fails `account_table_test.cpp` within 5 ms.

| Check | Without it |
|---|---|
| An entry newer than the reader's snapshot is a miss | A read sees the future |
| A stored row is refused if its page has dropped a version newer than the row's snapshot | A load or a slow lookup restores an old balance after an eviction |
| Absence is proved only after the load | An unloaded account is unknown |
| Absence is proved only by a page that never dropped an entry | An evicted account is unknown |

A reader spins briefly for a page and then treats it as a miss, so a low-priority writer that lost its core cannot stall an I/O thread.

A start now reads every account, and so finds a damaged account file at once. The test of damage that a client's read finds
therefore damages a transfer instead; an independent, model-labelled review found it as strict.

## Merges

With the lookups gone, merges were half of a standby's 2.2 cores at 120,000/s. Debian's RocksDB takes 0.45 to 0.75 µs for each merged row.
A model at a tenth of the size, with the variants side by side, three times:

| Variant | Background CPU for each transfer, µs |
|---|---|
| Before | 10.0, 9.9, 9.0 |
| While the table holds all accounts: merges of 10 or more runs at 24, and a full merge at 50% instead of 25% | 8.5, 7.8, 8.1 |
| That, with the static RocksDB library (chosen) | 7.4, 7.3, 6.9 |

The guess for the second row was a third less. But the transfers' merges are a third of the rest, and RocksDB often merges a
just-merged run again with the next small ones. Eleven rows are still rewritten for each transfer. The static library means that a
fix in RocksDB needs a rebuild of sitelog.

```sh
storage_benchmark --dir /dev/shm/store --memory-bytes 12GiB --batches 20 --rounds 3 --batch-interval-ms 700 --settle-seconds 20
storage_benchmark --dir /dev/shm/model --accounts 10000000 --memory-bytes 4GiB --batch-transfers 12000 --batches 500 --batch-interval-ms 100
```

## Smaller changes

| Change | By itself |
|---|---|
| A radix sort of each batch | Apply took 522, 659 and 437 ns for each transfer before, and 582, 526 and 435 after, alternating on a loaded machine. That is noise. In a second series, profiles put the collector at 148, 148 and 161 ns before, and 123 and 85 after (one profile was lost) |
| `IORING_SETUP_DEFER_TASKRUN`, one wake-up for each batch of reads | Not measured by itself. Task switches were 11.5% of a cold primary's samples before and 10.2% after |
| The load runs as `SCHED_BATCH` but without the higher nice value, because cold lookups starved it | 15 million accounts, two nodes and 20,000/s on three busy cores, side by side: loaded in 26, 51 and 33 s before, and 16, 31 and 27 s after |
| A lost id filter is scanned in ranges, like the accounts | Not measured at scale |
| Fewer and larger cold jobs (not kept) | 25 million accounts, one run each: 16 jobs of 4 requests for each I/O thread gave 48,200/s, 2 of 21 gave 32,000 and 1 of 21 gave 21,500 |
| A larger first id filter (not built) | It would only move the scans out of a short benchmark, and make the smallest backup 100 MB |

## On a cluster

One idle 32-core machine, commit a688680, one run of each line. All have `--keep --set storage.payload_retention=2s`. In the six-node
runs two standbys have `store/` on the disk, and everything else is on tmpfs. The loads began right after the accounts were created.

```sh
load='--bench=--poisson --connections 10000 --max-in-flight 1 --drain-seconds 3'
six=(--dir /dev/shm/c --sites main=4,dr=2 --rule 'ANY 2 OF standbys AND ANY 1 OF remote')
two=(--dir /var/tmp/c --standby-dir /dev/shm --sites main=1,dr=1)
benchmarks/size.py "${six[@]}" --seconds 60 "$load --read-rate 50000 --read-kind linearizable" accounts --loads uniform:120000 zipf:120000
benchmarks/size.py "${six[@]}" "$load" accounts --skip-account-creation --loads uniform:40000:failover
taskset -c 8-31 benchmarks/size.py "${two[@]}" --set storage.memory_bytes=21162MiB --seconds 10 "$load" \
  accounts --primary-cpus 0-7 --loads uniform:40000 zipf:40000 uniform:40000
taskset -c 0-15 benchmarks/size.py "${two[@]}" "$load" accounts --skip-account-creation --loads uniform:40000:restart
benchmarks/size.py "${two[@]}" --set storage.memory_bytes=1GiB --direct-reads --seconds 5 \
  '--bench=--poisson --connections 4000 --max-in-flight 1 --drain-seconds 0.5' accounts --skip-account-creation --loads uniform:150000
```

| Case | Confirmed/s | p50, p99 in ms | Cores of the primary, a standby | Other |
|---|---|---|---|---|
| Six nodes, uniform | 115,900 | 259, 2,572 | 6.5, 2.9 | 48,300 reads/s; steal 1.7% |
| Six nodes, Zipf | 119,900 | 11.3, 83 | 7.2, 2.2 | 50,000 reads/s |
| Failover | 39,950 | 4.8, 210 | | Gap 243 ms; p99 by second 7, 302, 6, 6 |
| 8 cores: uniform, Zipf, uniform | 40,000 | 4.6, 5.9; 4.6, 6.0; 4.7, 6.4 | 3.2 to 3.7, 1.7 to 2.0 | |
| Restart | 39,980 | 8.4, 1,595 | | Serves in 0.47 s; p99 under 10 ms from second 25; loaded in 27.7 s |
| Cold, jobs of 4 | 53,800 | Overloaded | 14.3, 1.6 | 441 MB/s of reads; fio gets 631 |
| Cold, jobs of 8 | 47,300 | Overloaded | 17.7, 1.8 | With jobs of 20 the final checks timed out |

Six nodes that start together on that machine took 20 to 38 s to load their tables.

The cold case again with 25 million accounts and 256 MiB, on the development machine while nothing else ran, one run each:

| | Disk reads in MB/s | Confirmed/s |
|---|---|---|
| fio at depth 256 | 532 | |
| Offered 60,000/s | 450 | 47,400 |
| Offered 180,000/s | 449 | 50,300 |

So overload no longer lowers the rate. The reads include the merges'; at two reads for each transfer the share is 73 to 77%. Part of the rest
must stay unused: beside fio's full queue, a writer that syncs got 25 MB/s, and the log needs 100. Filters take 30% of a worker's time, because a cold
key passes them before and after its read. Pinning them was not built, since their memory would grow with the accounts.

## After the changes to the merges

Commit fd8df47, which also has changes to replication and the request path, so the differences are not the store's alone. Six nodes, one run each, in this order.

| Case | Confirmed/s | p50, p99 in ms | Cores of the primary, a standby | Other |
|---|---|---|---|---|
| Control: 1,000 accounts, 12 s | 120,700 | 11.7, 137 | 6.7, 1.3 | Steal 1.8% |
| Zipf, right after the creation | 120,100 | 73, 628 | 7.0, 2.5 | p99 of the last 20 seconds: 10 to 40 |
| Uniform | 120,000 | 7.4, 23.7 | 6.9, 1.6 | 50,000 reads/s in all three |
| All six restart under 40,000/s | 40,100 | 9.7, 1,860 | | Serves in 0.37 s; backlog gone at 17 s; loaded in 23.9 s; p99 then 9 to 19 |

The 10 ms are missed, and the control misses them too, so the accounts are not the only cause. In both series the first load after the
creation was far worse, whichever its skew. The likely cause is that all six nodes were still merging the new accounts.

**Stored ids.** The fill was stopped by its time limit after 11 minutes, at 409 million ids instead of 500. p99 was 5.98, 7.38 and 6.11 ms
on the empty store, and 6.05, 6.32 and 6.45 on the full one, in turn.

```sh
benchmarks/size.py "${two[@]}" ids --repeats 0
benchmarks/size.py "${two[@]}" --seconds 12 '--bench=--poisson --connections 1000 --max-in-flight 1 --drain-seconds 3' ids --transfers 0
```
