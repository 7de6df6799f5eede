# `status` advised a `store rebuild` that refuses

**Found by** a model-labelled tester of the operator's tools, as a lead.

**Symptom.** After etcd was restored from a backup, two histories reached epoch 3. When the nodes of the first one returned, the monitors stopped. `status` advised `store rebuild`,
which refused ("from different histories"). It showed no `LOG CONFLICT` for some of those nodes, and took the voters and the site loss from their record.

**Cause.** A node finds a conflict when it is sent a record. A stopped monitor sends none, and the primary corrects only lower epochs. `check_view` compared only the record with the highest version with etcd's.

**Fix.** If the nodes' records are from different histories, `status` marks those outside etcd's history, reports etcd's record, and names the runbook. If etcd's record does not decide, the newest one is the reference, as in `store rebuild`.
The runbook gained the restart of the monitors, which remember the higher version. Both of its choices were run to the end on processes, with all 1,000 transfers of the kept history.

**Cost.** None. Such a node's own `node_log_conflict` can stay 0; `SitelogNoActiveMonitor` fires.

**Test.** `ReportTest.NodesOfTwoHistoriesGetALogConflictInsteadOfARebuild`.
