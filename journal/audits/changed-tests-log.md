# Changed tests of the log

Opening a log no longer truncates it, and frames have version 2. These tests described the old behavior. All are in `tests/unit/log/` unless a path is given.

| Old test | Why it changed | Replacement |
|---|---|---|
| `RecoveryTest.*` (`recovery_test.cpp`) | Its table ended in a cut | `ScanTest.*`. Each case also asserts the exact bound, and that the open writes nothing |
| `RecoveryTest.UnwrittenSectorInLastWriteIsTornAndLaterFramesNeverReturn` | It zeroed the sector, which is damage now | `PatternInTheFirstInvalidFrameIsATornWrite`, `ZeroedSectorInTheLastWriteIsDamage` |
| `RecoveryTest.NodeKeepsFramesAfterDamageInOtherFiles`, `LossIsReportedAfterPowerLossAtEveryStepOfRepair` | No quarantine or loss record | `FaultyRangeTest.PeersSendOnlyTheDamagedFrames`, `PowerLossesDuringARepairLoseNoFrameAndNeverLowerTheBound` |
| `RecoveryTest.DataBeyondOneWriteIsDamage`, `FileCutInsideSectorIsDamage`, `RestartMarksLastWriteAsFlushed` | These proofs of damage are needless: everything without proof of a torn write is damage | `FileThatWasCutHasNoBound`, `ZeroedSectorInTheLastWriteIsDamage` |
| `RecoveryTest.LogThatEndsBelowScanStartKeepsItsPrefix`, `MissingLogStartsEmptyAtScanStart` | The end is never below the scan start now | `LogThatEndsBelowScanStartHasNoBoundEvenWithThePatternThere`, `KeptSegmentBecomesLastWhenLaterOnesAreMissing`, `LogWithoutSegmentsHasNoBoundAtEveryOpen` |
| `DamageToleranceTest.LaterUnreadableBlockIsDamageAndItsFileIsKept`, `UnreadableSpareIsDamage` | No cut | `ScanTest.UnreadableBlockIsDamage`, `WrittenSpareWithoutAHeader*`, `FaultyRangeTest.RepairKeepsTheOtherFramesOfAnUnreadableBlock` |
| `DamageToleranceTest.UnreadableDiskFailsTheOpenAndCutsNothing`, `OpenCutsNothingWithoutTheApprovalAndSkipsWithoutAsking`, `BlockThatIsReadableAtTheApprovalIsNotCut` | No approval; a read error does not fail the open | `FaultyRangeTest.ReadErrorThatEndsNeedsNoPeerAndSavesNoBound` |
| `DamageToleranceTest.LastBlockThatFailsAfterTheScanIsNotOverwritten` | The first flush, not the open, rewrites that block | The same name. It also checks that the log stays whole |
| `end_position_test.cpp`, `short_frame_test.cpp` | The module is deleted | `ScanTest.*`, and the segment fuzzer's check of the bound |
| `fetched_tail_test.cpp`, `quarantined_log_test.cpp` | The modules are deleted | `FaultyRangeTest.*`; `LegacyLogTest.*` for files that 0.3.0 left |
| `PowerLossTest.KeepsFlushedFramesAndNeverRevivesDiscardedOnes` | It asserted that a power loss is never damage. Without a prewrite, a torn write can now be a faulty range | Same seeds. That assertion is replaced by a limit on the range, so it is weaker on purpose. The final flipped bit can now hit the last write, and the bound must be exact. The smallest frame has 68 bytes instead of 64 |
| `LogTest.PrewritesNothingUnlessTheFlushPermitsIt`, `BacklogFillsASmallSegmentWithOneWrite` | They counted the writes that moved from the open to the first flush | One empty flush precedes the count |
| `FrameTest.*`, `FrameBuilderTest.*` | Version 2 is valid, and the header has 8 more bytes | Version 3 is the unknown one. The flipped bits now include payloads and their tables |
| `tests/unit/store`: `RecordTest.MatchesTheDocumentedLayout` | New layout | Both layouts: it and `DecodesThePayloadsOfEarlierReleases` |
| `tests/fuzz/segment_fuzzer.cpp` | No cut | It exempted every edit of the last segment; now only its deletion. Its truncation no longer extends a file: cutting and then extending one restores unwritten space, which no reader can tell from an earlier state |
| `tests/fuzz/frame_fuzzer.cpp` | `append_record` cannot rebuild a frame of version 1 or one with payload tables | `cut_frame` must reproduce each frame, and cut it at each record |
