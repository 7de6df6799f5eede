# A repair copied frames from another epoch of the same number

**Found by** a fixer as a lead.

**Symptom.** etcd was restored from a snapshot, and `dr` started epoch 3 again while `main` was cut off in its own epoch 3. The monitors and both primaries stopped, and the link returned. `dr2` found a damaged frame
at an LSN where a frame of `main` also began, and replaced 290 KiB of its confirmed log with that of `main`. This showed in four of six runs with aligned frames, and in none of five after the fix.

**Cause.** The history id has no claim, and the repair checks only a frame's epoch number. A primary reveals the conflict by sending its record to every standby, but standbys send none to each other.

**Fix.** A node's requests for a repair or a rebuild carry 32 bits of its last epoch's claim id. A holder serves them only if its own history has that claim. A partial copy is still kept across epochs.

**Cost.** `HistoryId` has one more field. A holder that has not yet adopted the caller's epoch refuses until it has.

**Not covered.** A rebuilding node that is still in a common epoch can copy from a holder that is ahead of it, and later adopt the other history. In five other runs with a partial rebuild, nothing was mixed.

**Test.** `CopyServerTest.RefusesACallerWhoseEpochIsFromAnotherClaim`.
