# Open: a node takes zeros and a zeroed marker for a torn write, and cuts flushed log

**Who found it.** A model-labelled tester of [the same damage on an unopened node](bug-zeroed-marker-lowers-upper-bound.md). 0.2.0 has it too.

**How it showed.** 100 transfers were confirmed while the monitors and dr1 were down. `main` returned empty, and dr2 with one zeroed log block and a zeroed write marker.
dr2 was not suspect and erased the frames after the block. dr1 was promoted, and 95 transfers were absent (2 of 2 runs). With the marker intact, nothing is promoted.

**Cause.** Within `max_write_bytes` of the end, that pattern also fits one write whose sectors reached the disk out of order. Only the marker separates the two.

**Failed attempt.** A prototype called the pattern damage. It fails `PowerLossTest.KeepsFlushedFramesAndNeverRevivesDiscardedOnes`: a plain power loss would then make nodes suspect, and one on every machine could block the recovery.

**Not tried.** Taking the commit LSN of an intact later frame as evidence, which would misjudge only a standby that was catching up.

**Prototype.** It reports damage if an intact later frame records that this node acknowledged more than the cut, and otherwise keeps the cut bytes. The reproduction and `PowerLossTest` pass.

**Test.** `DataEndTest.OpenReportsALossIfFlushedFramesFollowZerosAndTheMarkerIsZeroed` is skipped while it shows the bug.
