# Partly open: two unopened remote nodes wait for each other if one has an unreadable sector

**Found by** a model-labelled tester of the fixes to resets. It was a regression of [the handling of read errors at a start](bug-brief-read-error-at-start-cuts-log.md).

**Symptom.** Both `dr` nodes restarted with equal logs, dr1 with an unreadable sector and dr2 with a damaged `MANIFEST`. `main` was intact, and writes stayed stopped.

**Cause.** dr1 ranked its own end as unlimited, but reported its lower bound to dr2. Each ranked itself higher.

**Fix.** Both rank by the reported position, so they agree. A node whose end is unknown gives up its log only for one that reaches the required position, since nothing beyond that can be confirmed with its copy.

**Cost.** None in format or protocol. Writes resume after 11 s in the reported case.

## What remains

Both nodes still wait if the other one's log ends below the required position and beyond the position of the store next to the unreadable sector. That is the usual state after a crash under load, because `main` then has log that neither has.
The same holds for an unreadable sector on each node. Either may hold confirmed log that the other lacks, so nothing is lost, but writes wait for [an operator](../docs/storage.md#an-unreadable-sector).
A fix needs the true end of the log, from the write marker beyond the unreadable block. It was not tried.

**Tests.** `ResetGuardTest.NodeWithAReadErrorResetsOnlyForAnUnopenedNodeWithTheRequiredLog`. `test_shorter_unopened_log_resets_for_a_longer_unreadable_one` is expected to fail.
