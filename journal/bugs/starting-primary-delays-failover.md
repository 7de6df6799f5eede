# A primary whose start hung delayed the failover by `failure_timeout`

**Who found it.** A model-labelled tester of [the fix that keeps a starting node's port open](promote-discards-holder-after-damage-fetch.md), of which it is a regression. That fix stays, because it prevents a loss.

**How it showed.** The primary and the monitors were killed. The primary restarted with stalled reads, and the monitors started over 1 s later. The failover took 5.2 s instead of 0.3 s (5 of 5 runs). Monitors that kept running were not affected.

**Cause.** A new monitor saw no refused connection, and `find_primary_failure` ignored the primary's report as unopened, so it waited for the silence.

**Fix.** That report counts like a refused connection. A delayed one cannot depose a serving primary: the primary must be unreachable, no standby may have heard it for three heartbeats,
and standbys in its epoch must form a recovery quorum. The failover takes 0.3 s again. It has no cost.

**Tests.** `StartingPrimaryTest` and `test_primary_whose_start_hangs_is_replaced_without_the_failure_timeout`. In the simulator, `UnopenedPrimaryTest` catches the mutations
`ignore_unopened_primary` and `trust_delayed_unopened_report`. The random faults include no hung start.
