# Recurring pauses hid the primary's loss of its standbys

**Found by** a model-labelled tester of the core.

**Symptom.** A primary that paused for 600 ms in every 1.4 s was cut off from `dr`, or `dr` was lost. It refused no write, so neither a failover nor `site_loss_rule` followed.

**Cause.** After each pause, the primary treated every standby as just heard.

**Fix.** It leaves the pause out of each standby's silence, [as for its disk](pauses-hide-hung-disk-of-primary.md).

**Cost.** None. `site_loss_timeout` counts only the time in which the primary runs.

**Test.** `RecurringPauseTest.SiteLossIsNoticed`.
