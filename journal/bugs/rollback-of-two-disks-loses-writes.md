# Two disks that are rolled back during a monitor outage vouch for each other

**Fixed** in 0.4.0 by the [boot page](../decisions/boot-page.md). A node that kept its page detects the rollback itself. One that rebooted proves nothing without an attestation, so the recovery waits. The rest of this file describes 0.3.0. 0.2.0 has it too.

**Found by** the fixer of [the rollback of one disk](rollback-during-monitor-outage-loses-writes.md).

**Symptom.** `main1`, `main2` and `dr1` confirmed 100 transfers while no monitor ran, and crashed. The disks of `main2` and `dr1` were rolled back in place, and `main1` did not return. A failover lost all 100.

**Cause.** A recovery needs its quorum without any *one* node that restarted unobserved. Here each of the two stands in for the other.

**Failed attempt.** A prototype required the quorum without any *two* such nodes. It ended that loss. But after a power loss on every machine with only the primary's host missing, it confirmed no write in 45 s instead of after 0.2 s,
and three simulator tests failed. The two runs differ in nothing that a survivor holds, and promise 5 requires the second to proceed, so it was not kept.

**Avoidance.** Empty a node's data directory instead of restoring a snapshot of its disk.

**Tests.** `RollbackOfTwoDisksLosesNoWrite` and `test_rollback_of_two_disks_loses_no_write` pass.

**Review.** A model-labelled review, by reading, **disagrees** that this cannot be fixed. A recovery that waits in more cases ends the loss, so it is a risk that was accepted to keep ordinary failovers.
