# A primary without old payloads left some reads unanswered

**Who found it.** It was a known limit of [a site's return](../decisions/site-return.md). A model-labelled reviewer
reproduced it with a switchover to a node that was still copying its old payloads.

**How it showed.** The gateway answered `TRANSFER.GET` from another node, but gave no reply within 3 s to the same
command inside `MULTI`.

**Cause.** Only the primary could answer a read-only `EXEC`, `TRANSFER.RESOLVE` or `RESERVATION.GET`. It answered
`TRYAGAIN`, so the gateway held the request.

**Fix.** The primary's refusal names a position that is fresh enough for the read, and a standby answers from that
position on. A `TRANSFER.RESOLVE` that has found a transfer continues as a `TRANSFER.GET`. See the decision on
[verdicts](../decisions/typed-verdicts.md).

**Test.** `StandbyAnswersForAPrimaryThatLacksThePayload`,
`test_read_only_transaction_is_answered_while_the_primary_lacks_its_payload`.

**Cost.** None. A direct connection to that primary still gets `TRYAGAIN`.
