# Review of the recovery of 0.4.0

This review is model-labelled. Its author wrote none of the code. It compared `consensus/{quorum,replica,recovery,record}`, the node's storage, and the commands `promote`, `attest` and
`store rebuild` with the design, rule by rule, mostly by reading. Each finding below was then reproduced on real processes. [The changed tests](changed-tests-0.4.0.md) have their own file.

## Findings

All three lost confirmed writes in unreleased code, and all are fixed. Each lay between the recovery and the handling of a damaged log.

| Sequence | Cause | Test |
|---|---|---|
| `main` is destroyed. The last holder runs with `log/` unmounted or unreadable. `promote --destroyed` names only `main`, succeeds, and voids that log | Only silent nodes had to be named. [0.3.0 had fixed this](../bugs/promote-discards-holder-without-log-volume.md), and the ported test passed for another reason | `test_forced_promotion_is_refused_while_a_node_runs_without_its_log` |
| A standby boots with `log/` unmounted, refills the mount point and acknowledges. The next boot mounts the old volume. The operator attests truthfully, and that standby is promoted without those writes | Nothing tied the directory id to one log | `test_old_log_volume_is_no_evidence_after_writes_to_its_mount_point` |
| Every machine loses power, one holder is rolled back, and the other has a read error that later ends. The recovery voids 2.6 MB of intact confirmed frames unattended | The proof by all reports accepted a bounded faulty range beyond the end. 0.3.0 had waited | `test_hidden_log_with_the_only_copy_is_awaited[c1-sector]` |

The review found no way for a deposed primary to confirm, no stale read, and no reachable failed check. That is a result of reading, and no proof: it
missed the [loss after `store rebuild --accept-data-loss`](../decisions/recovery-quorum.md#bugs-in-the-unreleased-code) that a black-box test found in the same code.

These remain. They were found by reading and were not reproduced, and none loses data without an operator's consent.

- A new boot page takes a damaged log's bound as its position. If that bound was too high, and the read error ends while the process is stopped, the next start records a loss. `attest` then does not help that node.
- A running node with lasting damage blocks a forced promotion unless it is the target. Without a store it cannot be the target, and stopping it gives up the intact part of its log too. The operator must wait until its store is replaced.
- An attestation also ends when the node reopens its storage within the process, for example after a store is replaced. The operator must attest again.

## The 13 known issues of 0.3.0

The reviewer ran the tests of the first ten rows, and they passed. The last three belong to the gateway; their tests were read, not run.

| Issue | Outcome | Test or proof |
|---|---|---|
| [A deposed commit set confirms](../bugs/deposed-primary-confirms-after-forced-promotion.md) | Proof 3 | `test_nodes_that_were_wrongly_named_as_destroyed_are_deposed_once_they_are_reached` tests the end of the split |
| [A damaged frame cuts the log](../bugs/only-remote-node-cuts-without-fetch.md) | Fixed; proof 1 if the frame has no copy | `test_sole_remote_member_needs_only_its_damaged_frame_from_the_other_site` |
| [A passing misread](../bugs/ended-error-at-cut-is-not-reused.md) | Fixed | `test_last_holder_loses_nothing_to_a_misread_that_ends` |
| [Zeros pass for a torn write](../bugs/zeroed-marker-cuts-flushed-log.md) | Fixed | `test_zeroed_block_and_marker_do_not_pass_for_a_torn_write` |
| [Two rolled-back disks](../bugs/rollback-of-two-disks-loses-writes.md) | Fixed | `test_rollback_of_two_disks_loses_no_write` |
| [A resetting firewall](../bugs/rollback-behind-rejecting-firewall-loses-writes.md) | Fixed | `RestartedEvidenceTest.RollbackBehindARejectingFirewallLosesNoWrite`, in the simulator only |
| [A short cut](../bugs/short-cut-hides-rollback.md) | Fixed | `test_rollback_behind_a_short_cut_loses_no_write` |
| [A promotion gives up a reachable site](../bugs/promote-discards-holder-that-command-reaches.md) | Fixed | `test_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches` |
| [A rollback with the loss of etcd](../bugs/rollback-with-etcd-loss-loses-silently.md) | No longer silent; proof 2 for the write itself | `test_rollback_together_with_the_loss_of_etcd_loses_nothing_unnoticed` |
| [The alert misses short hangs](../bugs/failover-and-pause-miss-writes-stopped-alert.md) | Fixed | `test_counter_includes_each_hang_of_a_primary_that_is_not_replaced`, `test_failover_and_hung_successor_fire_the_alert_on_stopped_writes` |
| [A proxy's late write](../bugs/proxy-runs-write-of-ended-program.md) | Fixed for writes with a condition or a deadline. Others can still run late | `test_late_conditional_write_of_an_ended_program_undoes_nothing` |
| [A shared client loses `WATCH`](../bugs/shared-client-loses-watch.md) | Fixed for programs that use `CHECK`. `WATCH` is as in Redis | `test_check_guards_a_transaction_on_a_shared_client` |
| [A refused `MULTI`](../bugs/refused-multi-runs-explicit-pipeline.md) | Fixed | `test_unawaited_multi_queues_a_pipeline_of_the_same_tick`, written at this review's request |

## The proofs

[The guarantees](../../docs/guarantees.md#assumptions) have three.

1. **Every copy of a frame is destroyed. Accepted.** Two runs that differ only in that frame leave the same intact bytes. The proof does not cover a frame that is only unreadable for now, nor
   one whose copies are each damaged in another sector. Neither is given up unattended, but the second is not pieced together, although a program could do that.
2. **Every copy is rolled back or destroyed. Accepted.** The survivors of the two runs are equal, so a program that recovers from a power loss serves without the write. It needs every
   copy to be gone without a trace. The third finding was outside it, because the damaged holder's bound was such a trace. The text claimed that any process's knowledge of the commit
   prevents the loss; it now says that the active monitor must hear that process.
3. **A commit set that was declared destroyed runs. Accepted, with its premise.** It holds only while commits need neither etcd nor a monitor. A lease would refute it, and the text says so.

## The promises

`docs/guarantees.md` and the README promise nothing weaker than the design allows, with one addition: since the third fix, a write that a power loss on every machine tears in space without the
pattern can make the recovery wait for `attest`. The table of waits lists it, and promise 1 outranks promise 5.

One sentence promised too much. A crash of a standby's process does harm if that standby acknowledges at `received` and loses unwritten log. Promise 5 now says so.

## Second review: the late fixes

This review is model-labelled too. Another reviewer, who wrote none of the code, read the changes below at `ea9323d5`. It ran only `ScanTest` and `FaultyRangeTest`, which passed,
and reproduced nothing. It found no single fault that loses a confirmed write, gives a wrong answer or aborts. The sequences that need several faults are in [the leads](leads.md#lost-data-or-a-wrong-answer).

### The zeroed spare

**Fixed for the sequence of simulator seed 280, but not in general.** Since `9e50e5e1`, a written spare of zeros becomes the last segment, with a faulty range. `ScanTest.WhollyZeroedSpareIsDamage`
asserts that exact bound. The guard has no mutation point.

The fix has an exception for copies that filled all unwritten space. Such a spare is still deleted if `salt` is missing or damaged, or if the preceding segment has no unwritten space and ends with a
sector of zeros. The second condition also holds if the same damage zeroed that sector, and usually on a file system without `SEEK_HOLE`. The log then looks like one whose last segment was deleted, which
is a rollback. The cause remains: `SegmentSet::add_segment` does not sync the rename before frames are acknowledged. A sync of the directory for each segment would remove it, and [later did](../decisions/evidence-of-damaged-disks.md#the-zeroed-spare).

### Product fixes

| Change | Verdict |
|---|---|
| Void writes from a restored volume (`2b737f0a`, `d60f9015`) | Accepted for one restored volume. A payload read compares its row's checksum, so a void frame cannot supply it. With further damage, three leads remain |
| Log ids (`d60f9015`, `0ffdce75`) | Accepted. Every append, also a repair's, saves the id first. A crash that leaves two ids precedes that append |
| The proof by all reports, and `store rebuild` (`cbc24ba4`) | Accepted. Both only remove permitted ends, and both keep the longest log |
| The forced promotion (`0d70dae1`, `3babee34`) | Accepted. A blocked repair ends the wait for the repair, but that node still blocks the promotion unless it is the target |
| `LogRepairer::find_missing_lsn` (`5b7a5c1e`) | Safe for every proof, because it lowers only `verified_lsn`. It lowers that to the applied LSN, so a forced promotion of that node can give up readable frames |
| The predicted report in `recovery_context.cpp` (`50d4d297`) | Accepted. It only lowers a prediction, and an activation uses real reports |
| `NodeFreshness` (`13f4cc64`) | Accepted. It only discards confirmations, for one tick after a pause |
| `CandidateRanking` (`238847a5`, `12c861a1`) | Accepted. The ranking affects only availability |
| The source of a store's replacement (`56203237`, `19879e5c`) | Accepted. They change only which source is asked, and when a copy restarts |
| A repair into an unreadable new segment (`18a794b0`) | Accepted. The ignored result is always true, because the frames are that segment's whole content |
| The third clock (`d101ea20`), and the advice of `status` (`e39d1504`) | Accepted. The first only delays an epoch's first frame, and the second changes no decision |

The rebuild past unrepairable frames (`1d932ddb`) was read only in part. The late changes to the gateway, the transport, the log writer's start and the local cluster were not read.

### Relaxed checks and replaced tests

| Change | Verdict |
|---|---|
| A running node's last status counts in a forced promotion | Accepted. The oracle raises that LSN with each later flush, so the node holds no flushed log beyond the new start. It no longer shows that the monitor received the status |
| The promoted node may give up its own damaged log | Accepted, as the manual says. The oracle trusts the reported `verified_lsn`, so it cannot notice that readable frames are given up |
| A node that was named as destroyed is exempt | **Weaker than the promise.** `LogOracle::destroyed_nodes_` keeps the names of every earlier operation, also of a refused one |
| Statuses of another cluster are dropped | Accepted. `check_cluster_id` refuses that handshake, and both exempt the id 0 |
| A restored mark of an empty start counts as an empty start | Accepted. The node cannot distinguish the two |
| A run ends early if no intact store can reach the end of the log | Accepted, with two gaps. It applies only after a timeout with damage as the hazard, but then skips the final checks, and nothing limits the number of such runs. `docs/guarantees.md` does not state this assumption, although the oracle's comment says so |
| An unreadable block needs a copy of each of its frames | Accepted. `overwrite_frames` must not write such a block in part |
| Seeds 4319 and 804956 are deleted | Accepted. `AlternatingRelayTest.LeavesItInTheFirstTurnAsTheRelay` and `RebuildRelayTest.NodesThatTakeTurnsAsTheRelayFinish` are the directed tests of those bugs, and both remain |
| Seeds 800205 and 803317 are deleted | Accepted. Their own fix had changed their schedules. `StandbyThatRebootsAndRejoinsWithoutEtcdDoesNotBlockAFailover` ports the directed test, with the same limit of 8 s |
| Two tests replace `test_hidden_log_with_the_only_copy_is_awaited[c1-segment]` | Accepted. Together they keep each assertion, and force the order that failed. The unattended recovery is now a strict expected failure with a known issue. No cluster test covers a wholly unreadable segment whose error ends before the first repair write |
