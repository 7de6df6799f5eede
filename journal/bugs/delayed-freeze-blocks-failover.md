# A delayed freeze blocked the failover after the loss of `dr`

**Who found it.** A model-labelled tester of [the fix for a cycle of freezes](freeze-saves-cause-next-freeze.md), which caused it.

**How it showed.** `dr` returned from a pause, and was lost before it acknowledged the end of the freeze. The primary was killed 4 s later, and no node was promoted (6 of 6 runs).

**Cause.** The primary excused 6 s of silence after every freeze, without evidence of slow saves.

**Fix.** It does so only after a freeze that began within 6 s of an earlier one's end.

**Cost.** A cycle has one more freeze before it ends. If `dr` is lost just as it returns for the second time in a row, the [wait for the primary or `dr`](no-failover-primary-and-dr.md) still applies for 6.3 s instead of 1.5 s. The cycle was worse, because it needed only one fault and never ended.

**Test.** `SlowAmendmentSaveTest.SiteLossAtTheEndOfAFirstFreezeFreezesWithoutExtraDelay`.
