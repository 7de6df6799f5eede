# A position of an epoch that the cluster never had was not refused

**Who found it.** A model-labelled tester, on release 0.4.0.

**How it showed.** `AFTER 41-100331 ACCOUNT.GET a` got `TRYAGAIN` in epoch 1. A gateway held it for 30 s, and then gave
`NOQUORUM` to the transfer behind it.

**Cause.** Even the primary waited for that epoch. And a gateway failed a connection's whole queue when its first
request timed out.

**Fix.** The primary answers `BADPOSITION` after a read barrier. While the primary accepts writes, reads that time out
no longer fail the writes behind them. See the decision on [verdicts](../decisions/typed-verdicts.md).

**Test.** `PrimaryRefusesALaterEpochOnceItHasConfirmedItsOwn`, `HoldTimeoutOfAReadSparesTheWritesOfAWritableCluster`.

**Cost.** None.
