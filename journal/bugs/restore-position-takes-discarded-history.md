# `restore --position` replayed a history that 0.2.0 had discarded

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** Two runs of `store rebuild` under 0.2.0 both started epoch 1002. A restore to a kept transfer's position exited with 0,
with 21 of 21 confirmed transfers absent and 21 discarded ones present.

**Cause.** `plan_restore` took the first backup in whose record the position was valid. It compared claim ids only between the base and the log source.

**Fix.** `select_history` first drops the backups that have another claim for the position's epoch than the current history, so the fallback
after a damaged file cannot reach them either. If several histories can be current and have the position, `restore` refuses and lists their backups.
The restorable ranges of two histories are no longer merged.

**Cost.** To restore a discarded position that is valid in the kept history too, the operator must move the kept backups away.

**Tests.** `HistorySelectionTest`; `BackupContentTest.RestoreTakesOnlyTheKeptOneOfTwoHistoriesWithOneEpoch`.
