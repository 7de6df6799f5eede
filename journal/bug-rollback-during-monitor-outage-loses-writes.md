# A disk rollback during a monitor outage loses confirmed writes

**Found by** a model-labelled tester of the fixes to voters. 0.2.0 has it too.

**Symptom.** `dr2` was down, and the monitors stopped. `dr1` acknowledged 100 transfers in 10 s. `main` and `dr1` crashed, and `dr1`'s files were rolled back in place by
those 10 s. When `dr1` and two monitors started, `dr1` was promoted without the transfers.

**Cause.** `LocalState::apply_registration` compares a restarted node's start count and log with its observation. Only monitors make observations (`Registrar::observe_node`), and
commits go on without them. So the rollback that goes unnoticed is as long as the outage. `docs/guarantees.md` claimed at most a second, and is corrected.

**Status: open.** No fix has been tried.

**What the survivors know.** In this case, nothing. Compare a run in which `dr1` loses power at the time of the snapshot, so that the transfers are never confirmed. `dr1`'s disk, `dr2`'s
disk and etcd are the same in both runs. The commit LSN and the acknowledgements were known only to `main` and to the lost state of `dr1`. A reachable node that holds the
transfers, or only knows their commit LSN, needs no new check: a recovery starts from the longest log, and refuses one that ends before the highest commit LSN that a node reports.

**What a fix would need.** One of these:

- *A wait in both runs.* A node that restarts after an interval that no monitor observed counts only if the recovery would also have a quorum without it. The
  monitors must record those intervals. The failover above would wait for `main` or a forced promotion, and so would the one after a power loss of both sites from which only `dr` returns.
  It protects against one rolled-back disk, and changes the recovery quorum, its prediction and the simulator's oracles.
- *A second record of the progress.* Nodes write their observations to etcd themselves while no monitor is active. That restores the bound of a second, but not while etcd is down too,
  and nodes would need access to etcd.

**Test.** `test_rollback_during_a_monitor_outage_loses_no_write` is expected to fail.
