# The acknowledgement of a process that was still catching up hid a rollback

**Found by** a model-labelled tester of the [fix for stale acknowledgements](stale-acknowledgement-hides-rollback.md), on real processes.

**Symptom.** `dr1` restarted, acknowledged log while it caught up, and was rolled back by 2 s. `main`, cut off from the monitors, committed that log and crashed. `dr1` was promoted without 40 to 133 confirmed transfers.

**Cause.** A monitor stored the flushed LSN only from a process with a verified log, although any registered process counts for commits.

**Fix.** A monitor keeps the highest flushed LSN of each node and epoch, from every registered process and from the primary, and always compares the node's log with it.
A node whose truncation is delayed, as by a full disk, no longer reports its void tail as flushed in the new epoch: the truncation would look like a rollback.

**Cost.** A failover that needs such a node waits for another holder. Only a disk that lost flushed data causes that.

**Tests.** `CommitOnTheAcknowledgementOfAnUnverifiedProcessLosesNoWrite` and `DelayedTruncationOfAVoidTailDoesNotBlockAFailover`; the mutations `ignore_flushed_log` and `report_void_tail`.
