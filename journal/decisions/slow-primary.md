# A primary that is slow but not dead

## Problem

A crash cost 0.1 s, but a primary that only degraded stayed. On 3b8567e, 20 ms more for each write and sync gave a p99 of 81 ms for as
long as it lasted, 200 ms gave 19 s, and a pause of 300 ms in each second gave 327 ms.

## Options

| Option | Verdict |
|---|---|
| End the process after one long sync, as CockroachDB does after 20 s | Misses everything shorter. Not built |
| Move the log to a second disk when one write takes 100 ms, as its [WAL failover](https://cockroachlabs.com/docs/stable/wal-failover) does | Needs that disk, and misses a steady 20 ms and pauses. Not built |
| A threshold on the commit latency | Also fires under overload and on a slow link, and then loops. Not built |
| A regression model over a fleet of drives, as in [Perseus](https://doi.org/10.1145/3617690) | Six nodes are no fleet. But all write the same bytes at the same time, so they can be compared directly |
| Time what the commit waited for, and compare with the other nodes | Chosen |

The primary times at most one frame a millisecond until its own flush and until the standbys' quorum. Only the excess of the first over the
second is its disk's fault, so slow remote standbys can never implicate it. The windows are in time, not in commits, so 10/s is detected as
fast as 40,000/s. Every sum of stalls leaves out the longest, so one pause cannot count.

The standbys' share of the quorum time is estimated from the mean flush that each reports, by evaluating the rule over those means. An exact
figure would have needed a time in every acknowledgement. The parts are means, so they explain a high p99 only if it moves the mean.

## Gaps that were not policy

| Gap before | Cause | Change | After |
|---|---|---|---|
| Hung disk, 7.1 s | The timeout began when the primary refused writes, 2 s after its last commit | The primary reports that time | 5.06, 5.07 s |
| One-way cut, 6 to 6.6 s | The same, or it began again when the sessions timed out | The same; a refusal and the silence after it share one timeout | 5.06 to 5.10 s |
| Site loss, 12.5 s | Another monitor listed a node for 1 s after its last message, and a better plan had to hold for 1.5 s | Exact silences; no such delay | 10.04 to 10.10 s |
| `failure_timeout = "300ms"`, 1.1 s | Ten heartbeats of 100 ms | The heartbeat follows the timeout | 325 to 352 ms |
| Handover from a hung disk, not measured | A wait of 300 ms for its report | 20 ms, once the expected primary can meet the rule | 85 to 110 ms |

The remaining 30 to 45 ms are two etcd writes and two saves of the nodes' state.

## Runs

`python3 -m benchmarks.slow_primary CASE...` on 32 cores and one disk, at 40,000/s. No answer was wrong. Times are from the fault.

| Case | 0fba0bd | 772df05 |
|---|---|---|
| `disk-20ms`: p99 under 10 ms after | 3.1, 1.5, 2.4 s | 3.1, 2.7, 2.0 s |
| `disk-200ms` | 3.2, **5.1**, 2.7 s | 3.4, 2.2, 4.0 s |
| `pauses-300ms` | 2.4, 1.5, 2.5 s | 1.9, 1.7, 2.6 s |
| The same three at 10/s | | 0.7 to 2.5 s in eight runs. The ninth switched at 2.3 s, and had no whole second under 10 ms in the 1.7 s left |
| `stalls-2s`, whose second stall ends at 12 s: replaced at | 10.7 s | 11.2 s |
| `pauses-4s`, whose second ends at 9 s | 6.0 s | 6.1 s |
| `stalls-6s` | 5.1 s | 5.1 s |
| `slow-candidate`: final p99 | 7.4 ms | 7.6 ms |
| `one-pause`, `overload`, `slow-link`, `slow-remote-disks`, `all-disks-20ms`, `all-disks-200ms` | No new epoch | No new epoch |

The run of 5.1 s had switched at 0.6 s. The earliest switchovers counted a stall of about 50 ms from the cluster's start.

Needless changes were counted in runs of 15 s (`no-fault --seconds 13`) on tmpfs, while other work overloaded the machine. 144 runs at 500/s had no new
epoch. 40 runs at 40,000/s had no switchover for slowness, and two failovers: commits stopped for 161 ms with a timeout of 100 ms, and for
378 ms with 300 ms. Their cause was not found. That is 10 minutes at the peak, not the intended hour, and runs this short hardly exercise the
windows of 30 and 120 s.

## The first write, and needless failovers

A node now logs a late tick with its running and waiting time. With a timeout of 100 ms, one run at 40,000/s then had two failovers, both at
the first writes and none in the next 70 s. Each node's core thread had run for 118 to 142 ms, and a profile showed the kernel clearing huge
pages under `Executor::commit_transaction`. The two earlier failovers came from 40 fresh clusters and may have had that cause; that is not proved.
At 10/s on tmpfs beside builds, with `memory_bytes` at 256 MiB, 100 ms gave no failover in 30 minutes on 89cf7cc and 40 minutes on later code.

## A primary that is starved of CPU

Execution time cannot tell starvation from overload. The scheduler can: an overloaded core thread runs, and a starved one waits
(`/proc/thread-self/schedstat`). Many harmless wake-ups also add up to waiting, so the ticks must be late too. A node's own threads can make
it wait, so the successor must have twice the cores that the primary got. Steal time is not in those counters.

In one run of `starved-cpu` at 40,000/s, the primary waited 79% of the time, was replaced after 2.0 s, and p99 was under 10 ms after 2.2 s.
At 10/s the same fault left p99 at 5.5 ms and moved nothing, in an earlier form with four cores. One run of `overload` had no new epoch.

## A one-way cut with a short timeout

It took 405 ms with a timeout of 300 ms. The stall was known only at the next heartbeat, the better plan appeared a heartbeat later and had to
hold for as long again, and the recovery waited 20 ms for the replaced primary. Extrapolating the stall alone gave 350 ms inbound and 367 ms
outbound, in one run each. The other two changes brought the simulated claim from up to 350 ms to at most 320 ms, and were not timed on real processes.

## Independent measurements

An auditor who had not written the code ran each case three times, with `python3 -m benchmarks.slow_primary CASE OPTIONS`. No run had a wrong answer. The
[manual](../../docs/slow-primary.md#what-to-expect) and the last section have the medians. `T` is `--up-option=--set=timeouts.failure_timeout`.

| Series | Commit | Options | Load average |
|---|---|---|---|
| 10/s, every case but `overload` | `2bc2a61` | `--rate 10` | 27 to 65 |
| 40,000/s on the disk, every case | `2bc2a61`; `hung-handover` on `deca929` | | 20 to 112 |
| The p99 cases on the disk, with no other work | `deca929` | | 6 to 18 |
| The p99 cases in memory | `deca929` | `--dir /dev/shm` | 5 to 12 |
| Short timeouts on the disk | `2bc2a61` | `T=100ms --seconds 3`, and so on | 9 to 71 |
| Short timeouts in memory | `deca929` for 100 ms, `46888a5` for the others | Both of the above | 8 to 13; 11 to 24 for 300 ms, and up to 42 for 1 s |

**On the shared disk, the target of 10 ms within 5 s was not shown.** It requires a whole second in which every 100 ms has a p99 under 10 ms.

| Runs that met it, and the last second's median p99 in ms | Disk, busy machine | Disk, no other work | Memory |
|---|---|---|---|
| `disk-20ms` | 3; 8.6, 8.2, 7.5 | 0; 9.9, 9.6, 9.5 | 3; 5.3, 5.0, 5.1 |
| `disk-200ms` | 0; 10.3, 12.5, 22.4 | 0; 6.4, 12.0, 7.0 | 3; 5.5, 5.3, 5.3 |
| `pauses-300ms` | 0; 21.8, 16.7, 16.5 | 0; 8.9, 8.3, 8.6 | 3; 5.1, 5.1, 5.3 |
| `starved-cpu` | 1; 12.8, 11.8, 7.3 | 1; 8.4, 7.5, 9.4 | 3; 5.7, 7.1, 5.7 |
| `no-fault` | | 3; 6.2, 6.9, 7.2 | |

Six logs of 80 MB/s on one disk are the likely cause, but the control met the target there, so that is not the whole explanation. One `pauses-300ms` on the disk was
replaced only after 6.8 s. Its successor then flushed in 9.6 ms, so the disk may have stalled the standbys too; that was not established.

| Gaps on the disk, ms | 100 ms | 300 ms | 1 s |
|---|---|---|---|
| `silent` | 159, 161, 181 | 353, 370, 371 | 999, 1,001, 1,005 |
| `hung-disk` | 154, 165, 185 | 362, 363, 383 | 1,041, 1,093, 1,093 |
| `inbound-cut` | 158, 160, 163 | 350, 361, 379 | 1,056, 1,071, 1,079 |
| `outbound-cut` | 50, 72, 200 | 55, 392, 412 | 1,101, 1,113, 1,139 |

In `outbound-cut`, commits continue at first, presumably through the local standbys. Either the primary is replaced meanwhile, at the cost of a switchover, or they stop after
1.55 s and the whole timeout follows. A first series at 300 ms in memory overlapped a build, and gave 355 to 404 ms, and 598 once. One `hung-disk` at 1 s in memory had a gap of 148.7 s. A mutated
simulator had then taken 68 GB and stalled the whole machine for minutes; the run was not examined further or replaced.

Needless failovers were counted with the command below, on `2bc2a61`: `--rate 500 --seconds 1200 --repeat 3` and 256 MiB for each of four timeouts at the same time, and `--seconds 150` and
2 GiB at 40,000/s. None had a new epoch. The longest gap was 76 ms.

```sh
python3 -m benchmarks.slow_primary no-fault --dir /dev/shm --up-option=--set=timeouts.failure_timeout=TIMEOUT \
  --up-option=--set=storage.payload_retention=1s --up-option=--set=storage.min_log_bytes=128MiB --up-option=--set=storage.memory_bytes=SIZE
```

The hour at the peak is that command on `46888a5` with the default timeout, 2 GiB and `--seconds 600 --repeat 6`, so six clusters in turn. The [fault runs](../audits/promise-audit.md#results) and other tests
ran beside it, at a load average of 78 in the median and 111 at most. No cluster had a new epoch or an error. Their p99 was 25 to 167 ms, and the longest gap 56 ms.

## Wrong guesses

- "A successor that is slow within 8 s shows that the load is the cause, and every replacement should back off." The black-box check slowed a
  disk 5 s after an unrelated switchover, and that primary stayed for 10 minutes. The limit is now 4 s, and four replacements are free.
- "A one-way cut makes the primary refuse writes within ten heartbeats." It still hears its standbys, so with a timeout of 100 ms the gap was 1.8 s.
  The monitor now acts on the time without a commit, and a connection must be heard in both directions.

## A standby's flush in place of the primary's

fe0d956 confirms a write when one more voter than the rule needs has flushed it, whether or not the primary has. 8dba8c2 removes it. The same
change on 0fba0bd was timed alternately with that commit:

| p99.9 at 40,000/s, ms | The primary's flush | Stand-in |
|---|---|---|
| `no-fault`; all nodes share one disk, so natural stalls hit all | 8.8, 10.4, 37.8 | 28.4, 10.8, 12.7 |
| `rare-stalls`: the primary's disk stalls for 100 ms twice in 8 s | 277, 294, 287 | 9.9, 12.3, 11.5 |

So it hides the stalls that are too rare for a switchover. But a restarted primary is then no longer a recovery quorum by itself. Under the
default rule, 15 of the 32 sets of silent standbys block its recovery, instead of none, and in 6 of those the survivors could have met the rule.

With that stricter quorum, and the oracle's check of the primary's flush removed, seeds 0 to 499 lost no write. But in 5 of them writes did not
resume, and all 500 pass without the change. It breaks promise 5 and the wording of promise 1, so it was not adopted.

### Other faults in release 0.2.0

These medians and ranges of three runs, with six nodes on one disk, were in the manual. Fast failovers have since shortened most of them.

| Fault | Result | At 40,000/s | At 10/s |
|---|---|---|---|
| The disk stalls for 2 s in every 10 | Replaced in the second stall, after | 11.1 s (11.1 to 11.1) | 11.1 s (11.1 to 11.2) |
| It stalls for 6 s in every 6.5 | Replaced in the first, after | 5.1 s (5.1 to 5.1) | 5.1 s (5.0 to 5.1) |
| The primary is stopped for 4 s of each 5 | Replaced in the second, after | 6.0 s (6.0 to 6.1) | 6.1 s (6.1 to 6.1) |
| A switchover while the old primary's disk hangs | A gap of | 111 ms (106 to 112) | 111 ms (110 to 122) |
| The primary's disk hangs | A gap of | 5.07 s (5.06 to 5.08) | 5.07 s (5.06 to 5.09) |
| It receives nothing | A gap of | 5.06 s (5.05 to 5.06) | 5.22 s (5.19 to 5.40) |
| It cannot send to the other site | A gap of | 5.09 s (5.08 to 5.09) | 5.17 s (5.17 to 5.22) |
| Its site is lost, with `site_loss_rule` | A gap of | 10.06 s (10.04 to 10.06) | 10.08 s (10.07 to 10.10) |
| The other site is lost, with `site_loss_rule` | A gap of | 10.08 s (10.07 to 10.10) | 10.07 s (10.07 to 10.08) |

At 10/s, a gap includes up to 100 ms without a request. After a crash, a standby with a slow disk was never promoted. One pause of 3 s, overload, a slow
link, slow remote disks and slow disks everywhere caused no new epoch. Nor did an hour at 40,000/s on a machine that other tests saturated.
