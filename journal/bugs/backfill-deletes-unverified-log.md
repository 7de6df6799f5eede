# The end of a backfill deleted unverified log

**Who found it.** Two model-labelled reviewers, by reading this round's fix of rebuilds. It was not reproduced on real processes.

**How it showed.** The `*.log.unverified` files were deleted when the list of missing log became empty, also if their range had been given up or had arrived as zeros. They can be the last copy.

**Cause.** An empty list was taken as proof of a verified copy.

**Fix.** The node no longer deletes them. The cost is their disk space until the operator does.

**Test.** `FramesAfterTheLastValidOneStayInAFileBeyondTheBackfill`, whose last assertion had required the deletion.

The same review found that a damaged segment which a trim renames during a read was served as zeros. `CopyServer` now repeats that read under the new name. This has no test.
