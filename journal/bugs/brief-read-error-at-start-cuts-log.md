# A read error at a start cut an intact log

**Found by** a model-labelled tester of request histories. It was a regression of [the tolerance of bad sectors](bad_sector_prevents_start.md).

**Symptom.** The last holder started while its segments were unreadable for 1 s. It cut its log to LSN 0 and stayed suspect, so none of 200 confirmed transfers was served.

**Cause.** Recovery took three failed reads for permanent damage, and asked no other member.

**Fix.** Before recovery treats an unreadable block as damage, the node waits as one that cannot open its data does, and repeats the read twice a second. A successful read continues the start.
After 10 s, the approval of `ResetGuard` permits the cut. A block below the applied LSN is still skipped at once, since that changes nothing.

Elsewhere:
- A waiting node understated the end of its log after a read error, so it could yield to a staler copy, or let a recovery proceed without it. It now reports [two bounds](../decisions/unopened-nodes.md).
- An unreadable `owner` file made the node suspect at once. It is now retried for 10 s. A longer error still does that, but changes no log.
- `ReadErrorTracker`, and so an unreadable `IDENTITY`, only marks the store as corrupt, and the reset needs the same approval.

**Rejected.** A delay alone only raises the length of the error that loses data.

**Cost.** A bad sector in unapplied log delays the start by 10 s and one member's verification. If no member holds that log, or [none in a second site](unreadable-spare-stops-writes.md), the node waits for an operator.

**Tests.** `test_log_read_errors.py`, `DamageToleranceTest.OpenCutsNothingWithoutTheApprovalAndSkipsWithoutAsking`, `EndPositionTest.FailsAtAnUnreadableBlockInsteadOfReturningALowerEnd`.
