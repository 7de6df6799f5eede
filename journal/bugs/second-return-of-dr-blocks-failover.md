# No failover if `dr` is lost as it returns for the second time, and the primary soon after

**Who found it.** A model-labelled tester of [the fix for a delayed freeze](delayed-freeze-blocks-failover.md), of which it is the remainder.

**How it showed.** `dr` paused twice, 3 s apart, and was lost just after it had reconnected. main1 was killed 4 s later, and no node was promoted (2 of 2 runs).

**Cause.** Two freezes in a row look like [a cycle of slow saves](freeze-saves-cause-next-freeze.md), so the primary waits 6 s before the next.

**Why it is kept.** That cycle was worse: it needed one fault, and never ended. Saves on another thread would end both, and were not tried.

**Test in 0.3.0.** `SiteLossAtTheEndOfASecondFreezeFreezesWithoutExtraDelay` is skipped while it shows this.

**Outcome: fixed in 0.4.0.** A standby saves a [view](../decisions/guard-and-views.md) on another thread, and acknowledges meanwhile, so the 6 s wait is deleted. That test
passes, and now also requires the failover.
