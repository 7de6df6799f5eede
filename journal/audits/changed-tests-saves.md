# Tests that changed with background saves and record updates

[The decision](../decisions/saves-and-record-updates.md) changed these. Their author also wrote the code, and nobody has reviewed them yet.

| Old test | Why | Replacement |
|---|---|---|
| The simulator's `set_save_delay` paused the process | A save no longer blocks | It delays each save and the state volume's probe. `add_flush_stall` now also stalls the save of a fence, which took no time before |
| `SlowFenceSaveTest.RecoveryWaitsForSilentNodesOnlyUntilTheSaveTimeout`, 7 s | A node that saves is not silent | `RecoveryDoesNotWaitForSilentNodes`, 2.5 s. `RecoveryWaitsForSavingNodesOnlyUntilTheyReportAFault` has the old steps, but is **weaker by design**: a node that is heard saving is awaited for up to 10 s instead of 6 s, and the activation must follow its fault within 0.5 s. It first kept the limit of 7 s, and failed that once stalled nodes were awaited |
| `SlowFenceSaveTest.RecoveryDoesNotWaitForSilentNodesWithFastDisks` | Its nodes were silent only because they saved | `ReplacementOfASlowPrimaryDoesNotWaitForSilentNodes` pauses them at the claim; the same limit |
| `SlowFenceSaveTest.RepeatedRecoveryWaitsForDisksThatWereFast`, which allowed a failed first attempt | No guess is left to fail | `FirstRecoveryWaitsForDisksThatWereFast` |
| `SwitchoverWaitsForASlowSaveOfTheFence`, `RecoveryWaitsForDisksJustBelowTheStallTimeout` and `RepeatedCopiesDoNotDelayAFailoverOnAVerySlowLink`, expected failures | The bugs are fixed | The same tests, which also demand a confirmed write. The last one's limit fell from 11 s to 1 s |
| `MonitorTest.FirstPrimaryDependsOnNeitherALoadingStoreNorASlowSave`: the node sent nothing for 1.5 s | A node that saves sends statuses | It sends statuses without a report for 3 s. A preferred node that is silent for 1 s is no longer awaited |
| `ReplicaFixture` saved a fence or an epoch within the call | Those saves are jobs now | The fixture runs them after each record and tick. `SlowSaveTest` covers the time in between |
| `IdentityTest.SlowSaveOfAViewDoesNotReplaceALaterPromise` caught `overwrite_newer_state` | Saves no longer overlap, except at a shutdown | The test stays. `SlowSaveTest.EarlierSaveDoesNotReplaceThatOfAShutdown` catches the mutation |
| `RestartedEvidenceTest.DelayedTruncationOfAVoidTailDoesNotBlockAFailover` read the void tail's end from the status | The status no longer counts a void tail as received | It reads the storage |
| `DegradedControlPlaneTest`'s `lose_main_after_restart` stalled the whole disk, and expected the node to save its new token | That save ignored the stall only because it took no time | It stalls only the log |
| `OperationTest.ForcedPromotionFailsIfItsHolderDiesAndSucceedsOnRepetition` expected a success if the whole log was in flight when its holder died | New timing reached that branch for one seed. The product rightly refuses there, because the holder is not named as destroyed | A small window keeps most of the log from being in flight, and the failure is now required |
| `FaultyRangeTest.PrimaryRestartsOnlyForDamageThatIsNotCommitted` damaged the first uncommitted frame after 200 ms | With new timing, one seed had that frame in the log's last block. The next flush rewrote it, so no damage was left | It first waits until a block of log follows the frame; the same assertions |
| The mutations `activate_after_last_report`, `wait_for_fast_disks` and `trust_old_flush_time` | Their guards are deleted | None |
