# A backup kept the log of a discarded history with the same epoch numbers

- **Found by** a model-labelled tester of the operator's tools.
- **Showed** after etcd was restored from a snapshot, and `dr` started epochs 2 and 3 again. `backup` into the old directory failed and blamed the members' log. If a new frame ended where the old backup ended, it succeeded, and `restore` failed.
- **Cause.** The mirror is kept while the history id is the same, and that id has no claim: only a forced promotion or a `store rebuild` changes it.
- **Fix.** The mirror stores the cluster record of its copy. It is emptied unless the current record has that record's last epoch from the same claim, and the newest backup's position. A mirror without the file is judged by the newest backup.
- **Rejected.** Judging by the newest backup alone: an interrupted first backup of the new history could never resume.
- **Elsewhere.** A node's [log repair](repair-mixes-repeated-epoch.md) had the same fault.
- **The reproduction** restarts `dr` while no monitor runs, after which a recovery now [waits](rollback-during-monitor-outage-loses-writes.md). It passes with `dr` paused instead, as in the test.
- **Cost.** One more file in `mirror/`. A backup with `--allow-stale` from an older record is a full one.
- **Test.** `test_backup_replaces_the_log_of_a_history_with_the_same_epochs`.
