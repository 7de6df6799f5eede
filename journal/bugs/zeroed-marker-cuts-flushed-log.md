# A node took zeros and a zeroed marker for a torn write, and cut flushed log

**Who found it.** A model-labelled tester of [the same damage on an unopened node](zeroed-marker-lowers-upper-bound.md). 0.2.0 has it too.

**How it showed.** 100 transfers were confirmed while the monitors and dr1 were down. `main` returned empty, and dr2 with one zeroed log block and a zeroed write marker.
dr2 was not suspect and erased the frames after the block. dr1 was promoted, and 95 transfers were absent (2 of 2 runs). With the marker intact, nothing is promoted.

**Cause.** Within `max_write_bytes` of the end, that pattern also fits one write whose sectors reached the disk out of order. Recovery used only the marker to separate the two.

**Failed attempt.** A prototype called the pattern damage. It fails `PowerLossTest.KeepsFlushedFramesAndNeverRevivesDiscardedOnes`: a plain power loss would then make nodes suspect, and one on every machine could block the recovery.

**Rejected.** The commit LSN of a later frame as evidence: other nodes can have committed it, so it misjudges a lagging standby's torn write.

**Fix.** Each frame records the LSN that each member had acknowledged. If a valid frame after the zeros records more than the cut for this node, the node had flushed that log, and recovery reports damage.
No torn write can produce that, unless the node had already lost acknowledged log and was fetching it again. It is then suspect already, or should be.

**Cost.** No format of existing files changes. A torn tail without a marker is read once more.

**Tests.** `DataEndTest.OpenReportsALossIfFlushedFramesFollowZerosAndTheMarkerIsZeroed`, `NodeStorageTest.ZerosBelowItsAcknowledgedLsnAreDamageExceptAtLevelReceived`,
and `DataEndTest.PowerLossDuringAcknowledgedWritesIsNoLoss` for the opposite error.

## What remains

There is no evidence if no later frame records the flush: the damage is in the last round trip before the log ends, or the node lagged, was no voter, or has since adopted another epoch.
The files are then byte for byte those that a power loss leaves if the same frames are one write, whose zeroed sectors do not reach the disk. No rule that reads them can separate the two.
A second marker would only raise the number of sectors that must be zeroed. The node is not suspect, and erases the cut bytes: a copy of them [caused two other bugs](torn-tail-copy-fills-disk.md).
`DataEndTest.OpenReportsALossIfNoFrameAfterTheZerosRecordsTheFlush` is skipped while it shows this.

## Outcome in 0.4.0

Fixed. Unwritten space holds a pattern, so zeros are damage. They start a faulty range, for which a recovery waits.
Tests: `test_zeroed_block_and_marker_do_not_pass_for_a_torn_write`, `NodeStorageTest.ZeroedBlockAndMarkerAreAFaultyRangeAndNoLoss`.
The design is in [repair-in-place.md](../decisions/repair-in-place.md).
