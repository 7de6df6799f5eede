# An admitted standby that restarts before it stores its admission blocks a failover

**Found by** the simulator, at seeds 800205 and 803317 (2 of 5,000).

**Symptom.** The primary admitted a restarted standby that no monitor had registered, and that standby restarted again before the grant reached its disk. The primary's data was then lost.
With every process running, no node could be promoted. The message named the standby, but gave no reason.

**Cause.** `is_evidence` counted a later process of an admitted standby only if it had stored the admission. An admission does not raise the start count, so nothing else
told this disk from one that was rolled back to before the admitted process, which may have acknowledged writes.

**Fix.** A process saves its incarnation in the state file before it requests admission, as it saves its start count before it registers. A later process that a monitor has registered
is evidence if its state file lists the admitted incarnation, and its log reaches the admission's `acked_lsn`. Any other is refused as before, and the message now says
that it runs on an older disk than the one that was admitted.

**Safety.** The listed incarnation shows that the disk is no older than the admitted process, and `acked_lsn` covers the processes before it. The admitted process acknowledges nothing until it has
stored the admission, so it can have lost something only by a rollback to a time within its own life. The admission never revealed such a rollback, except to the time before the grant.
The monitors' observations and [the wait without them](rollback-during-monitor-outage-loses-writes.md) cover it. The higher start count, which is still required, shows that etcd registered the later process, so it knows every fence.

**Rejected on paper.** A counter instead of a list: a rolled-back disk reaches the same count with its next request. A second amendment that marks the admission as stored: it keeps the time
before the grant covered, but adds a round of saves on a commit set to every admission.

**Cost.** One more save of the state file for each process that requests admission. The file and `NodeStatus` list the last 32 incarnations; after more requests than that without a grant, the wait is as before.

**Tests.** `StandbyThatRestartsBeforeItsGrantDoesNotBlockAFailover` fails without the fix, and `DiskFromBeforeTheRequestForAdmissionIsNoEvidence` checks the refusal. Both seeds pass, but prove
little, because the added save changes their schedules.
