# `backup` could not repair a segment with other boundaries

**Found by** a model-labelled tester of the backup tools.

**Symptom.** The last segment of the previous backup was damaged. The next backup had the same bytes, but reported "DAMAGED; delete its backup".

**Cause.** A repair needed a file of the same size and checksum, and the new copy of that range was part of a longer segment.

**Fix.** `BackupRepairer` cuts the range out of the new backup's log, and verifies it against the old manifest's checksum and history. `restore` also
tries the other backups that reach a position if a file of its first base is damaged.

**Cost.** The repaired segment is no hard link to the new backup's, so it takes its own space once.

**Tests.** `test_damaged_last_segment_is_reported_and_repaired` in `tests/integration/backup/test_backup_guarantees.py`;
`BackupContentTest.SegmentIsRepairedFromALogWithOtherBoundaries` and `RestoreReachesThePositionOfADamagedBackupFromAnother`.
