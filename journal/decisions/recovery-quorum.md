# The monitor recovers from proof

## Problem

Release 0.3.0 trusted a restarted node if a monitor had "observed" it until it failed. That rested on a gap of at most 1 s and on refused connections. It lost confirmed writes with
[two rolled-back disks](../bugs/rollback-of-two-disks-loses-writes.md), [a resetting firewall](../bugs/rollback-behind-rejecting-firewall-loses-writes.md) and
[a short cut](../bugs/short-cut-hides-rollback.md). `PeerTable` held both liveness and that evidence, and the planner mixed safety with a rank of 14 unnamed values.

## Decision

`quorum/recovery_quorum` is a pure function of etcd's view and the reports; [the manual](../../docs/recovery.md) has the rules. [The guard and the views](guard-and-views.md) are the primary's half.

| Choice | Rejected | Why |
|---|---|---|
| The result is a range of safe ends | One end, and separate tests for the primary's commit LSN, a freeze and a quorum of the shorter logs | Those three special cases of the planner are the same inequality. The lowest end is found by bisection, because the condition is monotone |
| The remedy of a wait is found by evaluating again under a hypothesis: repeated reports, then attestation | Deriving it from the flags of the nodes | A second derivation could advise `attest` where it does not help, or a forced promotion where it does |
| Each fence request records what the monitor knew; a report names its request | Times of arrival | A delayed report can arrive after the primary's and still predate it |
| The second request is sent only when the plan fails | Always fencing twice | A failover by tokens needs one round trip, as before |
| Nothing replaces the registration: a monitor sends its record | A logged read of etcd for each start | A restarted standby must resume without a monitor, and no safety argument used the read any more |
| The old record is converted in memory, and written at the first claim | A separate write | The first start after an upgrade always needs a claim, because the primary has restarted |
| etcd keeps one commit position, in the wire format of the old per-node observations | Dropping it | It can only make a recovery wait, and the positions that 0.3.0 stored still count after the upgrade |
| A forced promotion must name every silent member, unless the reporters are a quorum | Only the eligible ones | An ineligible member is in no commit set, but can hold the last copy of committed log |
| Only the running primary's newest view is written to etcd | Also views that standbys report | With the primary gone, writing a view only removes the older ones from a recovery's choices |

## Flaws in the first design

The design document left "after all possible repairs" and the fallback view unmodelled. These were found by reasoning or by the extended model and the simulator, in model-labelled work.

| Flaw | Sequence | Repair |
|---|---|---|
| No test for "all possible repairs" | Two holders have damage at different LSNs, and the third is rolled back. The longest verified log ends at the later damage | A reporter whose bound exceeds the end must have verified up to the end |
| That test was too weak (model seed 730879) | A node repairs up to the end, and reports before it has verified its own frames beyond | `is_repair_pending` in the report |
| A repair can be impossible (simulator seeds 121 and 1937, after the code ran) | The node with the longest log has applied a frame that it can no longer read, and another node needs that frame. The wait held up even a forced promotion | The node reports that its repair is blocked. A forced promotion then proceeds. The all-reported proof still waits, because that node may have later writes intact |
| A hidden log counted as a report | One holder is rolled back, and the other's log volume is not mounted | An eligible reporter without a bound blocks the all-reported proof |
| After `store rebuild`, the old primary may still run | A node reports, is wiped, rejoins the primary and acknowledges, under a view that the recovery ignores | Only reports that were requested after every survivor had reported once count |

My first test for the repairs was a list of the members that had refused each node's next frame. Comparing `verified_lsn` with the end needs no such list, and no answer from a destroyed node.

## Wrong guesses

- I deleted the wait for nodes that are silent while they save a fence, because saves were to leave the core thread. Only the saves of views did. The wait is back, and it now compares
  `replaced_primary` instead of the text of the cause. [Both](../bugs/slow-fence-save-fails-switchover.md) [issues](../bugs/very-slow-remote-disks-delay-failover.md) with slow saves stay open.
- A predicted report first assumed that every request had been made. After `store rebuild`, `status` would then have shown no wait while a survivor was missing. A prediction now assumes only what the monitor can know.

## Bugs in the unreleased code

| Found by | Symptom | Cause |
|---|---|---|
| The simulator, 17% of seeds | The monitor threw an exception before the first epoch | The failure detector parsed the view of epoch 0, which is empty |
| `test_rule_is_weakened_only_with_cause_...`, on a busy machine | The first epoch started under `site_loss_rule` if `init` came more than `site_loss_timeout` after the monitors' start | An empty node now knows of a loss until a view lists it, so both sites counted as lost. `EmptyNodesOfANewClusterAreNoLostSite` tests the fix |
| `SilentSiteIsRemovedOnlyUnderARuleThatAnOperatorSet` | The second of two consecutive `member remove`s was refused | An operation ended when the primary served, before the standbys' heartbeats showed the new epoch. It now waits up to 0.5 s for those |
| A model-labelled review, on real processes | A forced promotion voided the confirmed log of a running node that was not named, and whose `log/` was unmounted or unreadable. [0.3.0 had fixed that](../bugs/promote-discards-holder-without-log-volume.md) | Only silent nodes had to be named. The ported test named that node, and so was refused for another reason. A reporter other than the target now blocks a forced end below its `max_end_lsn`, and the test names only `main` again |
| The same review, on real processes | After a power loss on every machine and one rollback, the recovery voided 2.6 MB of intact confirmed frames behind a read error that later ended | The proof by all reports accepted a bounded faulty range once its repair had stopped. It now waits for every eligible node whose `max_end_lsn` is beyond the end, so a torn write without the pattern can need `attest`. The model has no passing read errors, and keeps the weaker rule |
| A model-labelled black-box tester | `store rebuild --accept-data-loss` voided 20 confirmed transfers that the running, intact primary held | The rebuilt view listed the tokens of two rolled-back nodes, which were then a quorum for a shorter end. The view now says that it has unproven tokens, and permits only the longest log of all survivors. Listing them by directory id alone was rejected: without any token it looks like the view of an upgrade |
| A model-labelled tester, on a busy machine | `main2` became the first primary | Not confirmed from logs. Two causes were found by reading: a report that is 0.3 s late, and a store that is still loading. The first epoch now ignores the second, and waits up to 6 s for the expected primary |
| A model-labelled black-box tester | With `dr` down, `main` rebooted with an unconfirmed tail. After `attest`, `status` named neither a node nor the `rule set` that ends the wait | A proven end without a plan was treated as a case for a forced promotion |
