# One checkpoint from a clock that was ahead hid overdue checkpoints

**Status.** Fixed in 0.5.0.

**Who found it.** A model-labelled tester.

**How it showed.** `doctor` said `ok`, with a date 60 days ahead, while every checkpoint failed.

**Cause.** The primary kept the maximum of the reported times, and `doctor` accepted a negative age.

**Fix.** The uploader ignores a time that is over a minute ahead of its clock, and the primary keeps only the last report. `doctor` does not call such a time recent.

**Test.** `CheckpointTest.TimeInTheFutureNeitherPostponesNorHidesALaterCheckpoint` and `ArchiveTest.StatusShowsTheLastCheckpointReportOfTheCurrentLocation`.

**Cost.** None.
