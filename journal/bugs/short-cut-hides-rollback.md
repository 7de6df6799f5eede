# A cut of under a second hides a disk rollback

**Fixed** in 0.4.0 by the [boot page](../decisions/boot-page.md). A node that kept its page detects the rollback itself. One that rebooted proves nothing without an attestation, so the recovery waits. The rest of this file describes 0.3.0.

**Found by** a model-labelled tester of the [fix for stale acknowledgements](stale-acknowledgement-hides-rollback.md), on real processes.

**Symptom.** `dr2` was down, and `dr1` was cut off from the monitors. `main` was cut off too, confirmed transfers for 0.5 s, and crashed. `dr1` returned on a disk from before those transfers, and was promoted without all 215 to 270. After 2 s of commits the recovery waits.

**Cause.** A monitor cancels its observation only once both the primary and the node have been silent for over 1 s, or ten heartbeats if that is longer.

**Failed attempt.** With a limit of two heartbeats, the simulator's run waited for `main`. But so did a run without any rollback, in which `main` lost power 0.5 s before `dr1` ended a silent reboot. The change only narrows the window, and was not kept.

**Why no monitor can tell.** The monitors get the same messages in both runs, and `dr1` returns with the same disk. Every limit trades the window of the loss for a window in which the failover waits.

**Avoidance.** Empty a node's data directory instead of restoring a snapshot of its disk.

**Tests.** `RollbackBehindAShortCutLosesNoWrite` and `test_rollback_behind_a_short_cut_loses_no_write` pass.

**Review.** A model-labelled review, by reading, **disagrees** that this cannot be fixed. A recovery that waits in more cases ends the loss, so it is a risk that was accepted to keep ordinary failovers.
