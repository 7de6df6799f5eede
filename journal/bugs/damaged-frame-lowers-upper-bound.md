# One flipped bit lowered the upper bound of an unopened log

- **Found by** a model-labelled tester of the fixes to unopened nodes.
- **Showed.** dr2's store did not open, and its last segment had a flipped bit. A forced promotion of the stale dr1 was accepted, and gave up the intact frames after that bit.
- **Cause.** The first invalid frame counted as the end of the log. The write marker was read only after an I/O error.
- **Fix.** The end is diagnosed as in a recovery. After damage, [the upper bound](../decisions/unopened-nodes.md) is the marker's, or there is none. A damaged spare leaves none either.
- **Cost.** Such a node is awaited in more cases.
- **Tests.** `DataEndTest.UpperBoundIncludesTheFramesAfterADamagedOne`, `DataEndTest.BoundsHoldAfterRandomDamage`.
