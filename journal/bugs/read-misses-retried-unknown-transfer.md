# A read missed a transfer whose retry had got UNKNOWN

**Who found it.** A model-labelled tester of the fix for [reads after UNKNOWN](read-misses-own-unknown-write.md).

**How it showed.** During a cut between the sites, a client retried a transfer on a new connection and got `UNKNOWN the
id is in the log`. Its `TRANSFER.GET` returned nil at once, and the transfer committed later.

**Cause.** That refusal had the verdict of any other, so the gateway returned its text without knowing that an outcome
was open.

**Fix.** It has its own verdict, after which the next read waits for a barrier. See the decision on
[positions](../decisions/connection-positions.md).

**Test.** `RefusalSaysWhetherTheIdIsInAnUnconfirmedRecord`, `ReadWaitsForTheRecordOfARefusedRetry`.

**Cost.** One round trip before that connection's next read.
