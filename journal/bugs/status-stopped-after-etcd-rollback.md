# Reports said that writes were stopped after etcd went backwards

**Found by** a model-labelled tester of the runbooks.

**Symptom.** etcd was restored to epoch 1 while main3 was the primary of epoch 3, and the monitors restarted. `status` exited with 1 and
blamed main1, `/primary` answered 503, and `cluster_epoch` was 1, while main3 confirmed transfers.

**Cause.** A monitor that reads etcd before it hears a node adopts the old record. Its view then took the serving primary from the nodes, but
judged writes by the old record's primary. A monitor that misses a failover because it cannot reach etcd did the same.

**Fix.** If the serving primary's epoch is above the record's, `explain_cluster` takes the state of writes from that primary alone, and reports
no failover. Reports show the primary's epoch, and `status` and `doctor` take the record from the nodes. Dropping the monitor's record
was rejected: every inactive monitor is behind for a moment after a failover.

**Cost.** None. The monitor's own page still shows the rule and the members of its old record.

**Test.** `test_reports_follow_the_primary_after_etcd_went_backwards` in `tests/integration/failover/test_etcd_loss.py`.
