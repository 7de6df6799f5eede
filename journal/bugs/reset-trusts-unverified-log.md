# A reset trusted log that the verifying member had not read

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** Every other member had undetected damage in one payload. The last intact holder reset for a damaged table file, and no node could serve the payload. Two triggers:
the verifying member's replay was paused before the payload was written, or the damage arose after the verification, while the reset waited for an absent member.

**Cause.** `verify_log` stopped at the visible LSN, although the guard accepts a member by its flushed LSN. A passed verification counted without a time limit.

**Fix.** `verify_log` reads all the flushed log. If the other conditions are met more than 2 s after the first verified report, `ResetGuard` changes its query id, which requires a new verification.

**Cost.** A reset that waited for another condition then waits for a second read of a member's store and log.

**Remaining.** A verification is one pass. It misses damage that arises in a file that it has already read.
Its age counts from the first report that arrives, so a partition can hide some of it.

**Tests.** `test_member_with_paused_replay_verifies_the_log_that_it_has_not_replayed`, `ResetGuardTest.RepeatsAVerificationThatExpiredDuringTheWait`.
