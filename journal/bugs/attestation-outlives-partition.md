# A verification that ended during a partition counted as new

**Found by** a model-labelled reading of the code. It was reproduced in a unit test only.

**Symptom.** A member reported its files as verified however long the corrupt node had been cut off or paused since the verification.

**Cause.** `ResetGuard` [dates a verification](reset-trusts-unverified-log.md) by the first report that arrives, and `StoreAttestor` kept a result without a limit.

**Fix.** The attestor forgets a finished verification if that peer has sent no query for 5 s. A running one continues, so short outages do not restart a long read.

**Cost.** One more read of the store and the log after such an outage.

**Test.** `StoreAttestorTest.VerificationExpiresWhileThePeerIsSilent`.
