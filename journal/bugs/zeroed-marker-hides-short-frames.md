# Zeros and a zeroed marker hid the frames in the damaged frame's last sector

**Who found it.** A model-labelled tester of [the fix for torn frames with zeros](torn-write-removes-upper-bound.md), which reopened this part of [an earlier bug](zeroed-marker-lowers-upper-bound.md).

**How it showed.** `main` was destroyed and dr1 was stale. dr2 had a damaged `MANIFEST`, a zeroed sector in one frame and a zeroed marker. `promote` succeeded without the two intact transfers that followed, and reported that loss (2 of 2 runs).

**Cause.** `diagnose_segment_end` measured the data after the frame in whole sectors, and so ignored up to 512 bytes.

**Fix.** It compares the exact end of the nonzero bytes.

**Cost.** That of the earlier bug now also applies to a torn write that ends within a sector of its invalid frame.

**Test.** `ShortFrameTest.UpperBoundIncludesAFrameInTheLastSectorOfAZeroedOne`.
