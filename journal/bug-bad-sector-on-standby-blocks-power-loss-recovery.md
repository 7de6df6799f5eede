# One unreadable sector blocks the recovery from a power loss

**Open.** No fix was tried: it was found just before the release.

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** Three sites had one node each, under `ANY 1 OF remote`. All nodes and monitors were killed while idle. Standby `c1` returned with an unreadable sector in the used part of its last segment.
There was no primary for the 45 s observed, although `a1` and `b1` were intact. Nothing was lost. It also showed with the sector on the primary, with `main=1,dr=1`, and with `main=2,dr=1` under `ANY 1 OF standbys` (5 of 5 runs in all). The default layout recovers.

**Cause.** A read error can hide any amount of log, so `ResetGuard::find_unverified_members` finds no intact log that includes the node's data, and the reset waits for a new epoch.
The node sends the monitors no report, so the recovery waits for the node.

**Origin.** A regression of this release, from [the fix for a reset that trusted a rolled-back node](bug-reset-trusts-rolled-back-node.md). Before it, writes resumed after 11 s. That fix stays, because it prevents a loss.

**Likely fix, untested.** Scan past the unreadable block to bound the end of the log, and report that bound.

**Test.** `test_writes_resume_after_a_power_loss_although_a_standby_has_a_read_error` is expected to fail, and passes on a build from before that fix.
Its fault makes the whole last segment unreadable, so a test of the likely fix needs a fault of one sector.
