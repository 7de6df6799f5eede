# A rollback during uploads left a hole that counted

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled review found it by reading (N2), and a model-labelled tester reproduced it.

**How it showed.** A bucket lost its newest object while the next one was in flight. It counted as complete, and every node trimmed that log.

**Cause.** An upload checked only the object that had counted when it began, and the probe only the newest one.

**Fix.** Each probe checks all objects since the last probe, and each node [checks the objects before a trim](../decisions/archive-trim-evidence.md). Either rewinds the location.

**Test.** `ArchiveTest.UploaderNoticesTheLossOfAnObjectBeforeItsLastOne`.

**Cost.** The uploader makes two more small reads for each object.
