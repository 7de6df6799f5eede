# Draining the backlog of a failover

**Decision:** the I/O thread scaler counts long passes in full. A new primary starts with several I/O threads, and opens each connection's window
gradually. For 2 s, write admission does not hold deep connections back for the sake of shallow ones. [Flow control](flow-control.md) changed too.

## The problem

A gap of 0.35 s at 150,000 transfers/s leaves 52,000 waiting. If they drain oldest first and faster than new ones arrive, the longest wait is the gap.
Before these changes it was twice the gap, and the backlog often never drained.

All runs are on idle 32-core AMD EPYC machines: six nodes on tmpfs, 4 ms between the sites, Poisson arrivals, 64 connections, every answer checked. A temporary script
paused the primary and sampled the threads' CPU time. `benchmarks/failure_gaps.py primary-pause` injects the same fault.

## What limited the new primary

On 1a3adcae, with a pause of 0.3 s and then a kill, which gave gaps of 367 to 429 ms.

| Variant | Longest wait, ms | Client I/O threads, cores | Backlog after 1.5 s |
|---|---|---|---|
| Default | 979, 836, 812 | 1.0 in each run | Not drained |
| `flow_control = false` | 820 | 1.1 | Not drained |
| `guaranteed_rate = 2GiB` | 1,352, behind already before the fault | 1.0 | Not drained |
| `io_thread_count = 6` | 737 | 1.7 | Drained |
| Both | 728, 778 | 1.8, 1.6 | Drained |
| Through a gateway, whose links use all threads | 540, 525 | 1.2, 1.9 | Drained |

- **One I/O thread did all the work.** `PassDelayMeter` cut each pass to 1 ms before it squared it, so a saturated thread with passes of 10 ms looked idle.
- **The generator added about 300 ms.** It gave the whole backlog to the first connections that opened. The node serves connections equally, so the oldest requests came last.
- **Wrong guesses:** flow control, cold tables, unprepared segments and page faults. Flow control changed nothing here, and a profile of the first 0.4 s shows the core thread's usual work.

## Each change's gain

Temporary switches on one build, in three alternating rounds. The primary was only paused, and the gaps were 340 to 374 ms.

| Variant | Longest wait, ms | The backlog is gone after, ms |
|---|---|---|
| The old scaler, without the gradual window | 1,008, 712, 721; each was already 220 to 410 ms behind | Never |
| The new scaler, without the gradual window | 522, 459, 659 | 825, 550, 925 |
| The same through a gateway | 508, 480, 471 | 575, 650, 725 |
| **All changes** | **606, 463, 531** | 1,150, 575, 625 |
| **The same through a gateway** | **403, 384, 423** | 625, 625, 775 |
| All, and a shared window of 12 instead of 32 MiB; not kept | 597, 535, 564 | 950, 750, 875 |
| All, but starting with one I/O thread; one run | 561 | 625 |

The gradual window gains about 80 ms through a gateway, and nothing measurable directly. Starting with several threads shows no gain in its one run.
Every row has the new generator and the two changes to write admission, so their own gains are not measured. A run that was meant to measure them used a
build without the fast failover, and showed only gaps of 5 s.

Those two changes come from reading the code. A stall makes ordinary connections deep, and their window then fell to what `guaranteed_rate` needs, 76,000/s.
One early run through a gateway did drop to 80,000/s after its backlog had drained. Admission [still prolongs a stall](../measurements/tail-latency-at-150000.md).

Three more runs on 86f15fb5, on another machine, gave longest waits of 465, 642 and 543 ms, and through a gateway 419, 406 and 448 ms.

## Other loads

One run each, with all changes.

| Load | Longest wait, ms | Note |
|---|---|---|
| 10,000 unpipelined connections | 481 | |
| 10 million uniform accounts, `memory_bytes = 6GiB` | 735 | Already 293 ms behind before the fault. The new primary made no cold reads; its log writer and `prefault` thread were nearly saturated |
| The same with 2 GiB, on 1a3adcae | 3,707 | The account table gets about 0.3 GiB and needs 0.8, and a standby's block cache is cold |
| TLS | 986 | Already 252 ms behind before the fault |
| TLS on 10,000 connections, on 1a3adcae | 1,623 | The generator's handshakes took 6.7 cores |

Duplicates are cheap already: a closed loop with 90% of them confirmed 551,000/s, about twice the peak of new transfers.

## What remains

The new primary confirms about 110,000/s in its first 50 ms, and then 150,000 to 250,000/s, with its core thread saturated. That small margin over the load
is why the wait exceeds the gap. In the first 0.4 s, its I/O threads also waited 97 ms in all for a core, behind each other, while other cores were idle.
