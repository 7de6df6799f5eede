# `restore` failed on a damaged log source although other backups reached the position

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** One bit of the second of three backups was flipped. A restore to a position before it failed, although the third had that log.

**Cause.** Only damage in the base threw the error that starts the fallback.

**Fix.** `replay_backup_log` throws `DamagedFileError` for a damaged, unreadable or missing segment.

**Cost.** None.

**Tests.** `BackupContentTest.RestoreReplaysTheLogOfAnotherBackupIfTheFirstIsDamaged`.
