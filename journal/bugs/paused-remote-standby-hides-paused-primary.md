# A paused standby disabled the check of a paused primary

**Who found it.** A model-labelled tester who checked recorded histories.

**How it showed.** A partition separated `main` and `dr1` from the active monitor. `main1` and `dr1` paused for 3 s, and `promote --to dr2 --accept-data-loss` succeeded meanwhile. `main1` then confirmed a
transfer that was lost.

**Cause.** Only the active monitor's side of the partition measured the required `failure_timeout` of silence. The command reached `main2` to `main4`, which had just heard both nodes, and ignored that.

**Fix.** The monitor also reads `member_silences` in the statuses that the command [observed](promote-discards-holder-that-command-reaches.md). It refuses while one of them has heard, within
`failure_timeout`, a node that answers nobody else and does not refuse the monitor's connections.

**Cost.** After a node is stopped behind a partition, a forced promotion waits 5 s. A pause of both nodes beyond `failure_timeout` still looks like [their loss](deposed-primary-confirms-after-forced-promotion.md).

**Tests.** `test_forced_promotion_is_refused_while_a_partitioned_standby_hears_the_primary`. `test_primary_that_nothing_reaches_confirms_nothing_after_a_forced_promotion` hid only `main1` and `dr1` from the
command, which is now refused; it hides all of `main` too.
