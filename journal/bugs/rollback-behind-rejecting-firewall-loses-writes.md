# A disk rollback behind a firewall that resets the monitors' connections loses confirmed writes

**Fixed** in 0.4.0 by the [boot page](../decisions/boot-page.md). A node that kept its page detects the rollback itself. One that rebooted proves nothing without an attestation, so the recovery waits. The rest of this file describes 0.3.0.

**Found by** the fixer of [the rollback during a monitor outage](rollback-during-monitor-outage-loses-writes.md), and then reproduced on real processes.

**Symptom.** `dr2` was down, and a firewall answered all traffic between the monitors and the nodes with TCP resets. `dr1` acknowledged 50 transfers, crashed with `main`, and was rolled back in place.
When the firewall was removed, `dr1` was promoted without all 50. The recovery waits if the monitors hear nothing for over 1 s before the first refusal.

**Cause.** A reset and a refused connection are a monitor's only evidence that a process has crashed. It takes them for the end of that process's commits, unless a process that it hears is still connected to that node.
By the same reasoning, resets are enough if they affect only the primary or only the rolled-back node while the other links are cut, or start under 1 s before a pause of the monitors.

**Failed attempt.** A prototype took no refusal for a stop. The run above then waited for `main`, without a loss. But when all nodes crashed in view of the monitors and `dr` returned, it confirmed no write in 45 s
instead of after 10.2 s. Three simulator tests failed, one of them a plain restart of the `dr` processes during the loss of `main`. It was not kept.

**Why no monitor can tell.** Let every node crash at the time of the snapshot, instead of the firewall starting then. The monitors get the same resets, and `dr1` returns with the same disk. Promise 5 requires a failover in that run.
A last message from a stopping process would cover shutdowns, but no crash. A primary that stops committing when the monitors refuse it would end commits without monitors.

**Avoidance.** Empty a node's data directory instead of restoring a snapshot of its disk.

**Tests.** `RollbackBehindARejectingFirewallLosesNoWrite` passes, in the simulator. The run on real processes was not repeated with a firewall.

**Review.** A model-labelled review, by reading, **disagrees** that this cannot be fixed. A recovery that waits in more cases ends the loss, so it is a risk that was accepted to keep ordinary failovers.
