# `backup` failed if its source died after the last file

**Found by** a model-labelled tester of the backup tools.

**Symptom.** The source was killed during the final check of the copy. The command failed with "Connection refused".

**Cause.** Only the source was asked for the manifest's cluster record.

**Fix.** The command takes the newest record among all members and the one with which it started. The position must still be valid in it.

**Cost.** A silent member delays the publication by one or two seconds.

**Tests.** `test_backup_outlives_a_source_that_dies_after_the_last_file` in `tests/integration/backup/test_backup_guarantees.py`. Its kill races with the
command, so it can miss the bug, but never fails without it.
