# A reset gave up the only remote copy of the newest writes

**Found by** a model-labelled tester of request histories.

**Symptom.** dr2 lagged by 0.4 s, dr1 reset under load, and `main` was then destroyed. About 50 confirmed transfers were in the log of neither remote node.

**Cause.** `ResetGuard` compared the other copy with the position of 0.5 s ago, while the node acknowledged until its reset.

**Fix.** The approval compares the other members with the end of the node's log at that tick, and the node appends nothing afterwards. So that they can reach it, the node pauses its log
once all conditions hold for its end of 1 s ago: a standby fetches nothing, and a primary admits no write. After 1 s the two ends are equal, so the pause ends in the reset or in a further wait.

**Cost.** Writes that need this node can wait up to 1 s for each attempt. Under load, a node does not reset while the other copy lags by more than 1 s.

**Tests.** `ResetGuardTest.RunningNodePausesUntilItsWholeLogIsVerifiedAndInTheOtherSite`, `PauseEndsIfTheOtherSiteDoesNotCatchUp`. `test_store_that_is_corrupt_at_a_read_is_replaced` resets under load.
