# Tests that changed with the evidence of damaged disks

[The decision](../decisions/evidence-of-damaged-disks.md) changed these on purpose. Their author also wrote the code, and nobody has reviewed them yet.

| Old test | Why | Replacement |
|---|---|---|
| `ScanTest.WhollyZeroedSpareIsDamage` | It renamed a flushed segment to a spare by hand, which a power loss can no longer do | `ScanTest.ZeroedSegmentIsDamageAfterAnyPowerLoss` asserts the same bound after simulated power losses, also with a damaged `salt` or a zeroed end of the preceding segment |
| `ScanTest.WrittenSpareWithoutAHeaderContinuesACleanLog`, `ScanTest.WrittenSpareWithoutAHeaderRemovesTheBoundOfADamagedLog` | Only a directory of an earlier release can have flushed frames in a spare | The tests of the same names in `LegacyLogTest`, with the same bounds. `ScanTest.DamagedSparesDoNotChangeTheBound` covers a current directory |
| `LogTest.SegmentChangeWithPreparedSegmentAddsOnlyRename`, `SegmentPreparerTest.FastLogChangesSeveralSegmentsWithoutAllocatingAndSurvivesPowerLoss` | A change of segment now syncs the directory | Both still assert an exact number of operations, which is one higher for each segment. The first is now `SegmentChangeWithPreparedSegmentAddsOnlyADurableRename` |
| `test_replaced_segment_supplies_the_only_copy_when_its_read_error_ends` | It required the wait for `attest` that was the bug | `test_recovery_needs_no_attestation_when_the_read_error_of_a_replaced_segment_ends` has the same faults and checks the same values, and no longer expects a failure |
