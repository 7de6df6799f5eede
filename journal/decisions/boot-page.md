# The boot page: how a restarted node proves that its disk is current

## Problem

Release 0.3.0 detected a rolled-back disk from the outside. A node registered a start count in etcd, and the monitors stored the commit LSNs that they had
seen. Whatever no monitor saw was covered by timing rules. Three open bugs lost confirmed writes through those rules:
[two disks](../bugs/rollback-of-two-disks-loses-writes.md), [a resetting firewall](../bugs/rollback-behind-rejecting-firewall-loses-writes.md) and
[a short cut](../bugs/short-cut-hides-rollback.md). Each file shows two runs that no monitor can tell apart. Registration also needed etcd, so a second
protocol, admissions, let a standby restart without it, and standbys that crashed together still stopped writes.

The two runs differ on the node's host: after a process crash, its memory still knows what was acknowledged. The boot page keeps that knowledge.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to update the page | `pwrite` for each acknowledgement; a shared mapping with two slots | The mapping. An update takes 20 to 32 ns, and a `pwrite` of 64 bytes to tmpfs 1,000 to 1,190 ns (three alternating runs on a busy machine) |
| What the page compares | One counter of state saves; the promise, the view and the position | The three values. A counter fails across branches: a disk goes back from save 10 to 5 with a reboot, promises a new epoch in save 7, and the snapshot of save 10 then passes without that promise |
| Where a view is saved | A file of its own; the state file | The state file, through `StateWriter`. A fence then saves the promise and the view atomically, and there is one file to check for damage. A view costs a write of the whole record, off the core thread. The remaining blocking saves can move to `start_write` without a new file or host call |
| A token and a directory id | Two more random sources; the incarnation | The incarnation of the process that creates them. It is random already, and the simulator controls it |
| The default `runtime_directory` | Required; `/run/sitelog`; `$RUNTIME_DIRECTORY`, else `/dev/shm` | The last. Existing files keep working, and so do nodes without root. The name includes a hash of the data directory, so clusters on one host do not collide |
| Registration | Delete it; keep a flag | A flag that gates only reads and redirections. Without it, a node that was down during a forced promotion would serve its voided log at once |
| A damaged log whose own bound is below the page's position | A new directory id; raise the bound | Raise it. Zeros can hide the evidence of a write, and the node remains proof for every end at or above the position |

`storage.assume_no_rollback` is off by default. It ends every wait for `attest`, but with it each of the three bugs above loses writes again if the host also reboots.

## Additions to the design

- **The state file holds the token too.** It proves nothing there. Without it, a page that went stale could be revived: the node runs once with another
  `runtime_directory`, loses log that it acknowledged at `received`, and then finds its old page, which the disk covers, and keeps its directory id.
- **Acknowledgements and heartbeats carry the claim id.** A restarted node now acts on its saved record before any monitor has seen it. After a rollback of etcd,
  that record can have the current epoch's number and primary, but another history.
- **A log of a later epoch than the record keeps the node out.** Registration used to guarantee a current record. A node that lost its state file could otherwise take an
  old record from a stale monitor, and acknowledge new frames to a deposed primary.

## Bugs found in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| With unbounded damage and no page, the new page took the verified LSN as its position. The next start in that boot used it as the log's bound, and gave up all log after a read error | Reading, by the author of the log repair | Such a page has an infinite position, and counts as absent |
| The same case changed the directory id, as first designed. One start with an unmounted `log/` after a power loss then left every node unprovable for good | The same | The id stays. A node without a bound proves nothing anyway |
| A node saved its new identity at once, also in another cluster's directory that was mounted by mistake. The mismatch with the page then marked that directory with a loss | `test_clusters_with_equal_names_stay_apart` | A node saves nothing until it has joined |
| The error of a view's save was reported for good if a blocking save superseded it, so the last holder was never promoted | The simulator, seed 522 | Any successful save clears it |
| After `member set --update-addresses` within an epoch, the next activation restored the old address from the monitor's cached membership | `test_moved_node_that_a_recovery_needs_can_have_its_address_updated` | The monitor reloads the membership whenever the configuration differs |
| A site conflict restarted the node, as in 0.3.0. With no registration to wait for, it would have rejoined and restarted in a loop | Reading, before the first run | The node ends its role instead |
