# Heartbeats that wait for no disk, and record updates without the history

All times here are simulated, unless a row says otherwise.

## The problem

Only views were saved off the core thread. A fence, an epoch and `may_ack_unflushed` were saved on it, and the log was truncated there.
A node was silent for up to 6 s, so the recovery guessed from old flush times whether a silence was a save. The guesses failed in
[a switchover](../bugs/slow-fence-save-fails-switchover.md) and [with very slow disks](../bugs/very-slow-remote-disks-delay-failover.md). A silence timeout of 0.3 s would have taken each such save for a failure.

Every change of the record sent the whole record, with up to 128 KiB of recent history and the archive. [Copies queued](../bugs/repeated-records-delay-failover.md) on a slow link.
Views had made that worse: each view in etcd is a new version, which three monitors send to every node.

## Saves

A node already did nothing for a record until `is_durable()` held, because a save can fail. So a running save needed no new state of the protocol.
`LocalState` keeps the work that has not started and the work that is running, each as one of four levels. One job saves a copy of the state and then truncates the log to the history *in that copy*.
The boot page follows on the core thread.

| Option | Verdict |
|---|---|
| Send heartbeats from another thread | Rejected. A node whose core thread hangs would look alive |
| Keep the promise only in the boot page, and save it later | Not tried. It removes a flush from each failover, but a reboot would revoke a promise, which the proofs without tokens have not been modelled for |
| Save in the background | Chosen |

The first design was written from the code. Building it corrected five points:

| The design said | What was built, and why |
|---|---|
| The status gets `pending_save_ms`, and the monitor waits while it is under 10 s | No new field. A node that is heard, has the claim and has not reported is either saving or flushing, and the field would have covered only the first. The node bounds the time itself: a save of 10 s is a disk fault |
| A standby must check `is_durable()` before each acknowledgement | No role exists while the state is not durable, and `reconcile_role` asserts that. Only clearing `may_ack_unflushed` could occur under a role, and that is now a save that nobody waits for |
| The truncation moves later, to the log's writer | It had to move at once. `Log::truncate` waits for the flush in flight, and the node with a void tail is usually the one whose disk hung. It runs in the save's job |
| `StateWriter` keeps its mutex and write numbers for the shutdown | The shutdown joins the state thread first, so the class is deleted |
| The monitor waits for every node that saves | That lets one slow standby stop a failover for 10 s. It waits only if the plan cannot meet the rule and the heartbeats show that a later one could |

One standby with a slow disk could still cost 300 ms, if it was the candidate that the probe had preferred. Another candidate in the same site now waits for it twice as long as the other reports took, and at least 50 ms.
A fixed 50 ms was rejected on paper: on a machine where every save takes 100 ms, chance would override `priority`.
A rule that skipped silent candidates was deleted again: no test caught its mutation, because the silence detector already marks them unreachable.

### The simulator passed, and real processes did not

With every expected failure passing, the two original reports were repeated on a local cluster with `cluster disk --delay-ms`, on a loaded machine, with a `failure_timeout` of 5 s.

| Case | Result |
|---|---|
| 750 ms for each call in `dr`; `switchover` | Completed after 3.0 s |
| 1.85 s for each call, `dr` at `received`, and main1 cut off from it | main1 was elected again three and six times in two runs, and writes stopped for 37 and 67 s |
| The same after the two fixes below, two runs | One recovery, and 19 s: the timeout, the rest of a flush, and two saves of three calls each |

The state volume's probe counted its three calls as one, so the disks reported a fault for half a second of every eight, which ended the wait. The simulated probe had counted each call, as the real one now does.
A flush of two such calls also counts as a stall. So a plan that would re-elect a primary that cannot commit waits for stalled nodes too, until 6 s after the claim.
Such disks still have a fault for half of the time under load, and writes are refused during it.

### Other blocking calls

The core threads of nodes and monitors were read, and traced with `strace` for file calls through a switchover, a failover with a void tail, an empty node's catch-up, `verify` and a backup. A rebuild and a repair were only read.

| Call | Finding |
|---|---|
| `Database::stop_executing` at each fence | It took the replayer's mutex, which a standby holds during a read of the disk. Only a former primary calls it now |
| `discard_rebuild` | The trace's only finding: one `rename` after every start. It is a job now |
| A standby's inline flush | A second thread already took over, after 20 to 40 ms. That is 10 to 20 ms now, because the standby may forward log to another. The primary never flushes inline |
| Logging | A queue that drops its oldest lines. No wait |
| RocksDB | The core thread reads only the cached applied state, under a mutex that no write holds |
| The monitor | No file call. etcd and Sentinel have their own threads. Name lookups were not traced; the transport makes them asynchronously |
| `commit_rebuild`, and the shutdown | They block, but the node restarts or ends next |
| `save_log_id` at the first append | **Remains.** It blocks once, and only after a start on an empty mount point for `log/` |

## Record updates

A `RecordUpdate` is the record without its archive and its configuration, with the history entries that the receiver lacks if they fit in 4 KiB, and a checksum of the whole record.
The receiver joins it to its own record, archives as an activation does, and compares the checksum. The result goes to `RecordFilter` like any record, so the checks of identity, site and log conflict stay in one place.
An update without an entry has under 100 bytes besides its view, so it can be repeated freely.

The design named a base epoch, its claim id and a checksum of the history, and sent the configuration if it had changed. But a sender cannot know that: an address changes within an epoch.
One checksum of the result covers the base, the configuration and the archiving alike.

| When to repeat the whole record | Verdict |
|---|---|
| Once for each session and version, as designed | Rejected. A lost or ignored copy would never be repeated |
| After a delay that grows with its size | That was `RecordSendLimiter`, which fails on any link that is slower than it assumes |
| After 10 s, as for log requests | Rejected. One lost message would keep an empty node out for that long |
| When a later update says that the request was answered | Chosen. Messages of a session are ordered, so the answer was lost. It needs no timer |

A node keeps the last whole record as a second base, or one that refuses it would fetch it again and again. The primary used to push its record to each standby that had not acknowledged; it now answers a keepalive of an older epoch.
A node that lacks more history than an update holds still gets one copy from each monitor, and up to one from each member.

| Link from the monitors, record of over 100 KiB | Before | After |
|---|---|---|
| 4.5 s for one copy: from the primary's crash to a confirmed write | Over 11 s | Under 1 s |

etcd keeps one value. Splitting it would shorten each compare-and-swap, but needs a new format and a transaction. The write of a full record was not measured.

## What a standby's fault costs

`ViewPolicy` needed no change. The guard never makes a commit wait for one successor, so no view has to change before commits continue, and the first view of an epoch lists only the nodes that hold the log.

| Case | Longest gap in commits |
|---|---|
| Each of five standbys with each of ten faults, with disks that take up to 30 ms | 38 ms, against 20 to 30 ms from the disks alone |
| The same while a backlog drains, with disks that take up to 4 ms | Under 50 ms (`StandbyFaultTest`) |
| A backlog of 24 MB on a link of 2,500 Mbit/s; the fault comes 2 to 60 ms after its start | 37 ms; 70 ms before the fix below |
| The same on 750 Mbit/s, which 150,000 transfers/s would exceed; before that fix | **52 ms.** The resent chunks wait behind the 4 MiB that two paths may have in flight. Not pursued, and not in the test |
| The primary and each of nine pairs of standbys lose power silently | 335 to 350 ms until a write is confirmed |

A first test scaled `window_bytes` down to 16 KiB to fill a link in the cluster simulator, and showed gaps of up to 209 ms. That was the model's fault as far as could be told: the budget for resends scales with the window,
but the least amount in flight does not, and one frame was a whole window. So the full link is tested in the replication engine's own simulation, at real sizes.

## Bugs found in the unreleased code

| Bug | Found by | Fix |
|---|---|---|
| When a remote standby died, the other one's queued second copy yielded to newer log for 50 ms | `BacklogFaultTest` | New log for the same destinations shares one queue, in the order of its offsets |
| An update held up to four entries of any size. One with a large configuration was repeated to an empty node, and queued | `LargeRecordTest`, after other changes had moved its timing | The limit is in bytes |
| A status counted a void tail as received, and the probe took it for the longest log | Reading; before, only a failed save showed it | The history limits `received_lsn` and `replayed_lsn` too |
| A rebuild dropped the node's own copy of a damaged frame in its faulty range | Two seeds of `DamagedLogTest`, whose timing the saves changed | In the copier |

[Changed tests](../audits/changed-tests-silent-failures.md#background-saves-and-record-updates) lists the tests that were replaced.
