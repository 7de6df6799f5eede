# A restore from a backup deleted payloads that the backup had

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** With the nodes and both locations lost, a restore to a position before the backup's own succeeded
without a warning. About 500 of 641 payloads were then readable on no node.

**Cause.** The replay trimmed each segment that a replayed trim record called archived. A trim record only says that log
was archived once.

**Fix.** The replay asks `list_undeletable_log`. Its evidence is the objects that it lists now, and a restore from a
backup has none, so it keeps every payload.

**Test.** `test_restore_from_a_backup_keeps_payloads_that_a_lost_archive_held`.

**Cost.** A restore from a backup needs disk space for all of that backup's log.
