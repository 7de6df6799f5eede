# A forced promotion gives up the log of a running node whose log is unmounted or unreadable

**Open.** No fix was tried: it was found just before the release.

**Found by** a model-labelled tester of the fixes to recovery and resets.

**Symptom.** `main` was destroyed and dr1 was stale. dr2 ran with `log/` unmounted (3 of 3 runs), or with a read error in its last segment (2 of 2).
`promote --to dr1 --accept-data-loss` succeeded, and all 200 confirmed transfers were absent after the fault had ended. The command and its dry run list dr2 among the nodes that may hold more, but do not refuse.

**Cause.** `ResetWaiter` sends the monitors no report if its log has no frame, or if a read error hides the end. `find_unopened_end` then returns 0, so an unknown end counts as no log.

**Origin.** [The fix for a store that does not open](bug-promote-discards-unopened-holder.md) is incomplete: it needs that report. [Another fix of this release](bug-reset-trusts-rolled-back-node.md) removed the report for a log without frames.
The test also fails on a build from before both, so neither introduced the loss.

**Likely fix, untested.** Report "unopened, end unknown", and refuse the promotion while such a node runs.

**Until then.** Read the dry run, and repair every running node that may hold more before the promotion.

**Test.** `test_forced_promotion_is_refused_while_a_node_runs_without_its_log_volume` is expected to fail. It does not cover the read error.
