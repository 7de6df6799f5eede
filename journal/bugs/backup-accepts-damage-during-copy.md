# A backup recorded a damaged segment as correct

**Found by** a model-labelled tester of the backup tools.

**Symptom.** One bit of a segment changed on the backup disk while `backup` ran. That backup, the next one and `restore` succeeded. The restored
cluster could not read the payload, and no standby could copy past it.

**Cause.** Frames were verified only in memory, on arrival. The manifest's checksum was computed later, from whatever was on the disk, and every
later check compared only that checksum.

**Fix.**

- A segment's checksum comes from the read that verifies its frames and compares their epochs with the history. A table or blob file is verified
  after its checksum is taken, and the store is then opened again, both from the disk. A damaged file is copied again, in up to three attempts.
  `OPTIONS` and the id filter's files have only the manifest's checksum; a store needs neither.
- The manifest has `has_verified_content`. Without it, `backup` verifies the content of that backup too, and can correct a segment and its checksum.
- `restore` verifies every frame, epoch, table and blob file, and compares all payloads with the transfers, in the log as well as in blob files.

A checksum of the arriving bytes was rejected: it would publish a backup that is already damaged, and does not cover a resumed copy.

**Cost.** `backup` reads each new table and blob file once more. `restore` reads the store files and the payloads once more. Neither was timed.
The manifest has a new field, under the same version.

**Tests.** `test_damage_in_the_mirror_reaches_no_backup` in `tests/integration/backup/test_backup_guarantees.py`; `BackupContentTest`.
