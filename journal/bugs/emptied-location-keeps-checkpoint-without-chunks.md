# A location that was emptied during a checkpoint kept a manifest without chunks

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** The status showed that checkpoint, no other was uploaded, and a restore from the location failed.

**Cause.** The manifest was written without a look at the location, and its name alone counted as a checkpoint.

**Fix.** The upload lists its chunks before it writes the manifest, and ends when the location's id changes. A checkpoint [counts only if it restores](../decisions/archive-checkpoints.md).

**Test.** `CheckpointTest.LocationThatLosesAChunkDuringTheUploadGetsNoManifest` and `CheckpointIsDueIfTheNewestLacksAChunk`.

**Cost.** One listing of the month's chunks for each checkpoint.
