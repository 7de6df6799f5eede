# Pacing the merges

**Decision:** a merge of accounts or transfers writes at most four times as fast as its family is written, but at least 16 MiB/s. The scan
that grows the id filter is paced too, and merges are wider. **The gain is modelled. Old and new were not timed alternately at 120,000/s.**

## Problem

The first load after the creation of 100 million accounts had a p99 of 0.6 to 2.6 s, and a standby used 2.5 to 2.9 cores instead of 1.6
([account-table.md](account-table.md)). Replicas hold the same rows, so they all reach a large merge together, and each merge took a whole core.

One profile of six nodes at 120,000/s with 10 million accounts, at 21% CPU steal:

| Threads | Share of the busy samples, the load generator's included | Cores of a standby |
|---|---|---|
| Compaction | 15% | 0.42 |
| Apply | 7% | 0.22 |
| Id filter | 2% | |

The compactions' profile is flat: the largest entry is the merge heap at 6%. So only fewer rewrites, or another file format, can save much.

## Fewer rewrites

With `size_ratio = 20`, eleven new runs are large enough to join the run that twelve have just formed. A model of RocksDB 7.8's universal picker
got batches whose sizes vary by 25%: 4,000 of 240,000 rows on 100 million accounts, and 30,000 of 50,000 transfers.

| Family | Trigger, merge width, size ratio, full merge | Merge speed over write rate | Rewrites of a row | Runs: mean, most |
|---|---|---|---|---|
| Accounts | 24, 10 to 12, 20, 50% (before) | 10 | 4.4 | 21, 38 |
| | The same | 4 | 4.4 | 27, 49 |
| | 24, 16, 0, 50% (chosen, but with a width of 14 to 16) | 4 | 3.6 | 31, 57 |
| | 24, 16, 0, 100% | 4 | 2.9 | 30, 63 |
| Transfers | 12, 6 to 12, 20 (before) | 20 | 6.1 | 13, 33 |
| | 24, 10 to 12, 0 (chosen) | 4 | 4.4 | 28, 51 |
| | 24, 12, 0 | 4 | 9.9 | 44, 68 |

The last row is why neither family has a fixed width. A full merge at 100% was rejected, because a start would load up to a third more rows.
The price is more runs: a stored id's lookup asks about six large ones instead of 4.5, and a node that is loading its table asks half as many again.
The effect on a restart was not measured.

## Pacing

RocksDB's rate limiter has one budget for flushes and all compactions. So `BackgroundPacer` gives each job its own rate, and the table file's writer sleeps.
Pacing ends after five minutes of one job, while RocksDB delays or stops writes, and for accounts that exceed the table.

A paced merge must not block the others, and RocksDB runs one at a time unless `soft_pending_compaction_bytes_limit` is 0. The first version set only
that. A model-labelled review found that RocksDB replaces the 0 by the hard limit; both are 0 now.

| Not built | Why |
|---|---|
| A journal of account changes beside a rarely rewritten base | Scans, and lookups before the table is loaded, would search hundreds of batches |
| Loading the table file by file, without the merge | A reader could see an old version before the newer one is loaded |
| Sizing the table before its load | Page splits are under 3% of the samples of a load |

## Stored ids

Commit 94d78f8, a primary on the disk and a standby on tmpfs. The fill had six generator threads, and its time limit of 630 s stopped it at 279 million ids.
That is 440,000/s, against 620,000/s [earlier](account-table.md#after-the-changes-to-the-merges) on another machine. The primary logged no write stop.
The cause was not found, so a regression is not excluded.

| Store | p99 in ms at 40,000/s, in turn | The primary's cores |
|---|---|---|
| Empty | 6.48, 6.93, 5.67 | 1.8, 1.9, 1.9 |
| 279 million ids | 5.55, 6.14, 6.76 | 2.1, 2.7, 2.8 |

```sh
two=(--dir /var/tmp/c --standby-dir /dev/shm --sites main=1,dr=1 --keep --set storage.payload_retention=2s)
timeout -s INT 630 benchmarks/size.py "${two[@]}" ids --repeats 0
benchmarks/size.py "${two[@]}" --seconds 12 '--bench=--poisson --connections 1000 --max-in-flight 1 --drain-seconds 3' ids --transfers 0
```
