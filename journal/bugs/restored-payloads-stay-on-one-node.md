# After a restore without the archive, only one node had the payloads

- **Found by** a model-labelled tester.
- **Showed.** The cluster and its archive were lost, and a backup was restored. The rebuilt nodes lacked the payloads, so the loss of the restored node lost them.
- **Cause.** A rebuild left out all log that a trim record called archived.
- **Fix.** A rebuild copies, and keeps, all such log that a member still has. Each node then trims it [on its own evidence](../decisions/deletion-needs-evidence.md). The backfill gives up log that it does not require once no member has it, now also if no member is complete.
- **Test.** `ArchivedLogIsCopiedWhileAMemberHasIt`, `ArchivedLogThatOnlyIncompleteMembersLackIsForgotten` and `RebuildKeepsLogThatOnlyATrimRecordCallsArchived`.
- **Cost.** A rebuild copies up to `local_log_bytes` more.
