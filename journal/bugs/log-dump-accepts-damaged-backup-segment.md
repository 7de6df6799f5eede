# `log dump` took damage in a backup for a torn tail

**Found by** a model-labelled tester of the backup tools.

**Symptom.** A block of a backup's last segment was zeroed. `log dump` printed `torn_tail` and exited with 0.

**Cause.** The last segment always got the rules for a node's unfinished write.

**Fix.** A segment ends where its name says; a node removes that end from the name before it appends. For a backup of 0.1.0, whose names have no end, the
manifest gives it.

**Cost.** None.

**Tests.** `test_damaged_last_segment_is_reported_and_repaired` in `tests/integration/backup/test_backup_guarantees.py`.
