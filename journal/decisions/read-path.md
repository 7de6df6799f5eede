# Reads beside writes

The target: 100,000 reads/s raise the p99 of writes by under 1 ms. Linearizable reads added 2.5 ms or more, and `TRANSFER.GET` with
payloads reached 18,000 to 28,000/s on a busy host. All figures are from six nodes on 32-core AMD EPYC virtual machines, at
40,000 transfers/s.

## What the profiles showed

- **A read costs what a write costs.** Beside linearizable reads, both I/O threads were 95% busy, 66% of it in `sendmsg` and 12% in
  `recv`. Answering the read was under 3%. A write passes its I/O thread twice, and waited behind those calls each time.
- **Every payload went to a worker**, even from the log's cache, and nothing kept it: the log is read with `O_DIRECT`. A miss is one
  read of one or two 4 KiB blocks, with 16 at a time. They shared the disk's single queue with the flushes, which fell from
  about 4,700 to 1,270 a second.

## Threads for connections that only read

| Option | Finding |
|---|---|
| More I/O threads for everyone | Each commit then wakes more threads. Four [cost 0.4 cores](commit-latency.md) without any reads, against a target of two in all |
| Serve writes first within a pass | Not built. It adds no capacity, and the threads were saturated |
| A second thread for each, which takes a connection after 64 reads in a row | **Chosen.** It sleeps while nobody reads |

Both threads of a pair run the same code, so a wrong guess about a connection costs time and never an answer. A session moves only
while no other thread refers to one of its requests. A connection that mixes reads and writes gains nothing.

Client sockets also left Asio's epoll instance, so that a session can move without one. That had no measurable effect on CPU time.

## A payload cache

A sixteenth of `memory_bytes` keeps payloads that were read, in RocksDB's LRU cache. The key is the address, size and checksum, so
an entry cannot be stale; expiry is still checked for each read. The I/O thread answers from it, or from the log's cache.

Buffered reads were the alternative. They would use spare RAM, but a page that readahead loaded can hide a later direct
write, and a hit would still need a system call. Not built.

## Result

d2452ee against 85b7034, alternately on an idle machine, with one disk and 3 s a run. The second build also has changes to the
store's write-back. Each cell lists three runs.

| Reads | Write p50 before, ms | After | Write p99 before, ms | After |
|---|---|---|---|---|
| None | 5.82, 5.64, 5.61 | 5.52, 5.67, 5.56 | 9.8, 7.8, 7.1 | 9.1, 8.4, 7.9 |
| Linearizable | 6.88, 7.26, 7.19 | 6.03, 6.00, 5.88 | 9.7, 10.1, 10.5 | 8.8, 10.9, 10.4 |
| `AFTER` | 6.03, 5.97, 5.86 | 5.89, 6.01, 6.08 | 8.8, 7.9, 8.2 | 8.0, 10.8, 9.8 |
| `TRANSFER.GET` | 8.27, 8.34, 8.21 | 6.08, 6.01, 5.87 | 13.8, 19.7, 12.7 | 8.7, 9.9, 9.3 |

`TRANSFER.GET` went from 70,000 to 75,000/s, with a growing backlog, to all 100,000/s at a read p99 of 2.7 to 4.0 ms. The rise of p50
fell from 1.5 and 2.6 ms to 0.4 ms. The rise of p99 is -1.1 to +2.5 ms, so the target is met in only one run of three. `AFTER` reads never
touch the primary, and cost as much as the others do now. So the remainder is probably the machine: 200,000 more messages a second
delay the wake-ups of every process on it. With the data on tmpfs, the rise of p99 in one run was 0.2 ms for linearizable reads, 0.9 ms for
`AFTER` and 1.9 ms for `TRANSFER.GET`.

Beside the closed-loop peak, all three kinds reached 98,000/s or more. The peak itself varied from 188,000 to 325,000/s in those runs, on
tmpfs, so they cannot show a difference of 1 ms.

## Payloads that are not in memory

The load generator reads from 4,096 ids for each thread, 57 MB in all, which fit the cache. Lookups that are uniform over a large
database do not. `--sample-size 100000` spreads them over all 400 to 500 MB of a short run, of which the caches hold 192 MiB. One run each:

| Variant | Reads/s | Write p50 / p99, ms |
|---|---|---|
| 16 reads at a time (kept) | 99,700, 99,500 | 7.7 / 15.5, 9.5 / 16.3 |
| 4 at a time | 61,000 | 5.7 / 8.1 |
| 16, workers at nice 10 with `SCHED_BATCH` | 99,700 | 7.8 / 21.1 |
| 16, workers with `SCHED_IDLE` | 90,000 | 6.8 / 13.1 |
| 16, and only the primary on the disk | 99,700 or more in five runs | 4.6 to 5.3 / 11 to 22 |
| 4, and only the primary on the disk | 55,000 | 4.7 / 51 |
| 16, on tmpfs | 99,800 | 4.7 / 5.9 |

This case misses the target, and the disk is the limit. `fio` on such a disk gets 35,000 to 52,000 random reads/s with 16 at a time
and 18,000 to 24,000 with 4, whether they are 2.5, 4 or 8 KiB, so aligning reads to sectors would gain nothing. A trace with only the
primary on the disk showed its flush thread runnable but not running for 4 to 11 ms after its I/O had completed; all of the disk's
interrupts go to one core. That suggested the two scheduling classes, whose effect was within the noise (CPU steal was 1 to 8%). A
limit of 4 was not kept: it gave up 40% of the reads, and helped in only one of the two layouts.
