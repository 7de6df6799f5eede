# Without a free inode, a second damaged segment was forgotten at a restart

**Who found it.** A model-labelled tester of [the fix for one segment](damage-report-is-forgotten-without-inodes.md).

**How it showed.** On tmpfs without a free inode, dr2 reported damage in two segments, restarted, and repaired one. `member remove dr1` succeeded, and after the loss of `main` a confirmed payload was unreadable.

**Cause.** A hard link needs an inode there, and the rename of the only spare recorded one segment.

**Fix.** The spare is renamed to `log.needs-repair`, which stands for every segment. The next save that succeeds makes it the spare again.

**Cost.** After such a restart, the node counts as damaged until it has verified its whole log.

**Test.** `LogRepairTest.ReportsSurviveARestartIfNoFileCanBeCreatedOrLinked`.
