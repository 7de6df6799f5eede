# A monitor whose host was suspended trusted an old observation

**Found by** a fixer as a lead.

**Symptom.** The monitors were stopped, and a preloaded library removed that time from their `CLOCK_MONOTONIC`, as a suspension does. `dr1` acknowledged 100 transfers meanwhile, crashed with `main`, and was rolled back. It was promoted without them.

**Cause.** The monitor saw no pause, so it [kept its observation](bug-rollback-during-monitor-outage-loses-writes.md).

**Fix.** The monitor's state machine runs on `CLOCK_BOOTTIME`. The same run now waits for `main`. A hypervisor that stops that clock too is not detected.

**Cost.** None.

**Test.** None in the project: a test cannot suspend its host. `RollbackWhileTheMonitorsArePausedLosesNoWrite` covers the pause that the monitor now sees.
