# A restore lost payloads that an older checkpoint carried

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled review of both changes.

**How it showed.** A site returned with empty disks and an empty location. Its node took a checkpoint while it was still
copying the payloads from before the archive's start. A restore from both locations chose that checkpoint, and named
those payloads as lost.

**Cause.** Two changes before the release of 0.5.0 met: a checkpoint omits payloads that its node lacks, and a restore
goes on without them.

**Fix.** A restore takes each payload segment that its checkpoint lacks from any other checkpoint of the history. So that
one location suffices too, a checkpoint omits payloads only if no reachable member has them. It also takes segments from
the checkpoint that the fill has copied, and another is due if that one has payloads that the newest lacks.

**Test.** `CarriedLogTest.FillsOnlyTheGapsBetweenSegmentsWithOtherBoundaries` and
`CheckpointTest.NodeThatLacksPayloadsTakesThemFromThePreviousCheckpoint`.

**Cost.** In that case the restore reads the header of every log object, and may read every manifest. A returned site's
own checkpoint waits for the copy of those payloads, or of the other location's checkpoint.
