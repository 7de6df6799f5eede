# One crash during the copy of old payloads made a node replace its intact store

- **Found by** a model-labelled tester.
- **Showed.** A rebuilt node was killed during a flush, and then reported `its store did not fit its log`.
- **Cause.** The same as in [the failed failover](crash-during-backfill-blocks-failover.md).
- **Fix.** The same.
- **Test.** `StoreDeletionCheckTest.AllowsOnlyWhatTheLogCanReproduce`.
- **Cost.** None.
