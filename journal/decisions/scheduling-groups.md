# Scheduling groups, and pacing the I/O threads

**Decision:** `cluster up --shared-session` is a switch for benchmarks. Background threads stay `SCHED_BATCH`, and I/O passes are not paced.

## Problem

At 120,000/s on 10,000 connections with 50,000 linearizable reads/s, equal runs had a p99 of 9 to 145 ms. Scheduler traces of a busy machine showed no
long wait for a lock in the core or I/O threads, only waits for a core.

Each process of a local cluster had its own session, and so its own autogroup. Linux gives each group one share, which its running threads divide. So a
nice value means nothing between nodes, and each of the primary's dozen busy threads weighs about as much as a standby's apply thread.

## Options

Temporary switches on top of a52799c, in rotation on a 32-core machine, 1,000 accounts, 4 to 5 s a run. CPU steal is in parentheses.

| Variant | p99 of that load, ms | p99 at 40,000/s, ms | Pipelined peak, thousands/s |
|---|---|---|---|
| A session for each process | 145 (12%), 10.9 (0.5%), 10.7 (1.1%) | 6.5, 6.1, 6.3 | 212, 283 |
| One session | 44 (8%), 8.2 (0.2%), 38 (11%) | 6.0, 5.8, 6.2 | 249, 302 |
| That, with background threads as `SCHED_IDLE` | 16 (3.8%), 8.0 (0.3%), 9.2 (1.1%) | 6.0, 5.5, 6.2 | 275, 335 |
| One session; passes 200 us apart, the generator's 150 us and frames 300 us | 15 (0.5%), 19 (0.1%), 15 (0.3%) | | |

- **The shared session's gain did not repeat.** On 46888a5 the peak was 283, 335 and 310 thousand with it, and 290, 325 and 322 without. It stays
  because without it a benchmark does not exercise the thread priorities that a real host has.
- **`SCHED_IDLE` looks best, and is the next thing to try with 100 million accounts.** It is one line in `lower_thread_priority`. It was not adopted:
  a busy neighbour in the same group could starve the apply thread, and that was not tested. It [lost earlier](thread-scheduling.md), with separate sessions.
- **Pacing the passes** cut the write threads' wake-ups from about 33,000 to 20,000 a second, but their CPU time only from 3.25 to 3.0 cores. The guess that
  wake-ups dominate their 26 us for each transfer was wrong. The generator saved 2 cores. p99 did not improve.
- Four write threads instead of six changed nothing: p99 16.8 and 16.6 ms against 18.3 and 10.7.
