# A new location showed the old one's checkpoint

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** After a replacement, `archive status` and `doctor` named a checkpoint that the location did not have.

**Cause.** Three classes held the time, and the primary kept its maximum.

**Fix.** The time is part of one report, which the uploader derives from the objects and tags with the location's id. The primary keeps only the last report.

**Test.** `ArchiveTest.StatusShowsTheLastCheckpointReportOfTheCurrentLocation`.

**Cost.** None.
