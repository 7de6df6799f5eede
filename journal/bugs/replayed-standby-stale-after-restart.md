# A `replayed` standby served stale reads after a restart

- **Found by** a model-labelled tester of the commit rule and failover.
- **Showed** as a balance of 3,540 instead of 100,000, and nil for confirmed transfers, for up to 0.6 s after a restart.
- **Cause.** A restarted node replays from the store's last flush, and was readable once it had registered. A read waited only for
  versions in the tail, so log that an earlier process had acknowledged was invisible.
- **Fix.** When a process is first registered and not suspect, its log holds all that the node ever acknowledged. `ReadBounds` publishes
  that log's end as `inherited_lsn`, whatever preceded the start: a crash, a restart inside the process, a rebuild or an empty disk. Until the replay
  has passed it, a read waits for its commit. A node that is no longer at `replayed` waits too, but only up to the start of the current epoch,
  because a level changes only with the epoch. A transfer that is found is still answered at once.
- **Rejected.** Staying unreadable until the replay ends: a tail that is full of uncommitted log never gets there, and other levels would lose reads for no promise.
- **Cost.** After a restart, reads on such a standby wait for the replay, at most `read_timeout`.
- **Tests.** `ServingStateTest`, `NoReadIsAnsweredBeforeTheInheritedLogIsReplayed`. The simulator compares every standby read, scan and `LOG.READ` with the
  node's acknowledgements; the mutation `read_before_inherited_log` restores the bug.

## Two processes under one name

If a second process registers while the first is cut off, the first still answers `READONLY` reads, and they miss what the second acknowledges.
The promise holds for what that process and its predecessors acknowledged. No local rule can extend it: the first process receives the same
messages, none, whether its acknowledgement is awaited and nothing commits, or another process acknowledges. Only a round trip to the primary
for each read, or a lease that delays every restart and trusts clocks, could tell the two apart. Its reads [end once it is stale](superseded-replayed-standby-reads.md).
