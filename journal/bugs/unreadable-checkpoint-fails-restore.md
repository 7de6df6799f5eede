# One unreadable checkpoint failed a restore although the other location was intact

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester, on real processes.

**How it showed.** One server answered 500 for the newest manifest, and the restore from both locations ended.

**Cause.** Only a missing or damaged checkpoint led to the next one.

**Fix.** Any failure but a full disk does. If no base is left, the error is that of the read.

**Test.** `RestorableRangesTest.UnreadableCheckpointLeavesTheOtherLocations`.

**Cost.** An outage of more than 30 s during the download can lead to an older checkpoint, and so to a longer replay.
