# A rebuild kept a source whose log nobody could repair

**Found by** a model-labelled tester of storage.

**Symptom.** Only the source retained old segments, and one was damaged. The receiver requested that frame for 90 s, although the checkpoints of four members did not need it.

**Cause.** The source still offered the range, and a source was never replaced once its store files were complete.

**Fix.** An LSN that keeps failing [fails the source](rebuild_stuck_on_bad_sector.md), after 10 s plus the time that the store files would take again. Before the first
checkpoint, that also ends the copy of old segments from that source.

**Cost.** If every member needs a frame that none has, the rebuild keeps changing its source. It could not finish anyway.

**Tests.** `FailedSourceTest.RebuildTakesACheckpointThatDoesNotNeedTheDamagedLog`.
