# A backup after `store rebuild` mixed two histories

**Found by** a model-labelled tester of the backup tools.

**Symptom.** `dr` took over, was backed up and was destroyed. `main` continued from an older record after `store rebuild --destroyed`.
Every later backup to that directory failed with "invalid magic". If a new frame happened to end at the old backup's LSN, the backup
succeeded with the lost history's log, and 99 of 200 payloads were unreadable after a restore.

**Cause.** A mirror, and a node's `rebuild/` directory, is kept while the history id is equal. That id changed only at a forced promotion,
but a rebuild of the record can void committed log too.

**Fix.** `find_last_branch_epoch` gives the id, and counts the first epoch after any rebuild. A node that is copying a checkpoint restarts
at such an epoch, as it does at a forced one. The epoch is recognized by its distance of at least 1,000 from its predecessor, so the rebuilds
of 0.2.0 count too, and a mirror that it mixed is dropped. 1,000 abandoned claims in a row would look the same, and cost one full copy.

| Rejected | Why |
|---|---|
| Only a rebuild with `--destroyed` | Members that answer with empty disks lose the same history |
| Mark the epoch as forced | A returning node with more committed log would move it aside. It must keep it and show `LOG CONFLICT` |

**Cost.** The first backup after a rebuild is a full one, and a node's partial copy starts again.

**Tests.** `test_second_rebuild_from_one_record_starts_another_history` in `tests/integration/failover/test_etcd_loss.py`;
`RebuiltHistoryTest.FirstEpochAfterARebuildIsABranch`.
