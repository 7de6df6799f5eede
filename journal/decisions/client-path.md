# The client path

The goals: 40,000 transfers/s on two cores, about 1 us of core thread for each transfer without a payload,
10,000 connections, and replies that are never released early.

All timings below come from a 32-core virtual machine with a load average of 45 to 130 and up to 48% CPU steal.
They show proportions. None is a latency result.

## Event loop: epoll directly

Asio's reactor is edge-triggered. It tries a read before it waits, so a request that arrives alone costs a
second read that fails. A trace of the core thread, which uses Asio for peers, shows that `EAGAIN` after each
message. Waiting for readability first costs an `epoll_ctl` instead. Asio also has no notion of the end of a
pass, which is when a batch should cross threads.

The I/O threads therefore use level-triggered epoll (`poller.cpp`). `strace -c` of one I/O thread at a low
rate, where nothing is batched, counted for 205 requests: 205 `recvfrom` (none failed), 204 `sendmsg`, 380
`epoll_wait`, 186 `epoll_ctl` (Asio's wake-up of the core thread) and 116 `futex`, whose cause was not traced.
An Asio version of the I/O thread was not built, so the gain is a count of calls and not a measured time.

## Requests copy their arguments

The alternative was to keep views into shared, reference-counted input buffers. One small request that waits
(a `MULTI` queue, `LOG.READ BLOCK`) would then pin a whole buffer, and the byte limits would be wrong. With the
copy, all connections of a thread read into one buffer: 10,000 connections that had each sent a request added
1.9 KiB of resident memory each. The copy with its allocation was 5% of the I/O thread without payloads.

## Order

Writes of one connection are prefetched in parallel and submitted in order. A read runs when everything before
it is done, and holds back later writes. A pipeline that alternates reads and writes therefore pays a commit for
each pair. Running such reads on the executor would remove that, but they would then wait behind uncommitted
writes when the rule cannot be met. It was not built.

A prefetch can be stale when its request executes. Answering `BUSY` would be simplest, but shows errors without
overload. Sending the request back to its I/O thread lets the connection's later writes overtake it. The
executor instead repeats the prefetch from memory, and if that would block, stops its queue until a worker has
loaded the keys. The core thread keeps running, but all writes wait for that one disk read.

## Read barriers

A read takes the number of the next barrier when it is parsed, and the core thread increments that number before
it starts a barrier. Reads share a barrier without a list of waiters on the core thread: 200 pipelined reads
start one. A write that logs nothing uses the same numbers.

## Overload

One connection may have 4 MiB in flight, and is then not read, so that a bulk load gets backpressure and no
errors. The node may have 128 MiB, and beyond that answers `BUSY` before it copies a request. A write that waits
500 ms gets `BUSY` too. A much shorter delay would turn every brief storage stall into errors. These values were
reasoned and not tuned. `docs/performance.md` has the goodput at twice the peak rate.

## Profile

Closed loop without payloads, 1,000 accounts, three nodes, one `perf` run:

| I/O threads | Share | Core thread | Share |
|---|---|---|---|
| Prefetch (RocksDB lookup of the new id: 16%) | 34% | Ledger logic | 33% |
| Parsing and building requests | 19% | Record and tail (first touch of memory: 15%) | 27% |
| Writing replies and freeing requests | 15% | Sealing and sending frames | 12% |
| `sendmsg` | 13% | The executor's own functions | about 3% |

Two runs of the same build gave 0.9 and 2.7 us of I/O thread and 1.3 and 3.6 us of core thread for each
transfer, which shows the noise. A wrong first reading blamed `memcmp` in the I/O threads: `perf report --sort sym`
merges a symbol's samples across threads, and those were the apply thread's.

In one overloaded run with payloads, `madvise` was 33% of the I/O threads. The likely cause is jemalloc returning
memory after the queue shrank, which its `background_thread` option would move elsewhere. That is untested.

The executor first hinted each request's keys four requests ahead. It now hints 16 requests in a burst, because
the store's lookups overlap best that way. The change was not measured by itself.

## A minimum interval between frames

On an idle machine at 40,000/s, requests arrive 25 us apart and each may get its own frame, with five sends, a
flush and five acknowledgements. `clients.frame_interval` bounds the frame rate, for half its length in mean
latency. Six runs at 0, 200 and 400 us all used 1.26 to 1.51 cores on the primary and decided nothing: with no
idle CPU, the core thread ran fewer than 1,000 times a second, so the scheduler did the batching. On an idle
machine, 100 us [changed neither latency nor CPU measurably](commit-latency.md). Longer intervals are [below](#cpu-at-40000s).

## Can the tests fail?

Five guards were removed in one build, and the test of each failed or hung: accepting the previous barrier, no
barrier for a write that logs nothing, `NOQUORUM` for a retry, releasing a duplicate before its original, and a
write that overtakes a read.

## Copying arguments

At the peak with payloads, `parse_step` was 24% of the I/O threads, and 5% at 40,000/s. GCC 12's `std::ranges::copy` tests
`__memcpyable` with its arguments swapped, so a copy from a `const` range is a byte loop. It is now `string_view::copy`.

## Recovery from overload

After 3 s at 320,000/s, a second client's p99 seemed to need 4 s to recover. Timestamps showed that the overloading generator ran for
2.4 s more: it read 65,000 payloads back, at up to 53,000 disk reads/s, and then resolved its unconfirmed ids.

| p99 of the second client, ms, one run each | First second after the end | Second | Third |
|---|---|---|---|
| With the generator's final checks | 2,220 | 17.6 | 8.2 |
| With the generator killed at the end | 729 | 5.4 | 5.4 |

The node was not at fault: its queue is bounded at 500 ms, and drains in about that time. The suite now passes `--check-delay-seconds`,
and one run of it gave 876, 6.2 and 7.0 ms. Goodput was 120,000/s in at most 511 MiB a node, against a closed-loop 99,000/s just before
on the same, varying disk. The first row is the [cost of cold reads](read-path.md). During the overload the disk wrote 1.4 to 2.0 GB/s, which is its limit.
A shorter queue under sustained overload would only turn waiting into `BUSY`, and was not built.

## 10,000 connections

The profile shows no scan over connections, and the same user-space costs as with 64. The I/O threads use 1.4 cores instead of 0.9,
because the generator has eight threads instead of two, and nearly every reply wakes one: 31% of the samples are that wake-up, which
loopback charges to the sender. At 70% utilization, a host that is 1.4 times slower saturates them, which would explain the 47 to 206 ms
on a busy one.

On tmpfs, p99 was 5.6 ms against 5.5 with 64 connections. On one disk it was 9.5, 10.1 and 9.8 ms against 9.1, 8.4 and 7.9, and
9.0, 11.1 and 10.3 before the changes above. So the target of 8 ms depends on the disk's tail, which 64 connections miss too.

## CPU at 40,000/s

The core thread spends 57% in `sendmsg`, and the I/O threads 51%: 11 us for each reply. Wake-ups of other threads are about a quarter and
a sixth of their samples. Batching the system calls with io_uring would leave both the TCP work and the wake-ups, and was not built. The only
large saving is fewer frames. Three runs each, alternately, on one disk:

| `frame_interval` | Cores: primary | Remote standby | p50, ms |
|---|---|---|---|
| Off | 1.79, 1.86, 1.79 | 0.76, 0.72, 0.71 | 5.05, 5.30, 5.16 |
| 250 us | 1.56, 1.73, 1.61 | 0.53, 0.59, 0.56 | 5.13, 5.51, 5.35 |
| 400 us | 1.53, 1.54, 1.58 | 0.50, 0.51, 0.49 | 5.29, 5.28, 5.63 |

A first, sequential comparison showed no cost in latency, because the host became quieter meanwhile. Latency ranks above CPU, so the
switch stays off. On another machine the primary used 2.00 to 2.03 cores, against 2.02 to 2.07 before the changes above.
