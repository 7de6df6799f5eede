# What grows with the database

## Problem

Restart time, failover time and memory must not grow up to 3 TB, which no machine here holds. So each thing that can grow
was made large by itself: accounts ([cold-reads.md](cold-reads.md)), the ids for each byte of memory
([transfer-id-lookup.md](transfer-id-lookup.md)), the ids on one disk, and the number of segments.
[docs/capacity.md](../../docs/capacity.md) has the figures.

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
the host, and [docs/capacity.md](../../docs/capacity.md#virtual-machines) names it.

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

## Single runs before the account table

Unless stated, these are from e865370 on 8-core virtual machines, with `memory_bytes = "2GiB"`. The command lines are those of that commit.

### 100 million cold accounts

The store takes 4 to 5.5 GiB and `memory_bytes` is 400 MiB; the process peaks at 650 MiB, or 820 when overloaded. `direct_reads` bypasses the page cache.
A primary, one remote standby and the client share a machine, with a 4 ms link and 1,850-byte payloads. The standby keeps its data in memory, in place of
a disk of its own. Each run offers 40,000 transfers/s for 10 s after 5 s of warm-up.

| Machine, and its disk's random reads/s | Accounts | Confirmed/s | p99 in ms | Primary's cores |
|---|---|---|---|---|
| 32 cores, 115,000 to 135,000; older commit e1a76e3 | Zipf 0.99 | 40,000 | 7.0, 16.8, 7.0 | 5.5 to 5.9 |
| | Uniform | 39,700 to 39,900 | 127, 102, 103 | 7.6 to 8.5 |
| 8 cores, 46,000 to 53,000 | Zipf 0.99 | 30,700, 28,100, 29,300 | Overloaded | 3.6 to 3.8 |
| | Uniform | 13,200, 12,500, 11,900 | Overloaded | 3.9 to 4.1 |

A cold account costs one read, so 40,000 uniform transfers/s need 80,000 reads/s beside the log and the merges. That is about two thirds of the
faster disk, and **misses a p99 of 10 ms**. The smaller machine **cannot carry either load**. If you expect such a load, use a disk with several times that rate, or give the node enough RAM for the page
cache to hold the accounts. Turn `direct_reads` on only if the rows in use far exceed RAM.

The reads use `io_uring`. Where that is forbidden, as in many containers, the node logs a warning and has only `prefetch_thread_count` reads in flight.
Raise that setting only for a disk that is not saturated: too long a queue delays the log's writes.

```sh
benchmarks/size.py --set storage.memory_bytes=400MiB --set storage.payload_retention=2s --direct-reads --seconds 10 \
  cold-reads --standby-dir /dev/shm --loads zipf:40000 uniform:40000    # 5 to 20 minutes; 12 GB each of disk and memory
```

### Growth

Three nodes on separate machines, with the default memory and no payloads, at 40,000 transfers/s: the suite `growth` of
[`benchmarks.machines`](../../docs/performance-network.md). Failover is the longest gap in confirmations when the primary is killed.

| Transfer ids | Failover in ms | The primary's resident memory |
|---|---|---|
| 20,000,000 | 110, 96, 145 | 0.7 GiB |
| 240,000,000 | 136, 124, 111 | 1.8 to 1.9 GiB |
| 220,000,000, while one of the two standbys was overloaded and over 1 GiB behind in replay | 719, 674 | 2.1 to 2.2 GiB |

Memory grows with the database until the caches reach `memory_bytes`, and then stays flat. Allow 0.5 GiB more than that: the most seen with the default of 2 GiB was
2.4 GiB. Client buffers [come on top](../../docs/clients.md). Linux frees a killed process's memory before it closes the sockets, which adds to a failover. Keep
`/sys/kernel/mm/transparent_hugepage/enabled` at `madvise` or `always`, because small pages take about 0.1 s for each GiB.

`sitelog verify` took 5 minutes at the largest size.

With `payload_storage = "log"`, 3 TB is about 45,000 segments. Segments of 64 KiB reproduce that count. Three nodes on one machine:

| Segments | 5,200 to 5,900 | 51,500 to 51,700 |
|---|---|---|
| Failover in ms | 93, 101, 81 | 109, 106, 152 |
| Restart, until the node is current, in s | 1.8, 2.3, 2.3 | 3.0, 2.7, 4.0 |
| Open descriptors | 181 to 185 | 189 to 196 |
| Peak resident memory in MiB, with the caches still filling | 335 to 337 | 571 to 580 |
| A full [backup](../../docs/backup.md) in s | 3.4, 8.0, 6.0 | 33, 47, 56 |
| Repeating it, which verifies every file, in s | 1.1, 1.6, 1.4 | 13, 13, 14 |

```sh
benchmarks/size.py --set storage.segment_bytes=64KiB growth --payload-bytes 1850 \
  --fill-rate 8000 --rate 1000 --transfers 130000 1500000 --backup-dir /var/tmp
```

### Restart

In the same suite `growth`, a node starts under 40,000 transfers/s with its store evicted from the page cache, and is made the primary at once.
At the larger size its [id filter](../../docs/store-format.md#the-transfer-id-filter) has the largest default size, 768 MiB, as at 3 TB.

| Transfer ids | Until it is the primary and has its filter, in s |
|---|---|
| 20,000,000 | 1.2, 1.2, 2.1 |
| 220,000,000 to 240,000,000 | 2.3, 2.4, 2.8, 1.6 |

The overloaded standby above could not take over within the 18 s allowed. So early a switchover stops writes for up to 2.3 s. In a rolling restart, first wait until the
node logs `loaded the transfer id filter` and has no replay lag.

A node instead logs `scanning the transfer ids` if the stored filter is missing or damaged, or larger than `memory_bytes` allows. That
happens after an upgrade from a build without it, and may after a full disk. Under load, scans of 230,000,000 ids took 283 and 250 s, which is about 30 minutes at 3 TB.
Answers stay right, but such a primary confirmed 15,700, 40,000 and 39,800 transfers/s, with a p99 of 94, 8 and 1.7 s. Prefer another primary until the node
logs `built the transfer id filter`.

### Thirty minutes with retention

Four runs, each a primary and a remote standby on one machine, confirmed 72 million transfers at 40,000/s with 1,850-byte payloads and
`payload_retention = "10s"`. None had an error or a failover, and the replicas were equal. Figures are sampled every three minutes.

| | `memory_bytes = "512MiB"` | `"2GiB"`, one run |
|---|---|---|
| Log | 1.21 to 1.34 GB | 1.21 to 1.28 GB |
| Memory | 0.68 to 0.73 GB from minute 15 | Grows as the caches fill: 0.51 to 1.56 GB |
| Median of the p99s of each second in the first period, in ms | 6.8, 8.6, 7.3 | 9.6 |
| The same in the last period | 11.7, 9.8, 6.9 | 7.8 |
| CPU steal in the last period | 5, 2, 0% | 0% |
| p99 of the whole run in ms | 11.6, 11.6, 8.9 | 11.5 |
| Longest gap in ms | 75, 68, 82 | 92 |

The store grows by 114 bytes for each transfer, or 85 without a payload, because ids never expire. It is briefly twice that size during a merge.

```sh
python3 -m benchmarks.catch_up endurance --seconds 1800 --limit-gb 0 --dir /var/tmp --disk-dir /dev/shm --disk-nodes dr1 \
  --up "--sites main=1,dr=1 --rule 'ANY 1 OF remote' --set storage.memory_bytes=512MiB"
```
