# A resent late settlement reported success behind a declined transfer

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** A client pipelined a late `BEFORE d TRANSFER.SETTLE r` and a transfer that spends the money. After a
failover the settlement reported a position, and the later transfer was declined at an earlier one.

**Cause.** The executor held later writes back only behind a write that found its reservation absent. `EXPIRED` decides
nothing either, so the resend found the outcome of another client's request. For transactions, the gateway had its own
list of commands, with the same hole.

**Fix.** `leaves_id_undecided` derives it from the reply's effect. The gateway's list is gone: it asks the executor not
to log a transaction that leaves an id undecided. See the decision on [resends](../decisions/invisible-resends.md).

**Test.** `WriteBehindALateWriteWithAnIdWaitsForItsReply`, `TransactionThatMustDecideItsIdsLogsAllOrNone`, and the
command `X` of the gateway's simulation.

**Cost.** The writes behind an `EXPIRED` write with an id, and a transaction that decides only some ids, take one more
round trip.
