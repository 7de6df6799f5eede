# Open: zeros and a zeroed marker hide the frames in the damaged frame's last sector

**Who found it.** A model-labelled tester of [the fix for torn frames with zeros](bug-torn-write-removes-upper-bound.md), which reopened this part of [an earlier bug](bug-zeroed-marker-lowers-upper-bound.md).

**How it showed.** `main` was destroyed and dr1 was stale. dr2 had a damaged `MANIFEST`, a zeroed sector in one frame and a zeroed marker. `promote` succeeded without the two intact transfers that followed, and reported that loss (2 of 2 runs).

**Cause.** `diagnose_segment_end` measures the data after the frame in whole sectors, and so ignores up to 512 bytes.

**Prototype.** Comparing the exact end of the nonzero bytes passes the reproduction.

**Test.** `ShortFrameTest.UpperBoundIncludesAFrameInTheLastSectorOfAZeroedOne` is skipped while it shows the bug.
