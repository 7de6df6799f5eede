# `archive start` made a gap of log that other nodes held

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester. The simulator's seed 1000027012540 has the same cause.

**How it showed.** The primary was still copying old log after a rebuild, and `archive start` left out the whole stop. In the seed, another node had already uploaded that log beyond the gap's end. The first object after the gap then needed a name that was taken, and both locations failed for ever.

**Cause.** `resume_archiving` took the primary's segments for all the log that exists.

**Fix.** The gap is made [only if no member has the log of the stop](../decisions/archive-gaps.md), and only once every member has reported.

**Test.** `ArchiveTest.NoGapIsMadeOfLogThatThePrimaryIsStillCopying`.

**Cost.** If a member is down, or the primary changes before the decision, the gap needs `archive skip`.
