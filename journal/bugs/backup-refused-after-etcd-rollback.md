# `backup` and `history` ignored the primary after etcd went backwards

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** etcd was rolled back to epoch 1 while main3 served epoch 3. `backup` found no current primary, and `history` listed only epoch 1.

**Cause.** Both used the monitor's old record.

**Fix.** If the monitor sees a node in a later epoch, `fetch_current_state` takes the nodes' record, provided that it continues the monitor's, as
`audit` does. The primary must still confirm its epoch for a backup.

**Cost.** One more request to each node in that case.

**Tests.** `test_reports_follow_the_primary_after_etcd_went_backwards` in `tests/integration/failover/test_etcd_loss.py`.
