# No backup or restore worked once some payloads were lost everywhere

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, together with `archive-never-starts-after-payload-loss`.

**How it showed.** A backup failed on every member that lacked old payloads, so balances and new writes had no backup. A
restore failed if its checkpoint needed a missing log object for a payload.

**Cause.** Both demanded a segment for every payload of the store.

**Fix.** `backup --allow-damaged-log` and a restore from the archive list that log in `log/missing-payloads`, as a
rebuild does, and report it as `lost_log`. The restore also names the transfers.

**Test.** `test_restore_succeeds_without_log_that_its_checkpoint_needs_for_payloads`.

**Cost.** Release 0.4.0 refuses to restore such a backup, and cannot be its source.
