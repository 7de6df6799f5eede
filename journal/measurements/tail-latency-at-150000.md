# The slowest 1% at 150,000 transfers/s

**Result:** the target of 10 ms is missed. The two causes that the node itself adds are write admission and the moves of connections between I/O threads.
Both have [since been changed](../decisions/io-thread-costs.md). Waiting for a core, the earlier suspect, adds at most 4 ms.

The setting is that of [the failover's backlog](../decisions/failover-backlog.md), with runs of 3 to 4 s. The variants were temporary switches, in alternating rounds.
The two tables are from different machines, and the second had more CPU steal.

## Scheduling is not the cause

| Variant | p99, ms |
|---|---|
| Default | 14.6, 8.5, 11.1 |
| Each event loop calls `sched_yield` every 100 µs | 11.4, 9.2, 21.4 |
| The same, and it polls before it sleeps | 12.6 |
| The processes on separate cores; the three local standbys share theirs | 7.9, 18.2, and 14.4 while traced |
| The busiest threads on cores of their own, and the background threads on seven others | 9.3, 9.9, 14.2 |

`perf record -a -e sched:sched_switch -e sched:sched_waking` covered 1.5 s of a default run. The waits above 1 ms of the commit path's threads added up to about 110 ms,
and none exceeded the 4 ms tick. Most were of the send pools and log writers, behind `id_filter`, `apply` and `log-prepare`. None of these variants was kept.

## What the slow intervals contain

The primary logged each throttled connection, each move and each change of the thread count. These were matched with the generator's intervals of 10 ms whose p99 exceeded 10 ms.

| Variant | p99, ms | Steal in the run, s | Longest series of slow intervals, ms | It contained |
|---|---|---|---|---|
| Default | 363, 24.8, 16.0 | 3.0, 0.9, 1.2 | 1,630, 790, 200 | Throttling by write admission, and moves |
| `io_thread_count = 5`, so no moves | 39.6, 9.0, 16.0 | 0.2, 0.8, 2.0 | 300, 30, 150 | Throttling by write admission |
| No write admission | 16.0, 13.5, 12.7 | 0.1, 1.0, 0.5 | 160, 130, 60 | Moves |

Both changes together were not run.

- **Write admission prolongs a stall.** A connection has about 32 KiB in flight, so a delay of 10 ms makes it deep. The connections that are still shallow then see the backlog's
  latency, and the window of the deep ones shrinks. The floor that was added for formerly shallow connections does not prevent this.
  Next: leave the window open while the deep traffic is only what has just left the shallow class.
- **Each change of the thread count moves most connections,** because a connection's thread is its number modulo the count. Each first waits for its writes in flight.
  The scaler tried fewer threads two to nine times in 4 s. Next: move only the connections of the added or removed thread, one at a time, and try less often.
- **The core thread has little margin.** It is 80 to 90% busy, and drains a backlog at only 200,000 to 250,000/s.

## TLS

| Load | Confirmed, thousands/s | p99, ms |
|---|---|---|
| 10,000 unpipelined connections, at most 6 I/O threads | 109, 126, 144 | 1,152, 611, 361 |
| **The same with at most 12** | 149, 91, 149 | 175, 1,953, 183 |
| 64 connections | 149, 149, 134 | 750, 405, 318 |

Six threads were saturated, so twelve are kept. In the runs with 1,953 and 750 ms, the core thread was saturated and the send pool was idle in the sampled 0.4 s.
In an earlier profile, code without symbols, probably OpenSSL, took 19% of that thread. Writes under 40 KiB are encrypted there, which is the next thing to change.

## Overload

One run each, on 10,000 connections. A closed loop with 8 in flight on each confirmed 244,000/s. Clients that offered 600,000/s for 5 s, with 32 in flight and a timeout of 1 s,
got 241,000/s, and resent a million requests. Another 64 connections with 5,000/s waited up to 3.5 s meanwhile, and their p99 was under 10 ms within a second of the overload's end.
The 60 s of `benchmarks/run-suite overload` were not repeated.
