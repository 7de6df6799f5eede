# `log dump` accepted a backup that lacked a segment

**Found by** a model-labelled tester of the fixes to backups.

**Symptom.** After the last segment of a backup was deleted, every segment was "clean" and the exit status was 0.

**Cause.** The command verified only the files that it found.

**Fix.** It reports each segment that the manifest lists and the directory lacks as damaged.

**Cost.** None.

**Tests.** `test_log_dump_reports_each_missing_segment_of_a_backup` in `tests/integration/backup/test_backup_guarantees.py`.
