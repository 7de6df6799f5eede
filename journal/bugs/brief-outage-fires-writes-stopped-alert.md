# One short outage fired `SitelogWritesStopped` after its end

**Who found it.** A model-labelled tester of the fixes to the alerts.

**How it showed.** With an `evaluation_interval` of 30 s, a cut of 8 s fired the alert 30 s after writes had resumed.

**Cause.** The fix for a saturated link counts samples at a step of 5 s, so one sample of a slower evaluation counted several times.

**Fix.** The count applies only if writes stopped repeatedly, or the alert already fires. It has no cost.

**Failed attempt.** An interval of 5 s for the rule group [left the same fault for slow scrapes](slow-scrape-fires-writes-stopped-alert.md).

**Test.** `slow_alerts_test.yml`.
