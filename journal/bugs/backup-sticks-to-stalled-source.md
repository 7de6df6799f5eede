# `backup` waited for a stalled source and blamed the others

**Found by** a model-labelled tester of the backup tools.

**Symptom.** The replay of the previous source was paused. `backup` asked only that node, dropped one healthy member every 30 s, and failed.

**Cause.** The copier preferred the holder of the mirror's store to the order that it was given, while errors named the first of that order.

**Fix.** A backup's first checkpoint comes from its first source. That order prefers the mirror's source only while it keeps up and is a standby. The timeouts
moved from the command to [the copier](rebuild_stuck_on_bad_sector.md), which names the node that it asked, or the backup's own disk.

**Cost.** If the previous source lags or has become the primary, the store is copied again.

**Tests.** `test_backup_leaves_a_previous_source_whose_replay_is_paused` in `tests/integration/backup/test_backup_guarantees.py`; `FailedSourceTest.Backup*`.
