# A corrupt primary gave up its role while no failover was possible

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** With etcd down, one damaged table file made the primary reset, and no node accepted writes.

**Cause.** `ResetService` restarted or reset a primary without checking that it could be replaced.

**Fix.** Both need a status, at most 2 s old, of an active monitor that reaches etcd and a recovery quorum of intact members. The early restart also needs those members to meet the rule.

**Cost.** The primary serves from its corrupt store for longer. It can take 2 s to learn that etcd has failed, plus the monitor's own timeout.

**Test.** `ResetGuardTest.PrimaryKeepsItsRoleUnlessAMonitorCanReplaceIt`.
