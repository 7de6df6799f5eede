# An unreadable sector of the source kept a rebuild from finishing

**Found by** a model-labelled tester of storage.

**Symptom.** After 100 s, the receiver had taken about 80 checkpoints of one source, which failed the read of one table file each time.

**Cause.** The source removed the checkpoint, and the receiver preferred the holder of the same store. Each new checkpoint reset every timer.

**Fix.** `SourceFailureDetector` has one rule for rebuilds and backups. A source fails if it sends nothing new, if one LSN keeps failing, or if it loses three
checkpoints. The copy then takes a new checkpoint from the member that has failed least, which is the same one if no other answers.

| Case | Handling |
|---|---|
| The receiver's disk is full, slow or hung, or the rate limit applies | No source fails, because a change would discard the store files |
| A checkpoint expires after the receiver was absent | No loss is counted 30 s after the last progress |
| A relay | Exempt: its followers would all cross the link, and the primary already replaces it |

One timer on the remaining bytes was rejected. Under load, new log and new files arrive throughout the loop, and a healthy rebuild's remaining bytes can grow.
The first version told local errors by their code, and blamed the source for a full disk whose error had none. Now only invalid or unsupplied bytes count against it.

**Cost.** A source that loses three checkpoints for a passing reason costs a new copy of the store, possibly across the link.

**Tests.** `FailedSourceTest`; `RebuildSourceTest` in the simulator.
