# POSITION inside a resent transaction was a later position

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** After a switchover, one `EXEC` reply had its transfer at `2-462742` and `POSITION` at `2-465250`. A
`LOG.READ` from there skipped 19 transactions.

**Cause.** The second execution logged nothing, so `POSITION` was the session's position, which covers everything that
the repetition read.

**Fix.** `Request::get_transaction_position` returns the newest record that decided one of the transaction's ids, on
direct connections too. If the reply shows a later payload expiry, the position still covers that. A first version
dropped this exception, and a model-labelled review found that it brought [an earlier
bug](position-misses-expiry-in-log-read.md) back. See the decision on [resends](../decisions/invisible-resends.md).

**Test.** `RepeatedTransactionHasTheReplyOfItsFirstExecution`.

**Cost.** None.
