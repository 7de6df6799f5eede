# A standby with an empty `log/` blocks the recovery from a power loss

**Open.** No fix was tried: it was found just before the release.

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** Three sites had one node each, under `ANY 1 OF remote`. All nodes and monitors were killed. Standby `c1` returned with its store and an empty `log/`.
There was no primary for the 45 s observed (3 of 3 runs), although `a1` and `b1` were intact. Nothing was lost. `status` calls `c1` unreachable, and suggests starting it or forcing a promotion. The default layout and `main=2,dr=2` recover.

**Cause.** A log without frames may be on an unmounted volume and end anywhere, so `ResetGuard::find_unverified_members` makes the reset wait for a new epoch.
The node sends the monitors no report, so the recovery waits for the node.

**Origin.** A regression of this release, and the stated cost of [the fix for a reset that trusted a rolled-back node](bug-reset-trusts-rolled-back-node.md). Before it, writes resumed within 1 s. That fix stays, because it prevents a loss.

**Likely fix, untested.** Report "unopened, end unknown", so that `status` names the cause and the remedy. Ending the wait needs evidence that the log is destroyed rather than unmounted, or that no other disk was rolled back.

**Until then.** Mount the volume. If the log is destroyed, empty the node's data directory, which ends the wait.

**Test.** `test_writes_resume_after_a_power_loss_although_a_standby_has_no_log` is expected to fail, and passes on a build from before that fix.
