# The archive's lag restarted at 0 with each epoch

**Who found it.** It was a known issue, which a model-labelled tester reproduced on real processes.

**How it showed.** A bucket had refused a small transfer for 15 s. After a switchover, the lag was 0 and `archive status` exited with 0.

**Cause.** A new primary counted up to 64 KiB of unarchived log as one write at its start, because so little may be only trim records.

**Fix.** It inspects those frames, and dates each write by its log time. A frame that is not cached counts as a write that followed the last object at once. The first version did that only at its start, and showed 13.8 s for 15 s, because log time advances only with a frame. It now repeats that as log time advances in its first 10 s.

**What remains.** Until the new epoch has logged a frame, the lag omits the time between the last frame and the epoch's start. That is about 100 ms if writes are possible. The test first asserted at the first status, failed there with 3.4 s, and now asserts after that frame. Passing the primary's wall clock to the coordinator would end it.

**Test.** `ArchiveTest.LagOfASmallWriteContinuesInANewEpoch`.

**Cost.** A primary that has just restarted in an idle cluster can report a long lag until its first object is uploaded.
