# A recovery did not await a voter that the rolled-back disk had forgotten

**Found by** a model-labelled tester of the [wait after an unobserved restart](rollback-during-monitor-outage-loses-writes.md).

**Symptom.** While the monitors were down, the primary added `dr2` by an amendment, and `dr2` acknowledged 50 transfers. `main` returned empty, and `dr1` rolled back
to before the amendment. `dr1` was promoted without the transfers, although the intact `dr2` had only not returned yet.

**Cause.** The wait was waived once every voter had reported, and the list of voters came from the node whose disk was in doubt.

**Fix.** `check_recovery_quorum` enforces this invariant: *whichever one unobserved disk was rolled back, either the other reports are a quorum, or no node that can have been in a
commit set is left to wait for.* In each case nothing that the node in doubt omits is trusted. An added voter counts only once a commit set has stored it, so the list is complete if every
commit set has another standby with an intact state file. Otherwise every member is awaited. A standby that is suspect only for its unflushed log has such a file; any other reason now takes precedence over that one.

The same waiver applied to a freeze that voids log. There the reporting nodes themselves hold what would be lost, so it is removed. That case was found by reading, and has no test.

**Cost.** A former voter that stays down is awaited if the amendments of a whole commit set are lost or in doubt.

**Tests.** `RollbackToBeforeAnAmendmentDoesNotHideTheAddedVoter`, `PowerLossAtLevelReceivedDoesNotAwaitAFormerVoter`; the mutation `trust_rolled_back_voters`.
