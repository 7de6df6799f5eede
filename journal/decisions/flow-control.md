# Flow control: on by default

If a burst leaves the spare remote standby behind and the other one then dies, commits stop for lag / bandwidth. Flow control trades the
part of a burst that the spare cannot take for a bound on that stall.

## On against off

One 32-core machine, one run each: 120,000 transfers/s (245 MB/s) for 20 s, `dr2` limited to 150 MB/s, and then `dr1` is killed.

| | On | Off |
|---|---|---|
| Lag of `dr2`, median and largest | 149, 176 MB | 914, 1,845 MB, growing |
| Stall that `status` predicted | 1.0 s | 12.5 s |
| Stall | 0.90 s | 12.5 s |
| Confirmed/s in the burst | 76,300 | 119,600 |
| p99 in the burst | 4.9 s | 10.1 ms |
| Confirmed/s until all was confirmed | 73,700 | 73,800 |

The cost is real: the excess of an open-loop burst queues in the clients. It stays on because without it the stall has no bound, and hits
every client at once, while a load below `guaranteed_rate` pays nothing.

The limiter is on or off, and is reassessed every 20 ms. Switching between the offered rate and `guaranteed_rate` averages out at the
spare's rate, so no estimate of that rate is needed. The lag exceeds `max_spare_lag` (134 MB) by the age of the acknowledgements and by
the uncommitted log.

## Credit

The token bucket held 40 ms. During a catch-up the limit is always in force, so the backlog of a failover drained at only the 23 MB/s
between the load and `guaranteed_rate`. The bucket now holds one second, and every append spends from it, so a burst has used the credit
before the lag reaches its limit. With a primary killed during a 5 GB catch-up, one run each, p99 over the whole 24 s fell from 17.9 to
11.5 ms, at gaps of 113 and 108 ms. That run also had the [smaller grants](catch-up.md), which did not change p99 by themselves.

## A machine that is too small hides the difference

With four nodes on 8 cores, the stall was 0.89 to 0.90 s with flow control and only 2.0 to 9.3 s without. The burst saturated the machine, with a p99
of over a second in both variants, so the lag stayed at 700 to 1,350 MB. The manual's figures are from 32 cores.

## A spare that receives log out of order

`test_flow_control_bounds_the_lag_of_the_spare` failed once on a busy machine. Six copies at once on four cores reproduced it, with a temporary
log line of the spare's state in `FlowControl::update`. On the 1 MB/s link, later chunks overtook the next frame, so the spare's LSN stood
still for 2 to 7 s although the link was full. After 2 s the primary took it for stalled and lifted the limit, which added to the congestion.

| Variant | Runs | Above the test's 10 MiB at the end | Largest lag, MiB |
|---|---|---|---|
| Before; the spare was stalled at some time in 15 runs | 18 | 2 | 23.0 |
| A reachable spare counts for 10 s without progress | 36 | 0 | 8.8 |
| **The same, but only while its acknowledgements show that bytes arrive** | 36 | 0 | 8.2 |

The second variant also limits writes for 10 s when no data reaches the spare, which an existing unit test forbids. The state that decides
about voters is unchanged: there, a standby without the next frame is of no use. The reordering itself remains.

## No tuning at three times `guaranteed_rate`

The target load of 300 MB/s is three times the default `guaranteed_rate`. At that load a spare passes `max_spare_lag` after 0.45 s, so any pause, slow
link or catch-up of the spare cut all clients to 51,000 transfers/s. The commit did not need that standby at all. This follows from the code, and the
unit tests' model shows it; it was not measured on a cluster.

| Option | Finding |
|---|---|
| A higher default | Not built: flow control would then bound nothing on a link of 1 or 2 Gbit/s |
| 90% of the spare's measured rate | Not built: log that arrives out of order makes that rate alternate between zero and five times the truth, and the floor then lets the lag grow |
| No limit in a new primary's first second | Not built: a burst in that second has no bound |
| **Limit only the lag that the load has added, never below a load that the standbys recently kept up with** | Chosen, as `LagLimit` |

- A lag that appears faster than the log grows belongs to a standby that has just begun to count. It is inherited, and so is a new primary's first lag.
- A spare that stays below `guaranteed_rate` for 10 s has failed: the limit would cost two thirds of the payments, and the lag would still grow without bound.
- The first version limited the load again when such a spare recovered, because its lag had grown slowly. `FailureAndCatchUpOfTheSpareDoNotLimitASustainedLoad` showed 253 of 300 MB/s. The lag of a failed spare is now inherited too.

The cost is that flow control no longer forces an inherited lag down. If the load equals the spare's capacity, that lag stays, and so does the stall that `status` predicts.
A new primary knows no sustained load for its first 250 ms, so a spare that fails just then can still limit it to `guaranteed_rate`.
