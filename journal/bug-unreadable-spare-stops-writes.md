# Partly open: an unreadable block stops writes while the other remote node is down

**Found by** a model-labelled tester of the fixes to resets. It was a regression of [the handling of read errors at a start](bug-brief-read-error-at-start-cuts-log.md).

**Symptom.** dr2 was down, and dr1 restarted with an unreadable spare, or an unreadable sector in the unused or unapplied part of its last segment. `main` was intact, but writes waited for dr2 or an operator. Nothing was lost.

**Cause.** Each unreadable block that recovery met needed the approval of a whole reset, which includes an intact copy outside `main`.

**Fix.** The node is itself that copy if [the log that the cut keeps](unopened-nodes.md) reaches its write marker, or the end of all confirmed log. The other conditions still apply.

**Cost.** A reset that follows a cut needs an approval of its own, and so a second verification.

**Tests.** `test_only_remote_node_rejoins_if_the_cut_keeps_its_confirmed_log`, `ResetGuardTest.CutNeedsNoOtherRemoteCopyOnlyIfItKeepsAllTheConfirmedLogOfTheNode`.

## What remains

Writes still wait for dr2 or [an operator](../docs/storage.md#an-unreadable-sector) if the cut may give up the only remote copy of confirmed log:

- The sector is in unapplied log.
- A spare is unreadable, and `main` has more log than dr1 can read, as is usual after a crash under load. A power loss can undo the rename of a spare, so it may hold that log.

If the error ends and `main` is lost, such a cut loses writes. The wait is necessary only while the node must cut before it fetches: it could fetch that log first, which was not tried.
`test_node_with_an_unreadable_spare_rejoins_although_the_primary_has_more_log` is expected to fail.
