# One short outage fired `SitelogWritesStopped` after its end

**Who found it.** A model-labelled tester of the fixes to the alerts.

**How it showed.** With an `evaluation_interval` of 30 s, a cut of 8 s fired the alert 30 s after writes had resumed.

**Cause.** The fix for a saturated link counts samples at a step of 5 s, so one sample of a slower evaluation counted several times.

**Fix.** The rule group sets its own interval of 5 s. It has no cost.

**Test.** `test_example_alerts_are_evaluated_at_the_step_of_their_subqueries` checks the file; the reproduction needs a running Prometheus.
