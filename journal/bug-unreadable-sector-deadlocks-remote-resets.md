# Partly open: two unopened remote nodes wait for each other if one has an unreadable sector

**Found by** a model-labelled tester of the fixes to resets. It was a regression of [the handling of read errors at a start](bug-brief-read-error-at-start-cuts-log.md).

**Symptom.** Both `dr` nodes restarted with equal logs, dr1 with an unreadable sector and dr2 with a damaged `MANIFEST`. `main` was intact, and writes stayed stopped.

**Cause.** dr1 ranked its own end as unlimited, but reported its lower bound to dr2. Each ranked itself higher.

**Fix.** Both rank by the reported position, so they agree. A node whose end is unknown gives up its log only for one that reaches the required position, since nothing beyond that can be confirmed with its copy.

That left the usual state after a crash under load, in which `main` has log that neither has. The node now knows [both bounds of its end](unopened-nodes.md):
the other one resets if its log ends before the unreadable sector, and this one if the other's log reaches its write marker.

**Cost.** Writes resume after 11 s in the reported case.

**Tests.** `test_unopened_log_resets_for_one_that_can_read_all_of_it`, `ResetGuardTest.NodeWithAReadErrorResetsOnlyForAnUnopenedNodeWithTheRequiredLog`, `ResetGuardTest.NodeWithAReadErrorResetsForAnUnopenedNodeThatReachesItsUpperBound`.

## What remains

Both nodes still wait if the other one's log ends below the required position and between those bounds, and usually if each has an unreadable sector. One then has the only readable remote copy of the sector's frames,
and the other may have the only remote copy of later ones, so either reset can leave confirmed log in `main` alone. Nothing is lost, but writes wait for [an operator](../docs/storage.md#an-unreadable-sector).
Ending that wait needs a node that fetches log before it gives up its own, which was not tried.

`test_shorter_unopened_log_resets_for_a_longer_unreadable_one`, in which the longer log is wholly unreadable, is expected to fail.
