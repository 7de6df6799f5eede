# `restore` defaulted to a voided backup

**Found by** a model-labelled tester of the backup tools.

**Symptom.** A backup was taken right after a forced promotion. `restore` without `--position` chose the one before it, and revived the lost transfers.

**Cause.** Backups were ordered by position. An epoch without a frame leaves the position in the old epoch, at a lower LSN.

**Fix.** `find_newest_backup` takes the highest position that is valid in the latest record. That is the record of the last backup with `has_confirmed_epoch`,
or of a later one that continues its history ([diverged ones are refused](restore-defaults-to-discarded-history.md)). `backup` uses the same choice for its previous backup.

| Rejected order | Why |
|---|---|
| By time, or by the record's epoch | A later `--allow-stale` backup of a lagging node would hide confirmed writes |
| The record with the highest epoch | A `store rebuild` of 0.2.0 can have a lower epoch than the history that it discards |

**Cost.** A new field in the manifest.

**Tests.** `NewestBackupTest`.
