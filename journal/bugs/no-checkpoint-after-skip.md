# No checkpoint followed `archive skip`

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** A checkpoint was uploaded between the damaged segment and the skip. No other followed for 6 hours, every check passed, and a restore failed.

**Cause.** The uploader compared only the checkpoint's LSN with the gap's end. That checkpoint did not carry the gap's payloads.

**Fix.** The uploader [asks what the location restores](../decisions/archive-checkpoints.md), and reports the answer.

**Test.** `CheckpointTest.CheckpointIsDueIfTheNewestPrecedesTheSkipOfEarlierLog`.

**Cost.** The uploader lists its location every 10 s, or less often if that takes over 0.5 s.
