# `--skip-verification` made a damaged file pass for good

**Found by** a model-labelled tester of operation in the field.

**Symptom.** The newest backup was deleted, a segment in `mirror/` was damaged, and one backup ran with `--skip-verification`. Later verified backups
and `restore` succeeded, and the payload was lost.

**Cause.** A file that the newest manifest did not list got the checksum of whatever was on the disk.

**Fix.** As in [the damage during a copy](backup-accepts-damage-during-copy.md). A checksum is inherited only for the same inode, from a verified manifest whose
position is valid in the current history. Any other file is verified, whatever the options.

**Cost.** The first backup after the upgrade reads the whole mirror, also with `--skip-verification`.

**Tests.** `test_damage_in_the_mirror_reaches_no_backup` in `tests/integration/backup/test_backup_guarantees.py`;
`BackupContentTest.ChecksumOfAnUnverifiedManifestIsNotInherited`.
