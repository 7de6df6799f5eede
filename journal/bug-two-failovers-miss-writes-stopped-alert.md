# Open: two failovers in a row do not fire `SitelogWritesStopped`

**Who found it.** A model-labelled tester of [the fix for three failovers](bug-repeated-failovers-miss-writes-stopped-alert.md).

**How it showed.** With `failure_timeout = "18s"`, two hung primaries stopped writes for 36 of 41 s, and the alert stayed silent (2 of 2 runs).

**Cause.** A hung primary has no series, so each such failover counts as one change, and the rule needs three.

**Not tried.** Counting only the changes to a writable node.

**Test.** `test_two_failovers_in_a_row_fire_the_alert_on_stopped_writes` is expected to fail.
