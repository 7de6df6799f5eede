# A forced promotion gave up the log of a running node whose store does not open

**Found by** a model-labelled tester of the fixes to the operator's tools.

**Symptom.** `main` was destroyed and dr1 was stale. dr2 ran with its whole log and a damaged `MANIFEST`. `promote --to dr1 --accept-data-loss` succeeded, and 20 confirmed transfers were absent.

**Cause.** Such a node sends no `NodeStatus`, and `check_forced_promotion` ignored the end of its data in its `StoreReport`. The check also skipped every unreachable node if the reports were a recovery quorum.
dr2 had been the primary of an epoch without voters, for which any report is a quorum, even one that lacks the log before that epoch.

**Fix.** The check compares that end with the log that is kept; the command forwards it from the other monitors. A quorum excuses unreachable nodes only if it holds the log that is known to be committed.

**Failed attempt.** The comparison alone left the reproduction failing, because of that quorum.

**Cost.** The operator must stop such a node to give up its log. `NodeView` has two more fields.

**Test.** `ForcedPromotionTest`; `test_forced_promotion_keeps_the_log_of_a_node_whose_store_does_not_open`.
