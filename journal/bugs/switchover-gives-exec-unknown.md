# A switchover gave UNKNOWN to a transaction that reads a payload

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** `MULTI; INCR k; TRANSFER.GET t; EXEC` got `UNKNOWN` through a gateway if it was in flight during a
switchover and `t` had a payload.

**Cause.** Payloads were loaded only after the commit. The demoted primary had no complete reply to send, so it did not
name the record's position either.

**Fix.** The node loads the payloads of an unconfirmed forwarded transaction too. If that log has been discarded, so has
the transaction, and the gateway drops the reply. See the decision on [resends](../decisions/invisible-resends.md).

**Test.** `UnconfirmedWritesCarryTheirReplies`.

**Cost.** The report of such a transaction waits for its payloads.
