# The failure table: first pass

One run of each row of `benchmarks/failure_gaps.py` on commit 0a417914, at 150,000 transfers/s on tmpfs, with default timeouts, on a 32-core AMD EPYC virtual machine.
It was meant to find misses, not to give final figures: the host was shared, and CPU steal varied from 0 to 25%. No run had an error or a wrong answer, and each
had the expected number of failovers. `site-main-3s` and release 0.3.0 were not run. Misses are bold.

| Row | Gap, ms | Longest wait, ms | Steal | Through the gateway: gap, wait, steal |
|---|---|---|---|---|
| `none` | 37 | 378 | 20% | 18, 598, 24% |
| `primary-power` | 355 | **1,222** | 18% | 398, **1,429**, 24% |
| `primary-pause` | 356 | 547 | | 348, **509** |
| `primary-drop` | 351 | 528 | 2% | |
| `primary-twice` | 354 | 616 | | 349, 549 |
| `partial-disk` | 691 | 974 | 4% | |
| `partial-send`, `-send-all` | 248, 346 | 639, 618 | 7%, 4% | |
| `partial-receive`, `-receive-all` | 752, 767 | 1,049, 1,029 | 0%, 5% | |
| `with-local-local`, `-local-remote` | 355, 362 | 466, 504 | 0%, 3% | |
| `with-monitor-etcd` | 426 | 554 | 8% | |
| `local-crash`, `-pause`, `-power`, `-drop` | 5, 5, 13, 11 | 21, 22, 28, 27 | | |
| `local-disk`, `-send`, `-receive` | 10, 19, 6 | 32, 82, 159 | 0 to 1% | |
| `remote-crash`, `-pause`, `-power`, `-drop` | 15, 8, 10, 8 | 30, 192, 22, 48 | | |
| `remote-disk`, `-send`, `-receive` | 12, 27, **72** | 272, 506, 792 | 12%, 25%, 15% | |
| `local-backlog`, `remote-backlog` | 7, **83** | 561, 724 | 4% | |
| `three-sites` | 650 | 736 | 1% | |
| `site-main-1s`, `site-dr-1s` | 1,031, 1,055 | 1,093, 1,093 | 5% | |
| `large-packets` | 7,120 | 7,728 | | |
| `path-20`, at 40,000/s: p99 6.4 ms | 5 | 11 | | |
| `change-crash` | 65 | 208 | 1% | 159, **392**, 18% |
| `change-switchover` | 44 | 148 | 10% | 36, 90, 5% |
| `change-rule` | 37 | 92 | | 30, 67 |

- **Under about 20% steal, this machine barely sustains the rate.** The control without a fault had a p99 of 302 and 545 ms, and the backlog of `primary-power` grew after the failover. So the
  limit of 1 s on the wait needs spare capacity, and that row must be repeated on a quiet host.
- **`remote-backlog`.** `dr1` was paused with 56,000 transfers waiting. Confirmations stopped for 83 ms, and the backlog rose to 96,000 before it drained.
- **The gateway's target, the direct gap plus 50 ms, is missed at this rate after a silent failure.** Direct clients wait as long, 110 to 260 ms beyond the gap, so the cause is the drain, not the gateway.

## The benchmark's design

Each run has a new cluster, because only two fast failovers are allowed in ten minutes. A fault during a backlog needs the second-longest gap, so the bench's timeline gained each
interval's longest gap; counting empty intervals of 10 ms would have been too coarse for a target of 50 ms. Those rows print the backlog at the fault, which shows whether it came in time.
