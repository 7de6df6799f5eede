# `restore` defaulted to a discarded history among backups of 0.2.0

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** The discarded history had reached epoch 1003, and the kept one, which was backed up later, epoch 1002. `restore` exited with 0,
and 100 of 100 confirmed transfers were absent.

**Cause.** No manifest of 0.2.0 has `has_confirmed_epoch`, so the highest epoch decided.

**Fix.** `list_history_heads` rules a history out only if a later backup has a confirmed epoch, or if another record continues it. If more than one
remains, `restore` refuses and lists each one's position and backups. Taking the later backup was rejected: it can be an `--allow-stale` backup of the
nodes that were about to be discarded, and a manifest of 0.2.0 does not say so.

**Cost.** In that case the operator must pass `--position`, or move the discarded backups away.

**Tests.** `HistorySelectionTest.DivergedHistoriesWithoutAConfirmedEpochAreRefused`;
`BackupContentTest.RestoreTakesOnlyTheKeptOneOfTwoHistoriesWithOneEpoch`.
