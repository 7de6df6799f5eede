# Partly open: two unopened remote nodes wait for each other if one has a damaged log

**Found by** a model-labelled tester of the fixes to resets. It was a regression of [the handling of read errors at a start](brief-read-error-at-start-cuts-log.md).

**Symptom.** Both `dr` nodes restarted with equal logs, dr1 with an unreadable sector and dr2 with a damaged `MANIFEST`. `main` was intact, and writes stayed stopped.

**Cause.** dr1 ranked its own end as unlimited, but reported its lower bound to dr2. Each ranked itself higher.

**Fix.** Both rank by the reported position, so they agree. A node whose end is unknown gives up its log only for one that reaches the required position, since nothing beyond that can be confirmed with its copy.

That left the usual state after a crash under load, in which `main` has log that neither has. The node now knows [both bounds of its end](../decisions/unopened-nodes.md):
the other one resets if its log ends before the unreadable sector, and this one if the other's log reaches its write marker. In any other case the node with the sector
[fetches that log before it cuts](../decisions/unopened-nodes.md#why-fetching-first-is-safe), and needs nothing of the other.

**Cost.** Writes resume after 11 s in the reported case.

**Tests.** `test_writes_resume_although_each_unopened_remote_node_has_log_that_the_other_lacks`, `test_unopened_log_resets_for_one_that_can_read_all_of_it`, `ResetGuardTest.NodeWithAReadErrorResetsOnlyForAnUnopenedNodeWithTheRequiredLog`, `ResetGuardTest.NodeWithAReadErrorResetsForAnUnopenedNodeThatReachesItsUpperBound`.

## What remains

Two nodes that each need a whole reset both keep their data if the longer log is damaged within the range of the shorter one, since each holds what the other lacks. Before [the bounds were corrected](damaged-frame-lowers-upper-bound.md), one reset and could lose writes.
Nothing is lost, but writes wait until an operator empties one data directory. A node that fetched log before a reset too would end that wait; it was not tried, because the missing log has no size limit.

`test_one_of_two_corrupt_remote_nodes_resets_although_the_longer_log_is_damaged` is expected to fail.

## Outcome in 0.4.0

Fixed. No node gives up its log for a corrupt store, so neither waits for the other, and both acknowledge during their copies.
Test: `test_both_remote_nodes_replace_their_stores_while_writes_continue[bit]`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
