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
