# Open: a primary whose start hangs delays the failover by `failure_timeout`

**Who found it.** A model-labelled tester of [the fix that keeps a starting node's port open](bug-promote-discards-holder-after-damage-fetch.md), of which it is a regression. That fix stays, because it prevents a loss.

**How it showed.** The primary and the monitors were killed. The primary restarted with stalled reads, and the monitors started over 1 s later. The failover took 5.2 s instead of 0.3 s (5 of 5 runs). Monitors that keep running are not affected.

**Cause.** A new monitor sees no refused connection, and `find_primary_failure` ignores the primary's report as unopened, so it waits for the silence.

**Prototype.** It counts that report like a refused connection, if no standby hears the primary and the standbys form a recovery quorum. The failover then took 0.3 s.

**Test.** `test_primary_whose_start_hangs_is_replaced_without_the_failure_timeout` is expected to fail.
