# A restore took the retention from the newest backup

**Found by** a model-labelled tester of the backup tools.

**Symptom.** The retention was shortened by mistake, in the file too, and a backup followed. A restore to a position before the mistake erased the 200 payloads again.

**Cause.** The floor for the retention was chosen before the position, from the newest backup alone.

**Fix.** The floor is the longest retention of the position's epoch, of the backup that supplies the log, and of the newest backup. The sites of all three
are known sites. `restore` warns if it overrides the file, and `--json` has `payload_retention`.

**Cost.** None.

**Tests.** `test_restore_keeps_the_retention_of_its_position` in `tests/integration/backup/test_backup_guarantees.py`;
`RestoredConfigurationTest.RetentionIsAtLeastThatOfTheRestoredEpoch`.
