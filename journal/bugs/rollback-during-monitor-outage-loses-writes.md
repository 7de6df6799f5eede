# A disk rollback during a monitor outage loses confirmed writes

**Fixed for one disk, and monitors that are stopped, paused or cut off. It remains for two disks, and behind a firewall that resets connections.**

**Found by** a model-labelled tester of the fixes to voters. 0.2.0 has it too.

**Symptom.** `dr2` was down, and the monitors stopped. `dr1` acknowledged 100 transfers in 10 s. `main` and `dr1` crashed, and `dr1`'s files were rolled back in place by
those 10 s. When `dr1` and two monitors started, `dr1` was promoted without the transfers.

**Cause.** Only monitors observe how far a node's log has come, and commits go on without them. A restarted node that matched the last observation was evidence, however old that was.

## Why the recovery must wait

Compare a run in which every process loses power at the time of the snapshot, and `dr1` and two monitors return. Their disks and etcd are the same in both runs. So a recovery
waits in both, or loses the transfers. No marker on `dr1` helps, because the snapshot can precede it. Nodes that write their own observations to etcd (considered, not built)
would fail in the same way when etcd stops with the monitors, and commits must continue then.

## Fix

- A process is *unverified* in an epoch if an earlier one could have acknowledged in it, until it has caught up with that epoch's primary, or that primary has admitted it with a
  complete log. The flag is in memory, so no disk can clear it.
- A monitor has *observed* a node's commits if it has heard the epoch's primary, or a verified process of that node. A pause of over 1 s cancels that,
  [unless the primary had stopped](rollback-during-monitor-pause-loses-writes.md). Statuses that arrive within 1 s of such a pause do not count, because they may have been queued.
- A silence of both the primary and that node for over 1 s cancels it too, unless one of them was known to be stopped or fenced. With every link between monitors and nodes cut, `dr1` was promoted
  without 100 of 100 transfers on real processes; now the recovery waits.
- `check_recovery_quorum` requires that the quorum also holds without any one node that is unverified and not observed. So does the use of a freeze to void log.
- The quorum's condition is waived if the primary and every [possible voter](rollback-forgets-added-voter.md) have reported, or `store rebuild` has given up the others. No holder is left to wait for.
- A voter whose data does not open tells the monitors where that data ends, and is not awaited if a reported log is as long. The first version lacked this, and `test_nodes_keep_their_logs_if_no_store_opens`
  deadlocked: the last remote copy was kept until a new epoch had copied the log, and the recovery waited for its node. If that data is longer than every reported log, the wait remains.

**Safety.** Let one disk be rolled back, on node N. N has restarted. If it is verified, the primary has shown that N holds all that it acknowledged. If the monitor has observed it, the monitor
knows the commit LSN to within a heartbeat, and step 5 refuses a shorter log. Otherwise the quorum holds without N, and so has an intact node of every commit set.

The observation is in the monitor's memory, like that commit LSN. It needs no sharing: a monitor that reaches a quorum already takes the lease from one that does not.

## Cost

A recovery newly waits, for a silent voter or a forced promotion, only if no monitor that observed the last commits is still running, and a restarted node is the only evidence of some commit set.

| Run, under the default rule | Before | Now |
|---|---|---|
| `main` is lost, and `dr` keeps running, restarts its processes, or had rebooted earlier | No wait | No wait |
| `main` is lost, and a `dr` voter's host loses power from about 1.5 s before that until the fence, 5 s after | Promoted when it returns | Waits for `main` or a forced promotion |
| Both data sites lose power without a shutdown, a monitor survives, and only `dr` returns | Promoted | Waits for `main` or a forced promotion |
| The monitors restart and `main` is lost; `dr` keeps running | No wait | No wait |
| Every machine loses power, and all nodes return | No wait | No wait |
| The same, and any five return; all acknowledge at `flushed` | No wait | No wait |
| The same, and only `dr` returns | Promoted, but writes need `rule set` or `site_loss_rule` | Waits for `main` |
| The same, and only `main1` returns | Promoted, without writes | Waits for more nodes |
| The same, and only `main` returns | Promoted, without writes | Waits for `dr` |

Under other rules, [one missing node](power-loss-with-one-lost-node-stops-writes.md) can stop writes that resumed before.

There is one more field in `NodeStatus`, and no stored one. `StandbyBecomesAVoterWithoutMonitorsAndRecoveryAwaitsIt` ended with the fifth run. It now pauses the `dr` nodes instead of restarting them.

No evidence separates a silent power loss from a cut whose start is the time of the snapshot: the monitors and the disk are the same in both. A marker on the node's disk (considered, not built) would cover only
later snapshots. So both runs wait. `RunningMonitorsFailOverAfterEveryNodeLosesPowerSilently` required a failover in the first, and is now `RecoveryWaitsAfterEveryNodeLosesPowerSilently`.

## What remains

- [Two rolled-back disks](rollback-of-two-disks-loses-writes.md).
- [A firewall that resets connections](rollback-behind-rejecting-firewall-loses-writes.md).
- [The wait after a silent power loss](no-failover-after-silent-power-loss.md).

**Tests.** `test_rollback_during_a_monitor_outage_loses_no_write`; `restarted_evidence_test`; the mutations `trust_unobserved_restart`, `observe_while_paused` and `observe_while_cut_off`.
