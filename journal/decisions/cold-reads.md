# Transfers between cold accounts

## Problem

The target is 40,000 transfers/s with p99 at most 10 ms, on 100,000,000 accounts and data ten times the memory limit.
The accounts take 4.1 GiB, so `memory_bytes` is 400 MiB. `benchmarks/size.py cold-reads` runs a primary and one remote
standby on one disk. `direct_reads` keeps the page cache out. The first run offered 10,000 transfers/s between uniformly
chosen accounts, and 227/s were confirmed.

## The limit

A uniform transfer needs two random reads, so the target needs 80,000 reads/s. fio, `O_DIRECT`, one run each:

| Machine | Read | Queue depth | Reads/s |
|---|---|---|---|
| 32 cores | 4 KiB, one thread for each | 1, 8, 32 | 8,300, 38,100, 50,300 |
| 8 cores (four machines) | The same | 32 | 59,000 to 77,000 |
| The same | 4 KiB, `libaio` | 128 | 104,000 to 137,000 |
| 8 cores | 4.5 KiB unaligned, like a table's block; one thread for each | 32, 128 | 50,000, 62,100 |
| The same | The same, `io_uring` in batches on 4 threads | 32, 128 | 52,100, 61,700 |

These are virtual disks with one queue, which the log's flushes share. They cannot reach the target with uniform accounts.

## Changes

Each row adds to the first fix only, unless it says otherwise. 8-core virtual machines, no payloads, one run each.
Their CPU steal of 1% to 15% made latency useless, so the measure is the primary's read calls for each transfer.

| Change | Uniform, 10,000/s | Zipf 0.99, 20,000/s |
|---|---|---|
| None | Overloaded: 227/s confirmed | Overloaded: 174/s |
| No disk reads on the I/O threads | 3.16 | 1.19 |
| Block cache of 250 MiB instead of 200 | 2.61 | 1.00 |
| No filter lookup in the accounts' oldest run | 2.40 | 0.97 |
| That, with the newer runs at most 25% of the oldest instead of 200%, and 50 levels | 2.02 | 0.74 |
| All of them, with a cache of 300 MiB that the write buffers borrow from (chosen) | 1.90 | |

**Disk reads on the I/O threads.** An I/O thread first tries a lookup with `kBlockCacheTier`, and gives a miss to a pool
of 32 workers. RocksDB 7.8's `MultiGet` ignores that option for data blocks, so two threads made nearly all reads, one at
a time: 9,900/s. Using `Get` was not enough, because it ignores the option for index partitions; the test that counts a
thread's reads found that. `Get` with an expired deadline reads nothing.

**The third read** was a filter block. The accounts' filters took 175 MB, and data blocks displaced them. A lookup nearly
always finds its account, so the oldest run now has none. The cost is one read for an unknown or a new account, and more
compaction: loading the accounts took about 7 minutes instead of about 4, on different machines. It also broke a test
whose load created accounts next to a block that the test had damaged, and so found the damage early. Renaming the damaged
account did not help: with one file, RocksDB does not check the key range. The test now fills that block with other accounts.

**Levels.** With RocksDB's default of 7, only six runs are split into files. The others were single files of up to 915 MB
in level 0. From the source: such a file's whole filter is in memory while it is written, and is read when it is opened.
Both grow with the database. The gain of 50 levels was not measured by itself. A run still lands in level 0 while an older
one there is being merged: after a bulk load, one file had 786 MB.

**The cache search before the read.** At 40,000/s the profile showed the two I/O threads 75% busy, two thirds of it in
lookups that missed and that a worker repeated. While most keys miss, they now try only one batch in 16. Uniform,
10,000/s, alternating runs:

| | Cores of the I/O threads | Cores of the primary |
|---|---|---|
| Always search | 0.77, 0.95, 0.98 | 3.01, 2.89, 3.04 |
| Skip while most keys miss (chosen) | 0.57, 0.61, 0.56 | 2.75, 2.72, 2.81 |

The executor's own repeated lookup never skips, because the executor stops while a worker does it.

## Tried without gain

| Option | Result |
|---|---|
| Asynchronous reads | Not built at first, [wrongly](#overlapping-the-reads): at equal queue depth, fio gets the same rate from `io_uring` as from threads. It would save CPU time, 14 µs a read against 41 |
| Huge pages for the heap (`MALLOC_CONF=thp:always`) | 2.76, 2.75 and 2.69 cores against 2.75, 2.72 and 2.81, and 110 MiB more memory |
| 128 workers | Below. It is the setting `prefetch_thread_count`; 32 stays, because p99 is no better and each worker may hold a loaded batch |

## The first result

A 32-core machine that ran nothing else, with 1,850-byte payloads. Its disk did 14,800, 94,900 and 107,000 reads/s at queue
depths of 1, 32 and 128. Every run started from one saved database, in which a merge of all accounts happened to be due,
so that merge ran on both nodes throughout. There is no figure from that machine without it.

| Zipf 0.99, 40,000/s | p50 in ms | p99 in ms | Primary's cores | Disk reads in MB/s |
|---|---|---|---|---|
| As shipped, with `direct_reads` | 11.1, 10.4, 9.8 | 23.0, 20.4, 20.6 | 6.6 | 200 |
| 128 workers | 6.8, 7.0, 7.4 | 22.0, 22.6, 25.2 | 7.3 | 198 |
| Both logs on tmpfs | 7.2, 7.2, 7.9 | 18.4, 19.8, 21.5 | 6.8 | 203 |
| Buffered reads, with the page cache evicted four times a second | 13.0 | 28.7 | 6.7 | 352 |
| `memory_bytes = "2GiB"`, so 12,000 reads/s instead of 32,000 | 9.3 | 42.3 | 5.2 | 107 |
| 1,000 accounts, so no cold reads | 5.2 | 11.0 | 2.8 | 54 |

Uniform accounts saturate at 23,600 transfers/s with 32 workers and at 33,300 with 128. That is 68,000 reads/s, 64% of what
the idle disk does, beside two logs and two merges.

The target is missed. The guess was that the log's flushes delay the reads. That explains the median, which tmpfs and more
workers each lower by 3 ms. It does not explain p99, which neither changes, and which fewer reads made worse. The merge alone
takes p99 to 11 ms. The other 10 ms were not found. Suspects: the first use of fresh cache memory, which is slow on these
machines and would explain the 2 GiB run; the merge's writes in the disk's one queue; and the pause for each ingested batch.

## Overlapping the reads

The disk was blamed too early. fio on an 8-core virtual machine, `O_DIRECT`, one run each:

| Reads | Reads/s | p99 in ms | CPU for each, µs |
|---|---|---|---|
| 4.5 KiB unaligned, 32 threads | 71,000 | 1.5 | 21 |
| The same at 48,000/s, beside 80 MB/s of synced writes | 48,000 | 1.3 | 47 |
| The same, `io_uring` at depth 128 | 110,000 | 1.6 | 4.7 |
| 4 KiB aligned, `io_uring` at depth 128 | 179,000 | 1.0 | 4.1 |

So the disk adds about 1.3 ms at the Zipf load, not 15.
What remained was the path: a worker waited for one read at a time, so each key cost wake-ups, and a job's
keys waited for each other.

RocksDB 7.8 overlaps reads only within one file, and only if it was built with `io_uring`, which Debian's is not.

| Option | Verdict |
|---|---|
| A fiber for each lookup | `Get` marks a thread-local reference as in use, so lookups cannot interleave on a thread |
| Reading the tables without RocksDB | A second implementation of its format |
| Fail the read, queue it, and repeat the lookup with the bytes (chosen) | Two lookups for each cold key. A result is used only if no read was refused, so nothing depends on how RocksDB handles the error |

| Change | Evidence by itself |
|---|---|
| `io_uring` | 8-core machine, Zipf, CPU steal 3 to 4%: p99 26 ms without it (one run), and 14, 19 and 61 ms with it and fewer jobs. Too noisy for a claim; see the result below |
| Account blocks on page boundaries | fio's 179,000 against 110,000 reads/s. Not measured in sitelog; the store is 4.1 to 4.2 GiB either way |
| Pinning the filters of ingested files | With over 40 runs, 26% of the primary's samples were in the cache's lookup, much of it its mutex; afterwards 8%, with fewer runs |
| Direct writes for compactions | No gain: p99 214, 29 and 16 ms against 180, 52 and 14, following the steal. Not kept |

**The depth of the queue** decides what an overload does. Uniform accounts at 40,000/s, 32 cores, a primary on disk and its standby in memory:

| Jobs for each of two I/O threads | Requests in a job | Confirmed/s | p99 in ms |
|---|---|---|---|
| 2 | 20 | 27,200 | Overloaded: four workers lack the CPU time |
| 4 | 20 | 40,000 | 16, 30, 31 |
| 8 | 8 | 40,000 | 13 |
| 16 | 3 | 40,000 | 26 |
| 16 | 20 | 20,400 | Overloaded |

In the last row the disk still did 78,000 reads/s, four for each confirmed transfer. The likely cause is that 1,280 reads exceed the
kernel's 256 queue slots, the log's writes wait, and requests time out after their keys were read. The choice is 16 jobs of 4,
which keeps the meaning of `prefetch_thread_count` and the behaviour without `io_uring`. The differences between the middle rows are within the noise.

A wrong turn: the first uniform run confirmed 1,200/s. Each 15 s run had restarted the merge of a bulk load, which never finished,
until 48 runs stopped writes.

## The second result

The same 32-core machine and database for both builds, alternating, with the standby in memory. The old build therefore also had aligned blocks.
Other changes to the commit path lie between the two.

| Zipf 0.99, 40,000/s | p50 in ms | p99 in ms | CPU steal |
|---|---|---|---|
| d2452ee | 6.0, 5.6, 7.5 | 14, 348, 113 | 1.8, 0.7, 1.6% |
| With the changes above | 4.8, 6.4, 4.8 | 7.0, 16.8, 7.0 | 2.1, 6.9, 1.0% |

The old build's two worst figures come from two or three seconds each, mostly the first, when its scan for the id filter may still have run; its other seconds had a p99 of 9 to 20 ms. One pair of runs that differed only by the changes
of this entry and of [large-databases.md](large-databases.md) gave 33.6 and 6.8 ms.

Uniform accounts now sustain 40,000/s, where they had saturated at 23,600 with both nodes on the disk. But p99 was 127, 102 and 103 ms, far worse than in the table of queue
depths. Judging by the files, the newer runs had by then reached a quarter of the oldest, so each lookup probed more filters, and the full merge was reading and writing too.
The disk was at about 85,000 of its 115,000 to 135,000 reads/s, and `iostat` showed it 99% busy in an earlier run. A cold key also costs a worker about
43 µs, half of the primary's CPU time. The target needs a faster disk or fewer reads; a cache of rows would help only skewed loads. The chosen job size was not compared with the others in this state.

## On 8 cores

No 32-core machine was free for e865370, so the case ran with both nodes and the client on 8 cores. Neither machine below meets the target.

| Load | db07c93; disk not measured | e865370; another machine, 46,000 to 53,000 reads/s |
|---|---|---|
| Zipf, 40,000/s | All confirmed; p99 29 and 15 ms | 30,700, 28,100, 29,300/s |
| Uniform, 20,000/s | All confirmed; p99 11 ms | 16,400, 18,500, 16,900/s |
| Uniform, 40,000/s | 36,300 and 30,700/s | 13,200, 12,500, 11,900/s |
| Disk reads in that row | 350 and 279 MB/s | 131 to 146 MB/s, of the 190 to 217 that fio got |

The first machine read more than the second's disk can deliver, so the hardware probably explains the difference. To test that, the builds took turns on one
store of a third machine: 50,000,000 Zipf accounts, `memory_bytes = "200MiB"`, both nodes on the disk.

| | db07c93 | e865370 | 5707c1d |
|---|---|---|---|
| p99 at 20,000/s, ms | 12.7, 20.2, 18.4, 26.1 | | 10.7, 19.6, 21.4 |
| Thousands confirmed of 40,000/s, in the same runs | 40.0, 36.7, 34.1, 33.2 | | 38.9, 32.0, 30.8 |
| The same in a second series, in mixed order | 36.5, 36.1, 28.4, 28.8 | 40.0, 32.8, 26.7, 25.0 | 40.0, 26.2, 23.4, 28.1 |

Below saturation they are equal. In overload every build slowed from run to run, by more than they differ. Still, 5707c1d's median is 12% below db07c93's, so a
small regression there is not excluded.

Overload costs throughput here: the second machine confirmed a quarter less when it was offered 40,000/s than at 20,000/s, with about as many reads. Requests that time out after
their keys were read would explain it, as in the table of queue depths. Not fixed.

## The block allocator's mutex

With 25 million accounts and 256 MiB, a primary confirmed 57,400/s on a disk that did 184,000 reads/s: 62% at two reads for each transfer (one run, steal 0.5%).
Mutexes were 15% of the workers' samples, and kernel spin locks another 15%. The profile had no call stacks. One suspect was the block cache's jemalloc arena,
which all threads used without a thread cache; each now has one. The other is the cache's own shards.

The comparison ran at 19 to 30% steal, and shows no gain from that change or from larger jobs. The builds alternated on one store.

| Build | Requests in a job | Thousands confirmed each second | Share of fio's reads, measured after each run |
|---|---|---|---|
| 309fcb2 | 4 | 35.7, 30.5, 22.5 | 74, 53, 53% |
| 94d78f8 | 4 (kept) | 35.6, 21.2, 19.9 | 62, 44, 45% |
| 94d78f8 | 8 | 28.3, 30.5, 26.7 | 57, 64, 54% |
| 94d78f8 | 16 | 28.6 | 53% |

The second row's last two runs had the most steal, 28 and 30%, so a loss is neither shown nor excluded. The two fastest runs were the only ones without a
large merge. Each run restarted the node, and so probably that merge.

```sh
benchmarks/size.py --dir /var/tmp/c --standby-dir /dev/shm --sites main=1,dr=1 --keep --set storage.payload_retention=2s \
  --set storage.memory_bytes=256MiB --direct-reads --seconds 6 \
  '--bench=--poisson --connections 4000 --max-in-flight 1 --drain-seconds 0.5 --sample-size 64' \
  accounts --accounts 25000000 --skip-account-creation --loads uniform:150000
```
