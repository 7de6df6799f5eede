# The change feed is stuck after old payloads are lost

**Status.** Open. The script still showed it on a build of 0.5.0. No fix has been tried.

**Who found it.** A model-labelled tester, on release 0.4.0, with real processes.

**How it shows.** `dr` was destroyed and returned, and `main` was destroyed before `dr` had the old payloads. A consumer
then got `TRYAGAIN` from every node for the 45 s observed, even with `NOPAYLOAD`, and no reply named a position to skip
to. Its 100 unread transfers had no payloads, and were gone from the feed too.

**Cause, inferred.** A rebuild defers all log below its checkpoint, and not only the payloads.
`CommittedLog::find_retained_lsn` never treats a missing range as trimmed.

**Where else to look.** `audit` of such a transfer has lost its evidence too.

**Test.** [Its script](../../tests/reproductions/storage/change-feed-stuck-after-payload-loss.py), which `test_open_bug`
runs as an expected failure.
