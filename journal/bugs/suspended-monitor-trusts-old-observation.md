# A monitor whose host was suspended trusted an old observation

**Found by** a fixer as a lead.

**Symptom.** The monitors were stopped, and a preloaded library removed that time from their `CLOCK_MONOTONIC`, as a suspension does. `dr1` acknowledged 100 transfers meanwhile, crashed with `main`, and was rolled back. It was promoted without them.

**Cause.** The monitor saw no pause, so it [kept its observation](rollback-during-monitor-outage-loses-writes.md).

**Fix.** The monitor's state machine runs on `CLOCK_BOOTTIME`. The same run now waits for `main`. A hypervisor that stops that clock too is not detected.

**Cost.** None. The first version [mixed two clocks](monitor-mixes-clocks-after-suspension.md).

**Test.** `test_suspension_cancels_the_observation_of_commits`, in which a preloaded library advances `CLOCK_BOOTTIME` alone.
