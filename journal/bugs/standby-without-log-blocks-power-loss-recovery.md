# A standby with an empty `log/` blocks the recovery from a power loss

**Open.** The wait is necessary while one disk may have been rolled back.

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** Three sites had one node each, under `ANY 1 OF remote`. All nodes and monitors were killed. Standby `c1` returned with its store and an empty `log/`.
There was no primary for the 45 s observed (3 of 3 runs), although `a1` and `b1` were intact. Nothing was lost. `status` called `c1` unreachable, and suggested starting it or forcing a promotion. The default layout and `main=2,dr=2` recover.

**Cause.** A log without frames may be on an unmounted volume and end anywhere, so `ResetGuard::find_unverified_members` makes the reset wait for a new epoch.
The recovery waits for the node, for the same reason.

**Origin.** A regression of this release, and the stated cost of [the fix for a reset that trusted a rolled-back node](reset-trusts-rolled-back-node.md). Before it, writes resumed within 1 s. That fix stays, because it prevents a loss.

**Why it is necessary.** The processes see the same files in two executions:

1. The cluster was idle, and the log disk of `c1` was replaced.
2. `a1` and `c1` confirmed writes that `b1` lacked. After the power loss `a1` was rolled back, and the log volume of `c1` was not mounted.

Proceeding loses those writes in the second, although mounting the volume brings them back. `test_standby_whose_hidden_log_has_the_only_copy_is_awaited[volume]` runs it.
The store of `c1` gives only [a lower bound](../decisions/unopened-nodes.md), since it is flushed long after the log.

**What changed.** The node now reports that its end is unknown, so the reason in `status` says `c1 runs, but cannot open its data`.

**What to do.** Mount the volume. If the log is destroyed, empty the node's data directory, which ends the wait.

**Test.** `test_writes_resume_after_a_power_loss_although_a_standby_has_no_log` is expected to fail, and passes on a build from before that fix.

## Outcome in 0.4.0

A node whose log has no upper bound now joins and reports that. After a reboot of every host, the recovery still waits for it, because the other reports could come from a rolled-back disk;
the two executions above remain indistinguishable. The wait is no longer a hang: `status` names it, and `sitelog attest` ends it without giving up the node's data.
Tests: `test_writes_resume_after_a_power_loss_although_a_standby_cannot_read_its_log[volume]`, `test_hidden_log_with_the_only_copy_is_awaited`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
