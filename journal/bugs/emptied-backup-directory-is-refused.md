# A backup directory was refused once its backups and `mirror/` were deleted

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** Each run failed with "neither empty nor a backup directory".

**Cause.** The command's own `lock` and `incomplete/` counted as foreign files.

**Fix.** They no longer do.

**Test.** `test_restore_from_a_backup_keeps_payloads_that_a_lost_archive_held`.

**Cost.** None.
