# A node without a free inode forgot log damage at a restart

**Who found it.** A model-labelled tester of the storage, from a lead of [the earlier fix](restart-forgets-log-damage.md).

**How it showed.** dr2 found a damaged frame while it was cut off and had no free inode. After a restart it repaired nothing, and `member remove dr1` succeeded.
After the loss of `main`, the payload of a confirmed transfer was unreadable.

**Cause.** The damage marker is a new file, and the report was otherwise only in memory.

**Fix.** A node creates the empty file `spare-damage-marker` at its start, and after each successful save. If it cannot create a marker, it links the spare to that name, which needs no inode on ext4 and XFS.
If that fails too, as on tmpfs, it [renames the spare](second-damage-report-is-forgotten-without-inodes.md). The markers that precede a failure are now synced too.

**Cost.** One empty file in the data directory. A node that has never had a free inode for the spare, or whose directory accepts no change, records nothing. The next scrub finds the damage again.

**Test.** `LogRepairTest.ReportsSurviveARestartIfNoFileCanBeCreated`.
