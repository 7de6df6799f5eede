# What grows with the database

## Problem

Restart time, failover time and memory must not grow up to 3 TB, which no machine here holds. So each thing that can grow
was made large by itself: accounts ([cold-reads.md](cold-reads.md)), the ids for each byte of memory
([transfer-id-lookup.md](transfer-id-lookup.md)), the ids on one disk, and the number of segments.
[docs/capacity.md](../docs/capacity.md) has the figures.

## Segments

The guess was that 45,000 files would slow the start or exhaust descriptors. They did neither. Opening the log lists the
directory and reads no old segment, the open segments are capped, and the scrubber finds each next segment in a map. With
54,900 segments a restart took 3.4 s against 3.1 s with 5,300. Trimming visits every segment once a second; on an idle node
with 55,000, no thread but the core thread used over 0.2% of a core. Nothing was changed, except that `segment_bytes` may
now be 64 KiB, so that the run can be repeated.

The first attempt filled the log in a closed loop and got only 12,800 segments from 8,000,000 transfers, because one write
is never split between segments. A fixed low rate gives segments of the configured size.

## A merge that does not fit

Three nodes, each with 24 GB of disk, were filled with ids at about 550,000/s. At 200,000,000 ids (16 GB) the cluster stopped
taking writes, and was still stopped over 10 minutes later. A merge of the large runs needed more than the free 8 GB. It filled
the disk, so the node refused log; it failed and freed the space; and it started again, 54 times on the primary. Replicas
hold the same data, so all had the same merge due. The documentation asked for that much free space, but a merge is optional
and should not stop a node.

| Option | Verdict |
|---|---|
| RocksDB's own check of free space | It applies only while a "no space" error is recorded, so after the disk has filled |
| `SetMaxAllowedSpaceUsage` alone | A flush that reaches the limit fails too |
| Leveled compaction, whose merges are small | Nearly twice the background CPU time ([rocksdb-tuning.md](rocksdb-tuning.md)) |
| That limit, updated every second from the free space, with the same large offset added to it and to each compaction's need (chosen) | Only compactions are refused |

The update has its own thread: a write can wait for a compaction, so a limit that only writes update could stay too low after
space returns.

Restarted on the same disks with the change, the nodes deferred that merge and kept 8 GB free.

It was then believed that merges of new transfer runs are chosen first, and so continue. That was wrong. In a later fill, two nodes stopped
writes at 48 runs and stayed stopped for five minutes, with 8 GB free. RocksDB extends a merge from the newest run for as long as the
next one is not much larger than the sum so far, so every new run joined the deferred merge. A due merge of all accounts is chosen before
any other, and had the same effect.

| Family | Fix |
|---|---|
| Both | A merge by size ratio takes at most 12 runs, so new runs soon form one of their own. Compaction starts at 12 runs, so little else changes |
| Accounts | While their size exceeds the spare space, the limit that makes the full merge due is lifted |

Both cases of `deferred_merge_test.cpp` hang without these. The stopped nodes resumed on the new build and took 30,000,000 more ids.

A merge that fits when it starts can still fill the disk, because the log grows meanwhile; that happened on the third node.
It then fails, frees its output, and is deferred.

A shutdown could take over 30 s with 40 or more runs, because RocksDB's last flush waits until it would cause no write stall.
The store now flushes first by itself; that case was not timed again.

## Ids

From 20,000,000 to 200,000,000 ids, a restart took 0.4 to 1.0 s at every size. The longest gap at a failover was 69 to 106 ms at
the smallest size and 163 to 230 ms at the largest, where a deferred merge had left more runs and the CPU steal was higher.
Two runs had gaps of 1.3 s. Their primary had restarted seconds before and had no id filter; when the test waited for the
filter, the gaps did not recur. Memory rose from 0.7 to 1.8 GiB as the caches filled.

## Why failover grew

The guess had been the number of sorted runs. The cause is memory: Linux frees a killed process's address space before it closes
its sockets, and the standbys notice a crash by the closed socket. A program that only touches memory shows it, three runs each:

| Memory | Until the socket closes, in small pages | In huge pages |
|---|---|---|
| 1 MiB | 0.7 to 0.9 ms | 0.6 to 0.8 ms |
| 700 MiB | 67 to 84 ms | 5 to 6 ms |
| 1,800 MiB | 180 to 222 ms | 9 to 12 ms |

The id filter and the tail were already in huge pages. The block cache now has a jemalloc arena of them. For the whole heap they
had cost 110 MiB ([cold-reads.md](cold-reads.md)), and the core thread would take 2 MiB page faults. One machine as the primary,
210,000,000 ids, a full cache, 40,000 transfers/s, alternating runs:

| Block cache | Until its socket closes, ms | Longest gap in confirmations, ms |
|---|---|---|
| Small pages | 172, 192, 196 | 206, 223, 263 |
| Huge pages (chosen) | 48, 65, 88 | 77, 95, 126 |
| Huge pages, 18,000,000 ids, a cache far from full | 39, 22, 30 | 61, 61, 53 |

About 0.7 GB was still in small pages: the rest of the heap, and huge pages that were split, presumably when jemalloc returned
a part of one.

### A process that holds the memory: removed

Linux frees an address space when its last user exits. Commit e049d48 starts a child with `CLONE_VM` that has no sockets and sleeps until
the node has ended, so the node's sockets close first. Three nodes of db07c93 on one 8-core machine, 30,000,000 accounts, a primary with
1,970 to 1,980 MiB resident that is killed at 40,000 transfers/s; alternating runs:

| | Longest gap in confirmations, ms | Restart, s |
|---|---|---|
| Without the child (chosen) | 139, 166, 181 | 0.46, 0.47, 0.40 |
| With it | 44, 60, 65 | 0.45, 0.55, 0.47 |

The gain is real, and 4e54740 removes it all the same:

- It is 0.1 s of a target of 1 s, and the delay that it removes ends at `memory_bytes`, whatever the database's size.
- The OOM killer kills every process that shares the victim's memory, and `systemctl kill` the whole unit. Either may then exit last. A
  host that fails closes no socket at all. That leaves the node's own crashes, and the `kill -9` of a benchmark. These cases were not measured.
- A sum of resident sizes counts the node twice, a restarted node overlaps the old memory, and sanitizer builds cannot run the code.

It would be worth another look for a `memory_bytes` of tens of GiB, where freeing the memory could take the whole second.

## The pause every 2 s

Three of six steady runs on separate machines had paused for 50 to 430 ms about every 2 s, and no run on one machine. The guess
was the benchmark's eviction of the page cache, but one run paused without it and the next did not with it.

The period gave it away. These guests have free page reporting: every 2 s the kernel hands a share of its recently freed memory
back to the host. A test without sitelog freed 6 GB of tmpfs, traced the kernel's work queues, and sent a UDP packet every millisecond:

| | Result |
|---|---|
| Before the memory was freed | No round trip over 20 ms in 8 s |
| Afterwards | `page_reporting_process` ran eight times, 2.1 s apart, for 73 to 88 ms. During each, and at no other time, round trips took 23 to 30 ms, two or three in a row |
| Direct disk reads, in a like run | None over 20 ms |

So the machine's network stops, and no thread of the node is blocked. That explains why loopback never showed it, and why eviction
was neither needed nor enough: a large merge frees as much, and an eviction of an empty cache frees nothing. Evicting 13 GB under
a primary at 40,000/s gave passes of 107 to 201 ms, and the p99 of a second then alternated between about 20 and 60 to 110 ms.
The earlier runs had no trace, so their 430 ms is attributed by its period and conditions only.

Nothing was changed for it. The pages are the file system's cache, and dropping them early would slow cold reads. The remedy is on
the host, and [docs/capacity.md](../docs/capacity.md#virtual-machines) names it.

## Memory beyond `memory_bytes`

With `memory_bytes = "512MiB"` a primary levelled off at 0.68 to 0.74 GB in a run of thirty minutes. The guess was freed memory: a jemalloc arena
returns it only while it allocates, so idle threads would keep the buffers of a past overload. Commit ddbdbd6 turns on the background thread that
purges such arenas. The guess was wrong. A primary of db07c93 with 21,000,000 ids, alternating runs, in MiB:

| | Without the thread (chosen) | With it |
|---|---|---|
| Resident at 40,000 transfers/s | 580, 537, 569 | 587, 598, 570 |
| Resident 25 s after a burst of 250,000/s | 663, 676, 673 | 676, 664, 659 |
| Resident after another 15 s, idle | 667, 677, 676 | 667, 653, 657 |
| Of that, freed and not returned | 22, 25, 29 | 7, 7, 10 |
| p99 in the first row, ms | 10.3, 7.6, 6.4 | 11.4, 10.7, 7.3 |

It saves under 20 MiB, and nothing measurable under load, so 4e54740 removes it. jemalloc's statistics divide the first run's 667 MiB:

| Part | MiB |
|---|---|
| The block cache's arena | 288 |
| Other live allocations | 190 |
| jemalloc's metadata, fragmentation and freed pages | 54 |
| Code and libraries | 24 |
| The rest, which jemalloc does not count: the id filter, the tail, stacks, and unused parts of huge pages | 111 |

The burst added about 100 MiB on the primary only, and the standby stayed at 490 to 520 MiB. That suggested requests in flight as the whole cause, which was
wrong too: in three runs of thirty minutes on e865370 the standby also reached 0.68 to 0.73 GB. Both nodes gained about 0.2 GB between minutes 9 and 15, and at most
0.03 GB afterwards. The id filter's growth to its largest size is the suspect; no statistics were taken at that size. The manual tells operators to allow for the excess.

## Twelve times the ids, on e865370

Three 8-core machines with 24 GB of disk each were filled at 400,000 ids/s. The suite did not go as planned, and the manual lists both passes.

- The host took 12 to 43% of one standby's CPU time during the fill. That standby was still 1.4 GiB behind in replay two minutes later, with 40 to 45 sorted runs,
  because its merges did not fit on the disk. Switchovers to it did not succeed, which cost one of three failovers and one of three restarts.
- In the other two failovers it was the only remaining voter, and the gaps were 719 and 674 ms. In the first, the monitor took 225 ms to claim the epoch and 356 ms
  to activate it. In the second, both took 124 ms together, and the rest was not found.
- Ten minutes later, after a restart of all three and with 240,000,000 ids, both steps took 26 to 37 ms, and the gaps were 136, 124 and 111 ms.
- The 110, 96 and 145 ms at 20,000,000 ids had up to 20% steal, so they flatter the comparison: quieter machines gave 53 to 61 ms above. Failover does grow by up to
  0.1 s until the caches are full.
- Scans for the id filter took 283 and 250 s, against 142 s earlier, and overran the 150 s that the suite then allowed; the third was cut off. The first node confirmed
  15,700 of 40,000 transfers/s and left 3,500,000 requests unanswered.
- A deferred merge logs `Compaction too large` as an error every second. That is noisy, and was not changed.

Afterwards `verify` found the three replicas equal, with 242,910,806 keys.

The estimate for 3 TB had used 83 bytes for a row, from runs without payloads. With payloads in the log, four runs of 72,000,000 transfers took 113 to 114 bytes each, so the
manual's rows, indexes and merges were scaled up by that ratio.
