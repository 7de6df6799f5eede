# A forced promotion gives up the log of a running node whose log is unmounted or unreadable

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** `main` was destroyed and dr1 was stale. dr2 ran with `log/` unmounted (3 of 3 runs), or with a read error in its last segment (2 of 2).
`promote --to dr1 --accept-data-loss` succeeded, and all 200 confirmed transfers were absent after the fault had ended. The command and its dry run listed dr2 among the nodes that may hold more, but did not refuse.

**Cause.** `ResetWaiter` sent the monitors no report if its log had no frame, or if a read error hid the end. `find_unopened_end` then returned 0, so an unknown end counted as no log.

**Origin.** [The fix for a store that does not open](promote-discards-unopened-holder.md) was incomplete: it needed that report. [Another fix of this release](reset-trusts-rolled-back-node.md) removed the report for a log without frames.
The test also fails on a build from before both, so neither introduced the loss.

**Fix.** The node always reports [an upper bound of its end](../decisions/unopened-nodes.md), or that it has none. `promote` refuses unless the new log reaches that bound.

**Cost.** Two fields in `StoreReport`. A node whose log is really destroyed must be stopped before a forced promotion; the refusal says so.

**Tests.** `test_forced_promotion_is_refused_while_a_node_runs_without_its_log`, `ForcedPromotionTest.KeepsAnUnopenedLogWhoseEndIsUnknown`.
