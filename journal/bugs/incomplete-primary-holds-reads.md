# A primary without old payloads leaves some reads unanswered

**Status.** Open.

**Who found it.** It was a known limit of [a site's return](../decisions/site-return.md). A model-labelled reviewer reproduced it with a switchover to a node that was still copying its old payloads.

**How it showed.** The gateway answered `TRANSFER.GET` from another node, but gave no reply within 3 s to the same command inside `MULTI`.

**Cause.** Only the primary may answer a read-only `EXEC`, `TRANSFER.RESOLVE` or `RESERVATION.GET`. It answers `TRYAGAIN` and does not fetch that payload ahead of the others, so the gateway holds the request.

**Remedy.** Switch over to a node that has all payloads.

**Test.** `test_read_only_transaction_is_answered_while_the_primary_lacks_its_payload`, which is expected to fail.
