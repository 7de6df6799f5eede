# Where the time goes

Repeat this after each large change, and choose the next speed work from it.

```sh
benchmarks/time_breakdown.py "40000;;--rate 40000" "150000;;--rate 150000" "peak;;--rate 0"
```

**Setting.** One idle 32-core AMD EPYC machine with under 0.2 cores of steal. Six nodes on tmpfs, 4 ms between the sites, transfers of 2 KB on 1,000 Zipf accounts,
64 connections, no TLS, every answer checked. Each cell is the median of four runs of 7 s, with the range where it matters. The two releases alternated.
This is the full cluster and the full load, but not separate machines, where [the network binds first](../../docs/performance-network.md).

## 0.3.0, and the recovery by views and tokens (458424c)

| | 40,000/s | 150,000/s | Closed loop |
|---|---|---|---|
| **Limit** | 4.05 ms: one round trip, plus a wake-up and a write to tmpfs | The same | About 1,500,000/s: 24 cores at the floor of 16 µs for a transfer on six nodes with tmpfs |
| 0.3.0: confirmed/s | 39,970 | 149,600 (one run 137,000) | 289,000 (200,000 to 312,000) |
| 0.3.0: typical; slowest 1%, ms | 4.70; 5.85 (5.50 to 5.91) | 6.2; 23 (11 to 736) | 13.3; 31 |
| **New: confirmed/s** | 39,970 | 149,870 | 289,000 (247,000 to 304,000) |
| **New: typical; slowest 1%, ms** | 4.70; 5.62 (5.34 to 5.80) | 6.1; 19 (15 to 44) | 13.5; 29 |
| New: against the limit | 1.2 and 1.4 times | 1.5 and 4.7 times | A fifth |
| *Phases of the mean commit, ms* | | | |
| Queue and execution on the primary | 0.08 | 1.0 | 5.4 |
| To the standbys and back | 4.40 | 5.07 | 6.5 |
| Standbys' flush; waiting for the primary's | 0.02; 0.00 | 0.17; 0.06 | 0.5; 0.3 |
| *A frame is acknowledged, typical; slowest 1%, ms* | | | |
| By half of the nodes | 1.9; 3.1 | 3.2; 10 | 6.4; 11 |
| By all six. With six nodes, that is also the 90% mark | 4.6; 6.0 | 6.4; 14 | 9.5; 20 |
| The last node | `dr1` or `dr2`, 99% | `dr1` or `dr2`, 90% | `dr1` or `dr2`, 55% |
| *Threads: computing / in the kernel / waiting for a core, in cores* | | | |
| Primary, core thread | 0.28 / 0.44 / 0.01 | 0.41 / 0.35 / 0.00 | 0.62 / 0.27 / 0.00 |
| Primary, client I/O | 0.25 / 0.53 / 0.00 | 1.15 / 1.52 / 0.04 | 1.36 / 0.51 / 0.52 |
| Primary, send pool (sending) | Idle | 0.04 / 0.29 / 0.21 | 0.07 / 0.74 / 0.30 |
| Primary, log writer and preparer (disk) | 0.02 / 0.06 / 0.02 | 0.04 / 0.20 / 0.06 | 0.08 / 0.39 / 0.11 |
| Remote standby, core thread | 0.16 / 0.26 / 0.04 | 0.23 / 0.31 / 0.04 | 0.29 / 0.50 / 0.00 |

The kernel time of the core and I/O threads is sockets, except that a standby's core thread also writes its log while that is fast. The rest of each thread's time is sleep.
The acknowledgement times come from frame headers, so they include the wait for the next commit and the next frame.

## What it shows

- **At 40,000/s a transfer waits for the link,** 94% of its time. The remote nodes are last because they are 4 ms away. The local ones take 1.9 ms only because the primary batches for nodes that have slack.
- **At 150,000/s the median is within twice the limit, and the slowest 1% is not.** No thread is saturated on average, and the disk is 4% of the mean. Half of the nodes already need 10 ms for the slowest 1% of frames,
  and those are local, so the link does not cause that tail. A [later trace](tail-latency-at-150000.md) points to write admission and to moves between I/O threads.
- **At the peak the primary's core thread is busy,** 89% of the time, and the time is spent in the queue before it. The send pool and the I/O threads wait for a core for 0.8 cores in all, although 19 of 32 are idle.
  So each machine needs less to do: payload bytes off the core thread first.
- **The guard costs nothing measurable.** It makes a commit wait for two local standbys as well, which answer 2.7 ms before the remote one.
- The first run of 0.3.0 on the new machine fell behind at 150,000/s, with its log writers in the kernel for 0.7 cores each instead of 0.07. First access to fresh memory is slow on these machines, and tmpfs was new.

## The same comparison on a disk, at 17d83bd6

Three alternating runs of 6 s with `benchmarks/measure.py`, on another idle machine of that kind. All six nodes share one disk in the first two rows.

| Load | 0.3.0 | 0.4.0 |
|---|---|---|
| 40,000/s on the disk, p99 in ms | 7.94, 7.10, 8.88 | 7.84, 7.65, 7.96 |
| The same with `site_loss_rule`, whose guard needs two local standbys | 7.90, 7.83, 7.35 | 7.86, 7.26, 7.21 |
| Cores of all nodes in that row | 3.8 to 3.9 | 4.6 to 4.9 |
| 40,000/s on tmpfs, p99 in ms | 6.17, 5.64, 7.31 | 5.79, 6.08, 5.81 |
| Closed loop on tmpfs, thousands/s | 200, 250, 226 | 222, 270, 239 |

So the guard adds no latency on a disk either; the 0.5 to 1.3 ms of [shorter runs](../decisions/guard-and-views.md) did not repeat. With `site_loss_rule` it costs a core, because the local standbys' log is no longer batched.
