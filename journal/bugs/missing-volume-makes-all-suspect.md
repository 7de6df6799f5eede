# A start without the log volumes left every node suspect

**Found by** a model-labelled tester of the fixes to storage.

**Symptom.** Every node started once with an empty `log/`. None reset, but after the intact volumes were mounted all stayed suspect, and only a forced promotion was left.

**Cause.** `NodeStorage::open` saved the suspicion before the reset guard had decided anything. With both volumes missing, the node opened as an empty one, and its registration made it suspect.

**Fix.** Only the reset saves the suspicion, before it moves anything. A waiting node acknowledges nothing, and the log records any loss in `log/data-loss` before it cuts a file,
so the same files lead to the same verdict at the next start. A node that is not suspect, but has an empty log without `log/owner`, now waits too.

**Cost.** A node that keeps its `state` but gets two new volumes waits for the guard, as one with a new log volume did already.

**Related.** [A missing store volume](missing-store-volume-cuts-log.md) and [an unfinished flush](missing-log-volume-marks-store-corrupt.md).

**Tests.** `test_cluster_recovers_after_a_start_without_its_volumes`, `NodeStorageTest.UnmountedLogVolumeNeedsAResetButLeavesNoSuspicion`.
