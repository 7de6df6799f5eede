# After a restore without the archive, one site's payloads counted as protected

**Who found it.** A model-labelled tester of this round's fixes.

**How it showed.** The operator restored a complete backup, removed the `[[archive]]` tables and ran `archive stop`. `dr1` was still copying the payloads, but `status` said `loses no confirmed write` and `verify` passed.

**Cause.** With a retired archive, `PayloadCopies` knew no trimmed log, so every node counted as a holder of all of it. `verify` looked only for archived log that was on no node at all.

**Fix.** A node never counts for archived log before its log's start. While its backfill lacks such log and another node has it, `status` shows `AT RISK` unless two sites hold it, and the last holder cannot leave.
`verify` fails for that node unless a working location holds the log, and warns of a retired archive's log that no node has. The alarms [end with the backfill](../decisions/reports-need-evidence.md).

**Test.** `ArchiveReportTest.LogOfARetiredArchiveIsProtectedDuringABackfill` and `test_reports_wait_for_the_copy_of_payloads_restored_without_their_archive`.

**Cost.** After such a restore, `verify` passes only once every node has finished its copy.

**What remains.** The node's row in `status` has no remark for this copy. `member remove` does not protect a holder that is silent.
