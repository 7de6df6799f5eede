# A long wait for reports blocked the failover after the loss of `dr`

**Who found it.** A model-labelled tester of [the fix for slow saves of a fence](slow-fence-save-keeps-primary-that-cannot-commit.md), which caused it.

**How it showed.** `dr` was lost just as the replacement of a slow primary was claimed. The primary was killed 5 s later, while the recovery still waited, and no node was promoted (3 of 3 runs).

**Cause.** The recovery waited 6 s for every silent node, also for one with a fast disk.

**Fix.** It does not wait for a silent node whose last status reported flushes of under 100 ms.

**Cost.** With slow disks in `dr`, or none of their flushes measured, the [wait for the primary or `dr`](no-failover-primary-and-dr.md) still applies for 6.6 s in that sequence. The earlier bug was worse, because it stopped writes without end while every node ran.

**Test.** `SlowFenceSaveTest.RecoveryDoesNotWaitForSilentNodesWithFastDisks`.

**Outcome in 0.4.0.** The guess from flush times is gone, and so is its cost: a node that saves is heard, so no silent node is awaited. See [the decision](../decisions/saves-and-record-updates.md). The test is now `ReplacementOfASlowPrimaryDoesNotWaitForSilentNodes`.
