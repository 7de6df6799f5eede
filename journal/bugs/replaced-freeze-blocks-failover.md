# A replaced freeze blocked a failover

**Found by** a model-labelled tester of the fixes to voters. It was a regression of the [change of witnesses](no-failover-with-outdated-freeze-witnesses.md), and was never released.

**Symptom.** `dr` was lost. Later `main3` and `main4` paused for 3 s, and `main1` and `main2` crashed meanwhile. Both survivors had every confirmed
write, but neither was promoted. A cut of only the direction from those two to `main1` had the same effect.

**Cause.** The primary replaced the freeze of `main2`, `main3` and `main4` by one of `main2` alone, and ended the first as soon as `main2` had saved the second.
The former witnesses still received that amendment. They saved the end of the only freeze that they could report.

**Fix.** While the rule cannot be met, a freeze ends only when a later one that includes all of its witnesses has been saved. So a standby that saves the end of its
freeze is a witness of another one in the same amendment. If a listed set of witnesses becomes the healthy set again, its freeze is reused with its sequence.
The list is limited to 32 freezes, which five standbys cannot reach; beyond that, the one that was current longest ago ends.

**Safety.** The recovery quorum and the condition for confirming are unchanged, and hold for each freeze alone: a recovery needs more than half of its witnesses
fenced while they hold it, and the primary needs half of them to have saved its end. The fix only delays ends. A listed freeze has not ended, so the primary
has confirmed nothing since it was issued, and its LSN is still the commit LSN. That also covers a reused freeze, which was listed without a break.

**Rejected on paper.** Ending no freeze until the rule can be met. A freeze of `main2` alone would then outlive the return of `main3` and `main4`, and if `main2` failed later,
writes could not resume without a monitor.

**Cost.** An amendment can list more than two freezes. Half of the witnesses of a freeze that was kept must be reachable when the rule can be met again, or a monitor must start a new
epoch; before, they could have saved its end earlier. The format is unchanged.

**Tests.** `FormerWitnessesThatReceiveHeartbeatsKeepTheirFreeze` and `FreezeWithFewerWitnessesEndsWhenTheOthersReturn` in the simulator's `voter_view_test`.
