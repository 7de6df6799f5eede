# One failed request restarted a whole checkpoint

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** With 5% of the requests failing, a location had no checkpoint after 100 s, and `archive status` passed. The other had one after 5 s.

**Cause.** Any error ended the upload, and the next attempt read every chunk again. A change of the uploader ended it too.

**Fix.** Each request is repeated up to ten times. The node that began a checkpoint [finishes it](../decisions/archive-checkpoints.md). The status reports a location that cannot restore its end.

**Test.** `CheckpointTest.UploadFinishesAlthoughOneRequestInTwentyFails`, and `test_checkpoint_continues_after_a_change_of_uploader`.

**Cost.** During an outage, the store's checkpoint keeps its files for up to 100 s longer. `ArchiveEntry.checkpoint_uploader` needs feature level 2; below it, the new uploader starts a checkpoint of its own as well.
