# `audit` reported a lost transfer as committed

**Found by** a model-labelled tester of the administrative commands.

**Symptom.** After a forced promotion, a node of the abandoned site still answered the operator's host. `audit` said "committed" and exited
with 0 for a transfer that was absent, and for one that `TRANSFER.RESOLVE` had voided.

**Cause.** `audit` took the most complete answer of any member, without checking its position against the history.

**Fix.** `choose_audit` ignores an answer at a void position, and any answer of a node with a log conflict. The history is the nodes' if the
reachable monitors have missed an epoch. The evidence `current_state` lists only reachable, registered nodes that are in the transfer's epoch;
it listed any node by its last known LSN.

**Cost.** One more round of calls, which takes 1 s if a node is silent.

**Tests.** `AuditTest` in `tests/unit/admin/audit_test.cpp`; the last step of `test_second_rebuild_from_one_record_starts_another_history`.
