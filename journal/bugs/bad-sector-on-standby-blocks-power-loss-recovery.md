# One unreadable sector blocks the recovery from a power loss

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** Three sites had one node each, under `ANY 1 OF remote`. All nodes and monitors were killed while idle. Standby `c1` returned with an unreadable sector in the used part of its last segment.
There was no primary for the 45 s observed, although `a1` and `b1` were intact. Nothing was lost. It also showed with the sector on the primary, with `main=1,dr=1`, and with `main=2,dr=1` under `ANY 1 OF standbys` (5 of 5 runs in all). The default layout recovers.

**Cause.** A read error counted as hiding any amount of log, so `ResetGuard::find_unverified_members` found no intact log that included the node's data, and the reset waited for a new epoch.
The node sent the monitors no report, so the recovery waited for the node.

**Origin.** A regression of this release, from [the fix for a reset that trusted a rolled-back node](reset-trusts-rolled-back-node.md). Before it, writes resumed after 11 s. That fix stays, because it prevents a loss.

**Fix.** The write marker beyond the unreadable block gives [an upper bound](../decisions/unopened-nodes.md), which the node reports. The recovery and the cut proceed once another log reaches it.
The node also supplies its readable frames to members whose log is shorter.

**Cost.** After a read error, the node reads its last segment once more, and its log from the store's position on.

**Tests.** `test_writes_resume_after_a_power_loss_although_a_standby_has_a_bad_sector`, `test_primary_with_a_bad_sector_supplies_the_log_beyond_it`, `EndPositionTest.WriteMarkerBoundsTheEndUnlessItIsUnreadable`.

## What remains

The recovery still waits if the error hides the marker, the start of a spare, more than 8 blocks in 1 MiB, or frames that the others lack. `status` now names the node and the cause.
For a hidden marker, spare or frame the wait is necessary. The readable bytes are the same if `a1` and `c1` confirmed one more write, which lies in the unreadable range, and `a1` was then rolled back.
`test_standby_whose_hidden_log_has_the_only_copy_is_awaited[segment]` runs that case, and finds the write once the error ends.

`test_writes_resume_after_a_power_loss_although_a_standby_has_a_read_error`, in which the whole segment is unreadable, is expected to fail.

## Outcome in 0.4.0

A sector that leaves the end of the log readable causes no wait. A node whose log has no upper bound now joins and reports that. After a reboot of every host, the recovery still waits for it, because the other reports could come from a rolled-back disk;
the two executions above remain indistinguishable. The wait is no longer a hang: `status` names it, and `sitelog attest` ends it without giving up the node's data.
Tests: `test_writes_resume_after_a_power_loss_although_a_standby_cannot_read_its_log`, `test_hidden_log_with_the_only_copy_is_awaited`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
