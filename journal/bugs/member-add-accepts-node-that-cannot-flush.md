# During a restart of one standby, `member add` accepted a node that could not acknowledge

**Found by** a model-labelled tester of the fixes to reports and online changes.

**Symptom.** Under `ALL OF standbys AND ANY 1 OF remote`, `member add dr3` succeeded while dr1 was down for 2 s. dr3 was below `min_free_bytes`, or its own file named another site. dr1 returned, and no write was confirmed in 35 s.

**Cause.** A new member [counts as ready](member-add-accepted-during-restart.md) once failed nodes block the rule. The command fetched its status, but compared only the addresses.

**Fix.** A new member that reports a disk fault or another site is unverified: the change is refused if writes could depend on it, and otherwise has a warning.

**Cost.** None.

**Test.** `test_unusable_node_is_not_added_while_a_standby_restarts` in `tests/integration/admin/test_operation_targets.py`.
