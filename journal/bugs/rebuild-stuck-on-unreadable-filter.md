# An unreadable file of the id filter kept a rebuild from finishing

**Found by** a model-labelled tester of the operator's tools.

**Symptom.** A sector of the source's `filter-000000.part` failed with `EIO`. The receiver took 60 checkpoints in 70 s.

**Cause.** Every checkpoint linked the same file, no scrubber reads it, and the receiver kept its source.

**Fix.** The source omits that version of the file from later checkpoints, so even the only source delivers. A receiver also
[leaves a source that loses checkpoints](rebuild_stuck_on_bad_sector.md).

**Cost.** The receiver scans the transfer ids at its first start.

**Tests.** `CopyServerTest.NextCheckpointOmitsAnUnreadableFileOfTheIdFilterOnly`.
