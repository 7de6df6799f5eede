# Binding data and processes to one cluster and one node

## Problem

Three mistakes of an operator lost data or mixed two clusters at 3b8567e:

1. The directories of `main4` and `dr1` were swapped after a write that only `dr1` held remotely. `dr1` was promoted
   without it. The holders saved the new record, aborted on a check, and dropped the write at their next start, because
   `open` truncated before it had read the commit LSN from the frame headers.
2. A backup was restored with the live cluster's `etcd.key_prefix`. `store rebuild` replaced the live record. Without it,
   the new monitors adopted that record and registered the new, empty `dr1` and `dr2` as the live ones.
3. A monitor of another cluster with the same names ran at a monitor's old address, and registered a wiped node.

## Where a process without data gets the id

None of these options was measured; they were compared on the three cases.

| Option | Result |
|---|---|
| A required `cluster_id` in the file, as in Ceph and TigerBeetle | Case 2 starts with a copied file, which would copy the id too. Every file changes at `init`, at a restore and at the upgrade |
| An empty node asks etcd | Fails case 2, where etcd is the wrong one. Nodes would need access to etcd |
| A majority of the monitors | Fails case 2, and fails case 3 with one monitor |
| Name and advertised address (chosen) | Only one process can listen on an address, and an operator who copies a file must change the addresses. Stops cases 2 and 3 with no new key |

The address check first applied to every connection. That would deadlock a real recovery: with `main` lost and the disks of
`dr` moved to new hosts, `member set` needs a recovery quorum, which needs those nodes. So a node that has the id and
its name on disk may be anywhere.

Admission by the primary, added later for outages of the monitors, reopened the hole: a foreign or copied directory
dialled the members of its own record and was admitted. `test_clusters_with_equal_names_stay_apart` showed it as a changed
state file. A node now asks for admission only from its recorded address, and registers only in a cluster that its file
describes.

Limit: a copy of a node's directory, started with a file that names the live monitors, is that node. It is suspect, and it
alternates with the original as any two processes of one name do.

## Directories without a name

| Option | Result |
|---|---|
| Trust the name of the first open | Case 1 stays possible once, at the upgrade, when disks are most likely to be handled |
| Compare the start count and the observed LSN | Already done; both are equal in case 1 |
| The path in RocksDB's files | The same on every host |
| Make them suspect | All six are, so nothing could be promoted |
| Suspect, but count them (chosen) | Every commit set has at least m members, each with a directory of its own. If at most m - 1 directories are silent or damaged, a holder has reported, under whatever name |

The name is written at registration, not at open, so a foreign directory stays unnamed.

`log/` and `store/` can be volumes, and a swap of those alone loses the same write. So each has an `owner` file. They also
keep the identity when `state` is damaged; before, such a directory could join any cluster whose epochs had the same
numbers.

## Committed log that a record voids

The evidence is the applied LSN, the commit LSNs in frame headers and heartbeats, the LSN in the state file and the
monitors' observation. Moving the log aside and rejoining would restore writes by itself, on a ledger that is known to be
wrong. Instead the node refuses the record and stays out. Since it has not saved that record, `store rebuild` can still
return the cluster to the history with the write, which `test_committed_log_outlives_a_history_that_voids_it` does.

A sibling: damage in log that the store had not applied cut off every later frame, committed or not. Those segments are
now kept under other names.

## Passwords without TLS

Checking only calls from `admin` would leave the door open: a caller could claim a member's name and copy a checkpoint,
or a monitor's and send a record. So every hello carries the proof. A secret derived from all password files would need no
admin user, but with one user, that user would know it.
