# `restore` chose the history that the log conflict runbook had discarded

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** A backup ran during a log conflict, and the operator then kept the other history. The next backup succeeded, but `restore` took
the discarded one: 15 of 15 kept transfers were absent. Once the kept log was the longer one, every backup failed with "invalid magic".

**Cause.** Both histories had an epoch 1002 and the same history id. So the discarded backup's position looked valid and newer, and the mirror
kept its log.

**Fix.** Each rebuild starts [an epoch of its own](log-conflict-runbook-reuses-epoch.md) and
[another history id](backup-mixes-two-histories.md). `restore` takes the newest backup that is on the latest record's history, and compares
claim ids for the epochs that 0.2.0 reused. The discarded backup stays restorable by its position.

**Cost.** That of those two fixes.

**Test.** `test_second_rebuild_from_one_record_starts_another_history` in `tests/integration/failover/test_etcd_loss.py`.

**Epochs that 0.2.0 reused.** A backup is on a record's history only if the claim ids of its epoch agree too
(`NewestBackupTest.TwoHistoriesWithOneEpochNumberAreNotMixed`). An archived epoch has no claim id, so its start, primary and time are compared. `restore` also refuses a log whose
payloads do not match the store (`BackupContentTest.RestoreRefusesValidFramesWithOtherPayloads`).
