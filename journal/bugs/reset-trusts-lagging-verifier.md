# A reset trusted a verifier that did not hold the log

**Found by** a model-labelled tester of request histories. It was the second break of [that check](reset-trusts-unverified-log.md).

**Symptom.** A member that was 150 MB behind passed its verification. The last intact holder of a payload reset, and no node could serve it.

**Cause.** A report said that a verification had passed, but not what it had covered. The guard chose the verifier by a saved commit LSN, which was about 0.

**Fix.** The condition is now explicit: one intact member has read, after the query, its store and its log up to the *required position*, which bounds every write that was or will be confirmed with this node's copy.
- For a running node, that is the end of its log at the tick that approves the reset. See [the pause](reset-ignores-lag-of-remote-copy.md).
- Damage can hide the end of an unopened node's log. Its bound is the longest log of a recovery quorum, whose reports are newer than its last acknowledgement, and [what the primary can still confirm](reset-ignores-pending-write.md).

`StoreReport.verified_lsn` states the coverage. After its first pass, the verifier keeps reading the log that it flushes. A new epoch can replace log, so the log is then read again.

**Cost.** Two fields in `StoreReport`. A verifier reads its new log once while a node waits, and two damaged nodes can make it run two passes at once.

**Remaining.** A verification misses damage that arises in a file after it was read, and store files that are written after its pass over the store.

**Tests.** `ResetGuardTest.LaggingMemberIsNoVerifier`, `StoreAttestorTest.VerifiesNewLogAndTheLogOfANewEpoch`.
