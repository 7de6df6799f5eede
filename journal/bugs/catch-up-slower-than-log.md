# A catch-up was limited to less than the log's rate

**Status:** fixed in 0.4.0. Releases up to 0.3.0 have the same limit.

At 300,000 transfers/s the log grows by 630 MiB/s, and `catch_up_rate` defaults to 600 MiB/s. The window of 32 MiB lasts 50 ms at that rate, so a short stall
makes a standby request its log instead of being pushed it. It then lost ground for as long as the load lasted. No data was at risk, but the primary read the log
from its disk for it, the standby stopped being a voter, and a remote one would have caused flow control.

It showed in [trials](../decisions/batched-replication.md) as 2 µs for each transfer in the primary's read threads and 3 µs more in its sending threads.

**Fix:** `compute_catch_up_limit` lets the throttle's minimum rate exceed the setting once that minimum is above the default. Below it, an operator's low limit holds as before.
`CatchUpThrottleTest.GainsOnALogThatIsFasterThanTheConfiguredRate` covers the primary's side.
