# A node often did not report that its repair was blocked

- **Found by** the simulator, with seed 1237.
- **Showed.** Every copy of a frame was damaged, but the monitor named no remedy, because one node still seemed to be repairing.
- **Cause.** Each attempt requested the whole faulty range. The source refused the part beyond its log, and so was not asked again for a second. A late part of the damaged frame then cleared its failure for that time. The first guess, that the [combination of copies](n11-frame-is-not-combined.md) was pending, was wrong: a debugger showed none at that time.
- **Fix.** After a damaged copy, the node requests only that frame.
- **Test.** `OnlyTheDamagedFrameIsRequestedAgain`.
- **Cost.** None. The report can still lapse for the round trip of an attempt, if the frame needs several requests.
