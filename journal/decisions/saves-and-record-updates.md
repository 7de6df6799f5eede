# Heartbeats that wait for no disk, and record updates without the history

**Status: designed from the code, and neither built nor measured.**

## The problem

Only views are saved off the core thread. `LocalState::make_durable` still saves a fence, an epoch and `may_ack_unflushed` on it, and then truncates the log there.
The node is silent for up to 6 s, so `Recovery::is_awaiting_reports` guesses from old flush times whether a silence is a save. The guesses fail in
[a switchover](../bugs/slow-fence-save-fails-switchover.md) and [with very slow disks](../bugs/very-slow-remote-disks-delay-failover.md). A silence timeout of 0.3 s would take each such save for a failure.

Every change of the record sends the whole record, with up to 128 KiB of recent history and the archive. [Copies queue](../bugs/repeated-records-delay-failover.md) on a slow link.
Views have made that worse: each view in etcd is now a new version, which three monitors send to every node.

## Saves

A node already does nothing for a record until `is_durable()` holds, and a failed save leaves it in that state between events. So a pending save needs no new state of the protocol.

1. `LocalState` counts the changes that a role waits for. `is_durable()` holds when a completed save has the current count, so a change during a save starts another one.
2. One save runs at a time, through `start_state_job`. Only `prepare_shutdown` blocks, so `StateWriter` keeps its write numbers for that case alone.
3. The boot page follows the completed save, on the core thread, as it does for views.
4. The truncation follows the save, and uses the *saved* record. With a newer record in memory it waits for that one's save; otherwise a crash would leave a log that is cut by a history which the disk lacks.
5. `NodeStatus.pending_save_ms` is set while such a save runs. Keepalives and statuses continue.

Two hazards need tests first:

- Setting or clearing `may_ack_unflushed`, and naming a directory, make the state non-durable while a role exists. `Standby::send_ack_if_due` is also reached from the receiver and from storage progress,
  so it must check `is_durable()` itself. A primary must keep supervising its epoch meanwhile, so clearing the flag should be a background save.
- The truncation still syncs on the core thread. It runs only with a void tail, which is usually on the old primary. It should move to the log's writer thread in a second step.

The monitor then waits for a report while the node is heard and its `pending_save_ms` is under 10 s, and does not wait for a silent node. `is_operation_stalled` counts a pending save as progress.
That deletes `kStateSaveTimeout`, `has_fast_disk`, `initially_reachable_nodes_`, the test for a repeated attempt, and four mutation points. The wait for the first primary uses the same field.

| Option | Verdict on paper |
|---|---|
| Send heartbeats from another thread | Rejected. A node whose core thread hangs would look alive |
| Keep the promise only in the boot page, and save it later | Not now. It removes a flush from each failover, but a reboot would revoke a promise, which the proofs without tokens have not been modelled for |
| Save in the background, and say so | Chosen |

## Record updates

A node's status has its record's version, epoch and claim id. A sender that knows them sends a `RecordUpdate`: the record without `archive`, and with only the history entries after the node's epoch.
It omits `configuration` unless that has changed, and names the base epoch, that epoch's claim id, and a checksum of the history up to it.

The receiver joins the update to its own history, and passes the result to `RecordFilter` like any record. So the checks of identity, site and log conflict stay in one place.
If the base does not match, it ignores the update and asks for the whole record. An empty node, a rebuilt record and a base epoch that is archived always get the whole record, once for each session and version.

`archive_epochs` is deterministic, so the receiver can archive by itself; a test must show that it reaches the same bytes as etcd. A fence or a view is then a few hundred bytes, and `RecordSendLimiter` is deleted.

etcd keeps one value. Splitting it would shorten each compare-and-swap, but needs a new format and a transaction; measure the write of a full record before deciding.

## Order of the work

1. The saves, with `SlowFenceSaveTest` as the check: both skips must go, and the simulator's `set_save_delay` must stop blocking the process.
2. The updates, with `LargeRecordTest`: its expected failure must pass.
3. The detection of silence. It must share its 0.3 s with `ViewPolicy`, whose limit is three heartbeats, so heartbeats every 30 ms also change when a successor is dropped.
