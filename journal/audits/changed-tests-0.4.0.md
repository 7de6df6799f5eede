# Tests that changed in 0.4.0

A fault test may be replaced only by one as strict, unless the design changes the behavior on purpose. This is a model-labelled review, by a reviewer who wrote none of the changes,
of `tests/` between release 0.3.0 (`aae5ae8`) and `0ffdce75`. The verdicts come first. The authors' own lists follow, and a row that no verdict names is accepted. [The gateway](#the-gateway) had a separate review.

The reviewer read the changes to the cluster tests, the directed simulations, the fuzzers of the log, the planner's unit tests and the black-box checks, and compared the names of all tests: 226 of 1,672 are gone.
The rewritten oracles of the simulator and the other unit tests were judged only from their names and the lists below.

## Verdicts

| Change | Verdict |
|---|---|
| `test_forced_promotion_is_refused_while_a_node_runs_without_its_log` named the running node as destroyed, and was refused for that reason. The lists called it the same test | **Restored, and it found [lost data](recovery-review.md#findings).** It names only `main` again, and runs the real command |
| `ForcedPromotionTest.KeepsAnUnopenedLogWhoseEndIsUnknown` was replaced by a test of a node that cannot report | It hid the same bug. **Restored** by the row above |
| No test of a hidden log had a bounded range beyond the other logs, for which [0.3.0 waited](../bugs/bad-sector-on-standby-blocks-power-loss-recovery.md#what-remains) | **Added, and it found [lost data](recovery-review.md#findings).** `test_hidden_log_with_the_only_copy_is_awaited[c1-sector]` |
| `PowerLossTest` allowed a faulty range at every open | **Restored as far as the design allows.** A write into space without the pattern must look like damage. A faulty range now needs a power loss or a failed sync during a write or a truncation, and there must be fewer than a tenth as many as torn tails |
| The segment fuzzer's truncation stopped extending files after a failure, and an input that deleted the last segment checked nothing. The list omits the second | The failure was no bug: a last segment that ends in a hole equals an older disk, and 0.3.0 exempted every edit of that segment. But the change gave up more than that. **Restored:** it extends files again, and those two cases skip only the check of the bound |
| The check of `can-stop` with a corrupt store was dropped, "because the node keeps counting for commits" | The product still refuses, and nothing tested it. **Restored** as `ReportTest.CanStopCountsNoCorruptStoreAsASpare` |
| `test_swap_before_the_first_open_loses_nothing` starts every node, and no longer only four. Not listed | Accepted. The upgrade needs every member, and unnamed directories cannot be attested. The test now also tries `attest` |
| The three rows marked "weaker, by design" under [the monitor](#the-monitor) | Accepted. A former voter stays eligible for 10 minutes, and a rebooted node needs proof; the design accepts both waits. Each replacement still requires the recovery once its proof exists |
| The test of a deposed primary asserts only the end of the split | Accepted. The old test was expected to fail, and [the proof](recovery-review.md#the-proofs) holds |
| A node whose start hangs can be named as destroyed. 0.3.0 refused that | Accepted. It answers nothing, and it still blocks the promotion unless it is named |
| Two cases of `test_writes_resume_after_a_power_loss_although_a_standby_cannot_read_its_log` run `attest` | Accepted. Both were expected to fail in 0.3.0, and the case that passed still needs no attestation |
| The tests that ended a freeze without a monitor | Accepted. Only etcd ends a freeze, by design |
| `test_damaged_node_is_no_evidence_for_promotion` accepts "damaged" in place of "suspect" | Accepted. It still requires that no epoch starts, and verifies every transfer |
| The frame fuzzer uses `cut_frame`, and no longer the builder | Accepted. `cut_frame` recomputes the prefix, so the comparison can fail. The builder's own round trip is left to `FrameBuilderTest` |
| Four pinned seeds of the simulator are gone, and `make test` runs 100 seeds for each core, not 150 | Accepted. New faults changed what those seeds do, and directed tests replace them. The smaller count is a real loss of coverage in each run |
| After a failure, `test_standbys_return_and_restart_without_monitors_and_etcd` waits until every open view counts a returned node, before the other one fails | Accepted. The first port waited only for the view's issue. 0.3.0 waited for a log line that followed the standbys' save, which is the same point as now |
| After a failure, `wait_for_remedy` in the new `test_attest.py` also waits until the monitor has heard each started node | Accepted. It adds a condition, and changes no assertion or timeout |

`test_previous_release_refuses_upgraded_data_and_backups` is skipped unless `SITELOG_PREVIOUS_BINARY` is set, and no script sets it. It passed in this review.

## The guard and views

Views replace voter requests, amendments, admissions and freeze witnesses. Two behaviors changed on purpose: only etcd ends a freeze, and
the primary freezes only while etcd answers a monitor. Tests that changed only in how they read the voters are not listed.

### Simulator

| Old test | Why it changed | Replacement |
|---|---|---|
| `VoterViewTest.HungRemoteDisksDoNotBlockAFailover` | It required that `dr1` saved no amendment, since a save blocked its core thread | The same test requires that etcd holds the freeze |
| `StandbysBelowMinFreeBytesAcceptNoLogUntilSpaceReturns` | It killed the monitors during a freeze | The monitors stay. `FreezeHoldsUntilEtcdHasALaterView` covers their absence |
| `StandbyThatReturnsDuringAFreezeBecomesAWitness`, `WitnessesThatFailedEarlierDoNotBlockAFailover`, `FailedWitnessStillCounts...`, `CrashDuringAChangeOfWitnesses...`, `FormerWitnessesThatReceiveHeartbeats...` | There are no witnesses | Renamed, with the same faults and limits |
| `ReplacedFreezeHoldsUntilItsOwnWitnessesStoreItsEnd` | Standbys no longer end a freeze | `FreezeHoldsUntilEtcdHasALaterView`, and `PrimaryViewTest.OnlyEtcdEndsAFreeze` |
| `FreezeWithFewerWitnessesEndsWhenTheOthersReturn` | It killed the monitors during a freeze | `SuccessiveFreezesEndWhenTheRemoteSiteReturns`, with monitors |
| `FreezeEndsWithoutMonitorsAfterItsFirstWitnessFails` | The same | `FreezeEndsAfterItsOnlyVoterFails`, with monitors. `WritesResumeWithoutMonitorsAfterTheOnlyReachableStandbyFails` is unchanged |
| `ReportsOfDifferentFreezesAreNoQuorum` | Any node with a freeze's commit LSN is now a quorum | `FreezeIsNoQuorumForANodeThatLacksItsCommitLsn` |
| `StandbyWithADiskOfAnEarlierEpochIsNoEvidence` | There are no suspects | It requires that the node knows of a loss |
| `StandbyFromAnotherClaimOfTheSameEpochIsNotAdmitted` | There are no admissions | `...DoesNotCount` also requires that no write is confirmed with it |
| `LongRouteTest` | The count of voter changes is gone, and a view may drop a successor | It checks the voters in etcd on every tick |
| `SlowAmendmentSaveTest` | Renamed | `SlowViewSaveTest`. One skip is gone, and one limit fell from 7 s to 1.6 s |

### Unit tests

| Old test | Why it changed | Replacement |
|---|---|---|
| `RulePropertyTest.RecoveryQuorumIntersectsEveryCommitSet`, `BlockersAreExactlyTheMinimalSubsets` | The functions moved to `consensus/quorum`, and include the guard | `QuorumPropertyTest`, on the same random clusters |
| `FrameAssemblerTest.RequiresContiguousLsns` | An empty frame has 64 bytes instead of 56 | The same test with those LSNs |
| `RuleAnalysisTest` | The same | `ViewQuorumTest`, with the same expectations |

### Integration tests

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_failover_with_three_survivors`, `test_failover_after_primary_and_dr_crash_together` | Expected failures that are fixed | In `test_takeover_sets.py`. They also verify every transfer and replica |
| `test_failover_after_primary_and_received_standbys_crash_together` | Fixed only if the standbys' disks have all that they acknowledged | In `test_takeover_sets.py`, without a load at the crash. The expected failure `..._lose_power_together` keeps the load |
| `test_restarted_witnesses_end_a_freeze_without_a_monitor` | Fixed; it waited for a log line about witnesses | `test_local_standbys_restart_during_a_remote_outage_without_a_monitor` |
| `test_writes_resume_without_monitor[together]` | Fixed for restarts of processes | `test_remote_standbys_restart_together_without_a_monitor`, and the expected failure `[rebooted]` |
| `test_standbys_return_and_restart_without_monitors_and_etcd` | Its first port cut the power of `dr1` 55 ms after the issue of the view that added `dr2`, before `dr1` had saved it. That wait is necessary, and 0.3.0 also waited for the saves | It waits until `status` shows the node as a voter of the oldest open view |
| `test_writes_resume_without_monitor[few]` | Any freeze now needs etcd | The expected failure `[frozen]`. Every case now also requires that a monitor ends the wait |

## The node's identity

Tokens replace registration, start counts and suspect reasons. A killed process keeps its token, so a test of a power loss now also removes the boot page.

| Old test | Why it changed | Replacement |
|---|---|---|
| `ReplicaTest.VoidTailDoesNotHideARolledBackDisk`, `VoidTailAloneIsNotSuspect` | The page, not an observation, reveals a rollback | `IdentityTest.VoidTailDoesNotHideARolledBackLog`, `VoidTailAloneIsNoLoss` |
| `SuspectIsEvidenceForAnEpochThatBeganAfterItsLoss`, `SecondLossMakesASuspectNoEvidenceAgain` | A view lists the directory id instead | `IdentityTest.LossIsKnownUntilAViewListsTheNewIdentity`, `PowerLossAtLevelReceivedIsALoss` |
| `MonitorIgnoresAndRestartsASupersededProcess`, `NewPrimaryDoesNotCountASupersededProcess` | Start counts are gone. A second process has another token, which no view lists. Nothing restarts it any more | The primary's tests of acknowledgements under another token, and `test_node_address.py` |
| `QuarantinedFramesFillNoGapAndReviveNoVoidLog` | The quarantine is gone | `RepairedFramesFillNoGapAndReviveNoVoidLog`, with the same assertions |
| `FencedNodeRefusesQuarantinedFrames` | Fenced nodes now repair each other on purpose | `FencedNodeReportsAgainAfterARepair` |
| `MemberFetchTest.*`, and two `ReplicaFetchTest`s about an unopened node's log | Those messages are gone | The tests of the faulty range's repair, and `IdentityTest.HeartbeatOfAnotherClaimIsIgnored` |
| `MonitorKeepsItsClusterWhenEtcdGetsAnotherRecord`, `OnlyRegistrationsAndBarriersNeedALoggedRead` | They test the monitor | They moved to the monitor's tests |
| `ServingStateTest.SuspectInheritsTheLogThatItCaughtUpWith` | A listed token allows reads | `NewTokenServesReadsOnceItHasTheLogOfAViewThatListsIt` |
| `DegradedControlPlaneTest.FreezeEndsWithoutMonitors` | Only etcd ends a freeze. This availability is given up on purpose | `FreezeEndsOnlyThroughEtcd` |
| `NewEpochEndsAFreezeWhoseWitnessesAreGone` | Witnesses are gone | `FreezeEndsAlthoughItsVotersAreGone`, with the same body |
| `StandbyBecomesAVoterWithoutMonitorsAndRecoveryAwaitsIt` | A crashed node is proven, so the test reboots it. It ends with an attestation instead of a start of the primary | The same name. It and two other tests read the typed wait instead of a sentence |
| `NoVoterIsAddedWithoutMonitorsOrACommitSet` | The refusal names the view that etcd lacks | The same name |
| `AdmittedStandbyRegistersBeforeItJoinsTheNextEpoch` | Admissions are gone | `StandbyThatRebootedWithoutMonitorsCountsInTheNextFailover` |
| `AdmittedStandbyThatIsCatchingUp...`, `AdmittedStandbyWithAnOldDisk...` | Likewise | `RestartedStandby...`, with the same assertions |
| `StandbysThatRestartTogetherWaitForEtcd` | Crashes no longer wait | `StandbysThatCrashTogetherResumeWithoutEtcd`, `StandbysThatRebootTogetherWaitForEtcd` |
| `ForcedPromotionWaitsForTheRebuildOfItsTarget` | A forced promotion names the destroyed nodes | The same name |
| `test_unobserved_rollback.py`: the rollback during a monitor outage | It matched a sentence about observations | `test_rollback.py` runs it with and without a reboot, and requires the wait to last 8 s |
| The same file: the power loss that destroys one of three nodes, an expected failure | It only killed the processes | One test of that crash, which resumes, and one of a real power loss, which resumes after `attest` |
| `test_damaged_node_is_no_evidence_for_promotion` | A node with a flipped bit keeps its identity | It must be suspect, or be listed as damaged by the wait. A case with a rollback and a reboot is new |
| `test_committed_log_outlives_a_history_that_voids_it` | The page would reveal its rollback, and `store rebuild` now stops | It reboots the node, and passes `--accept-data-loss` |

## The monitor

Tokens and views replace observations, registrations and amendments. A killed process now keeps its token, so a test of a rollback also reboots the host. A forced promotion names the destroyed nodes.

| Old test | Why it changed | Replacement |
|---|---|---|
| `RecoveryPlanTest.*` | The record has a view instead of voters | The same assertions. Two tests say "node with a loss" instead of "suspect" |
| `AdmissionVoidsTheReportsOfTheNodesEarlierProcesses` | Admissions are gone | `RecoveryQuorumTest.ReporterWithANewerViewCountsOnlyUnderThatView`, `RebootedNodeCountsOnlyOnceItIsAttested`, `AttestedReportMustFollowTheDiscoveryOfItsView` |
| Four `ForcedPromotionTest`s about unopened logs | Such a node now sends a status | `KeepsTheLongerLogOfARunningNodeThatCannotReport`, `KeepsTheLongerLogOfANodeWithoutAStore`, `IsRefusedUntilANamedNodeHasBeenSilentForFailureTimeout` |
| `QuorumThatLacksCommittedLogDoesNotReplaceARunningHolder` | Likewise | `NeedsNoNameUnlessTheQuorumLacksCommittedLog` |
| Three `ForcedPromotionTest`s about what other monitors and nodes have heard | The command now checks what only it can see | `RefusedConnectionDoesNotOutweighAProcessThatIsStillConnected`, and `ReportTest.ForcedPromotionRefusesANamedNodeThatAnythingHears` |
| `RefusalOfAPrimaryThatOthersHearDoesNotKeepAnObservationAcrossAPause` | Observations are gone | The same test as in the previous row checks `is_stopped` |
| `PartitionedSiteTest.*` | One accepted the loss of a running site | `NeedsTheNameOfEverySilentMember`: no silence gives up a node |
| `StartingPrimaryTest.*`, the unit tests | There is no report of unopened data | `FailureDetectorTest.*`: the same cases for a refused connection and a new process. `DelayedReportKeepsAReachablePrimary` has no successor, because nothing can be delayed |
| `KeepsTheStartCountsOfRestartedNodes` | Start counts are gone | `SurvivorIsUnprovenUnlessTheNewestViewListsItsToken`, `FallbackViewListsOnlyTheSurvivorsWithoutAKnownLoss` |
| `OnlyRegistrationsAndBarriersNeedALoggedRead`, `MonitorKeepsItsClusterWhenEtcdGetsAnotherRecord` | Moved; registrations are gone | `MonitorTest.GrantsABarrierOnlyAfterALoggedReadWithoutAClaim`, `KeepsItsClusterWhenEtcdGetsAnotherRecord` |
| The `RestartedEvidenceTest`s that expect a wait for `main` | They read the typed wait instead of a sentence | The same scenarios. They now also require that no epoch is claimed, but no longer that a forced promotion is advised, because `attest` may be |
| `RollbackBehindAShortCut...`, `RollbackBehindARejectingFirewall...`, `RollbackOfTwoDisks...`, which were skipped | Fixed | The same, without the skip |
| `FailoverFollowsASilentPowerLossOfBothSites`, `FailoverFollowsASilentRebootJust...`, which were skipped | The wait is required | `AttestationEndsTheWaitAfter...`, `PermanentAttestationFailsOver...` |
| The three `CommitOn...` tests, and `WipedPrimaryDoesNot...` | A freeze would now prevent the commit that they test | etcd is down during their set-up |
| `RecoveryWaitsAfterEveryNodeLosesPowerSilently` | The return of `main` no longer suffices | It checks the wait for `dr2` as well |
| `PowerLossAtLevelReceivedDoesNotAwaitAFormerVoter` | A former voter stays eligible for 10 minutes | `...DoesNotAwaitAnIneligibleMember`. **Weaker, by design** |
| `ClusterRecoversFromAPowerLossWithoutThePrimaryAndWithOneOldDisk` | It now waits for an attestation | `AttestedNodesRecover...`, which is **weaker, by design**; and `...WithEveryDiskButOneRolledBack`, which 0.3.0 did not promise |
| `SilentRebootThatEndsJustAfter...`, `PowerOffAfterAnObservedShutdown...`, `SurvivingMonitorTakesTheLease...` | An observation no longer proves a rebooted node | `SilentRestartThatEnds...`, `PowerOffAfterACleanStopOfThePrimary...`, `NewMonitorFailsOverToRestartedProcesses`. **Weaker, by design**: they need a token or a freeze |
| `RolledBackWitnessDoesNotReviveAnEndedFreeze` | Only etcd ends a freeze | `RolledBackNodeDoesNotRevive...`, without load, so that no commit LSN hides the defect |
| `StandbyThatRestartsBeforeItsGrant...`, `DiskFromBeforeTheRequestForAdmission...` | Admissions are gone | `StandbyThatRebootsAndRejoinsWithoutEtcd...`, `RollbackThatTheBootPageRevealsCannotBeAttested` |
| `OperationTest.ForcedPromotion*` | They need names | The same, with names. Three also check the refusal with and without the holder's name. `...IfOnlyTheCommandReachesTheHolder` is now `...DoesNotGiveUpAnIsolatedHolderThatIsNotNamed` |
| `test_suspension_cancels_the_observation_of_commits` | A killed standby is now proven | `test_rebooted_standby_is_not_promoted_after_a_suspension` |
| `test_standbys_return_and_restart_without_monitors_and_etcd`, `test_old_loss_of_dr_...` | Other log lines | The same; the first now reboots the hosts |

## The log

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

## The repair in place

A node no longer cuts its log, resets for a corrupt store, or runs unopened ([the decision](../decisions/repair-in-place.md)).
Cluster tests that meant a power loss now erase the boot pages; they used to kill the processes.

### Cluster tests

The replacements are in `storage/test_faulty_log.py` (F) and `storage/test_store_replacement.py` (S).

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_unopened_log_resets_for_one_that_can_read_all_of_it`, `test_shorter_unopened_log_resets_for_a_longer_unreadable_one`, `test_writes_resume_although_each_unopened_remote_node_has_log_that_the_other_lacks` | No reset | F `test_writes_resume_although_both_remote_nodes_are_damaged`, which also reads every payload from both |
| `test_only_remote_node_rejoins_if_the_cut_keeps_its_confirmed_log`, `test_only_remote_node_fetches_the_log_that_its_cut_may_remove`, `test_sole_remote_member_cuts_its_log_if_it_cannot_fetch`, `test_unreadable_log_is_cut_once_a_member_has_verified_its_own` | No cut | F `test_only_remote_node_rejoins_with_its_damage` |
| `test_sole_remote_member_keeps_its_log_beyond_the_damage`, `test_node_with_a_damaged_write_marker_keeps_its_log_beyond_the_damage`, the three `test_node_that_starts_during_a_link_outage_*` (two expected failures) | They read the end LSN at the open, which now precedes the repair | F `test_sole_remote_member_needs_only_its_damaged_frame_from_the_other_site`: a later epoch, a promotion, and every payload |
| `test_last_holder_keeps_its_log_until_the_read_error_ends` | It looked for quarantine files | F `test_last_holder_loses_nothing_to_a_misread_that_ends` |
| `test_approval_of_a_cut_does_not_cover_a_sector_that_fails_during_the_wait`, `test_peer_port_stays_open_from_the_fetch_of_damaged_frames_to_the_cut` | No approval and no cut | None |
| `test_unopened_node_keeps_running_while_a_read_of_its_log_tail_blocks` | No log tails | F `test_no_restart_waits_for_a_retried_read` |
| `test_last_holder_opens_after_the_documented_step_for_an_unreadable_sector` | The manual steps are unnecessary | F `test_last_holder_is_promoted_with_an_unreadable_sector_in_its_applied_log` |
| `test_writes_resume_after_a_power_loss_although_a_standby_has_{a_bad_sector,a_read_error,no_log}` (two expected failures) | A hidden log waits for `attest` | F `test_writes_resume_after_a_power_loss_although_a_standby_cannot_read_its_log`. **Two of its cases run `attest`** |
| `test_standby_whose_hidden_log_has_the_only_copy_is_awaited`, `test_primary_without_its_log_volume_is_awaited` | Other status text | F `test_hidden_log_with_the_only_copy_is_awaited`. Its first version required the advice `attest`, and failed once when a saved view proved the commits. It now accepts `promote` too, and requires that the reason names the log |
| `test_primary_with_a_bad_sector_supplies_the_log_beyond_it`, `test_unopened_primary_supplies_the_end_of_its_log` | No reset | F `test_damaged_primary_supplies_the_log_that_only_it_has` |
| `test_forced_promotion_is_refused_while_a_node_runs_without_its_log`, `test_forced_promotion_waits_for_the_first_report_of_a_node_whose_state_file_hangs` | `promote` names destroyed nodes. **A process that hangs in its start is now silent**, so it stops the command only while it is not named | The first under its name in F; `test_forced_promotion_is_refused_for_an_unnamed_node_whose_start_hangs` |
| `test_start_without_the_log_volume_after_an_unfinished_flush_marks_no_store`, `test_cluster_recovers_after_a_start_without_its_volumes`, the two tests of owner files, `test_two_members_with_bad_sectors_...`, `test_node_fetches_its_damaged_frame_...` | Moved | F, under the same or a shorter name |
| `test_stale_one_of_two_unopened_remote_nodes_resets_first`, `test_remote_node_without_a_log_resets_before_one_with_the_whole_log`, `test_one_of_two_corrupt_remote_nodes_resets_although_the_longer_log_is_damaged` (expected failure) | Resets need no order | S `test_both_remote_nodes_replace_their_stores_while_writes_continue` |
| `test_unopened_node_resets_once_an_added_member_holds_the_log` | No approval | S `test_member_is_added_while_the_only_remote_node_has_no_store` |
| `test_only_remote_copy_is_kept_and_is_not_counted_as_a_spare` | The node no longer waits. **Its check of `can-stop` was dropped**, because the node keeps counting for commits | S `test_only_remote_node_acknowledges_without_its_store_and_keeps_its_log` |
| `test_last_intact_log_is_kept_until_...`, `test_member_with_paused_replay_verifies_...` | No attestor | S, the two `test_replacement_keeps_the_last_intact_copy_*` |
| The three tests of `test_shared_damage.py` | They looked for `aside-*`, and needed a switchover first | S, under the same names |
| Checks for `aside-*` and "is suspect" in `test_{repair,manifest_damage,rebuild,rebuild_safety,complete_copies,volumes,disk_space,node_address}.py` | A replaced store is deleted | They check the log for the replacement and for a loss. `test_start_keeps_the_files_that_a_shortened_manifest_lacks` checks the files while the copy is stalled |
| `test_node_waits_for_space_to_open_its_store` | The node joins | `test_node_joins_without_its_store_until_it_has_space_to_open_it` |

### Unit and simulator tests

| Old test | Why it changed | Replacement |
|---|---|---|
| `ResetGuardTest`, `LogTailFetcherTest`, the tests of `find_log_loss`, `UnopenedPrimaryTest` | The code is gone | `FaultyRangeRepairTest`, `StoreReplacementTest`, `test_primary_whose_start_hangs_is_replaced_without_the_failure_timeout` |
| `DataEndTest` | The log computes both bounds | The tests of the log's scan and faulty range |
| `QuarantinedLogReuseTest` | No quarantine. A fenced node's log now grows on purpose | `FaultyRangeTest` |
| `LogRepairTest.TakesOnlyCommittedFramesOfTheHistory` | Uncommitted frames are repaired too | `TakesOnlyFramesOfTheHistory`, `FramesThatWereFetchedBeforeATruncationAreNotWritten` |
| `NodeStorageTest.ZerosBelowItsAcknowledgedLsn...`, `UnmountedLogVolumeNeedsAReset...`, `DamagedLogIsNotCutWhile...` | They expected a loss or a reset | They expect the bound, and no loss |
| `NodeStorageTest.OutageOfTheLogVolumeChangesNothing` | `log/` has another file | The outage covers every written file |
| `DamagedLogTest.FrameThatAPeerHoldsCausesNoRebuild` | The record lists no voters | It waits for the node's replay |
| `DamagedLogTest.StandbyKeepsItsOwnCopyOfADamagedFrame` | The rebuild no longer waits, but keeps its own bytes | It also expects writes to resume |

## Commands and reports

Forced promotions now name the destroyed nodes, reports follow the guard, and a reboot needs proof. The tests of forced promotions moved from `test_operation_checks.py` and
`test_promotion_evidence.py` to `admin/test_forced_promotion.py`, and lost `forced_` from their names.

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_forced_promotion_is_refused_while_the_command_reaches_the_primary` | Its second half promoted past a running site, which is now refused | The same first half, with and without names; `..._keeps_the_log_of_a_partitioned_site_...` |
| `test_stalled_primary_that_only_the_command_reaches_never_resumes` | The command made that primary resign and gave up its site. It now refuses | `test_promotion_keeps_the_log_of_a_partitioned_site_that_the_command_reaches[pause]` |
| `..._keeps_the_log_of_a_partitioned_site_that_the_command_reaches`, expected to fail | Fixed | The same with `[kill]`; it also checks that the write survives the healing |
| `..._refused_while_the_commit_set_of_a_paused_primary_runs`, `test_refused_connection_does_not_hide_a_paused_primary` | Other messages; the final promotion needs every running node stopped, not only one | One test with both cases |
| `..._refused_while_a_partitioned_standby_hears_the_primary` | It hid nodes by editing the file, but the command now also probes the record's addresses. The standby itself now blocks the promotion | `ReportTest.ForcedPromotionRefusesANamedNodeThatAnythingHears` |
| `test_primary_that_nothing_reaches_confirms_nothing_after_a_forced_promotion`, expected to fail | [Impossible](../bugs/deposed-primary-confirms-after-forced-promotion.md), and now an assumption | `test_nodes_that_were_wrongly_named_as_destroyed_are_deposed_once_they_are_reached`, which asserts less: only the end of the split |
| `..._keeps_the_log_of_a_node_whose_store_does_not_open` | Such a node now joins and reports its log | The same name; it requires that the confirmed log survives, where the old one ended by giving it up |
| `test_survivor_truncates_...`, `test_reported_loss_includes_...`, `test_forced_promotion_reports_and_records_the_loss`, `test_monitor_exports_a_conflict_of_histories` | They need `--destroyed` | The same, with the names; two also check the refusal of an unnamed node |
| `test_rebuild_states_and_records_a_possible_loss`, whose last assertion was expected to fail | [That transfer is on no disk](../bugs/rollback-with-etcd-loss-loses-silently.md) | `test_rollback_together_with_the_loss_of_etcd_loses_nothing_unnoticed`: no primary without an explicit statement |
| `test_second_rebuild_from_one_record_starts_another_history` | Its rollback is now detected | The host also reboots, and the rebuild accepts the loss |
| `test_reports_name_a_store_that_does_not_open` | The node now copies a store at once | Its links to the sources are cut; the same reports are checked |
| `test_health_fails_on_a_node_that_cannot_register` | The primary's heartbeat now registers a node | That link is cut too |
| The `promtool` cases of `SitelogWritesStopped` | The alert reads a counter | The same series and expected alerts, with the counter's series added |
| `ReportTest.CanStopCountsOnlyHealthyVoters` | It approved stopping a takeover set | It approves two nodes; `CanStopRefusesATakeoverSetOfSuccessors` |
| `ExplainTest.ListsTheMinimalFailures...`, `ListsTheNodesThatARecoveryAwaits...` | The guard and `attest` change the sets | The same exact comparisons with the new sets |
| `DirectedPredictionTest.IdlePrimaryRefusesWrites...` | An emptied node is now no voter, and the refusal describes it in other words | It requires the node's name and the estimated time |

## The simulator's harness

| Old test | Why it changed | Replacement |
|---|---|---|
| `AmendmentOracle`, and the checks of voters, admissions and suspects in `LogOracle` | Those mechanisms are gone | `ViewOracle`, `IdentityOracle` and `find_proof`, which check every commit against each open view, and every activation against the reports |
| "A node that is not suspect holds what it acknowledged", checked after each step | A damaged node now keeps its token with a shorter verified log | `IdentityOracle` checks `max_end_lsn` in each fence report. The checks of reads are unchanged |
| The fault "old disk" restored only rollbacks that etcd or the identity file would reveal | Every rollback is in the fault model now | Any number of disks, at any age, with and without a reboot. A run ends early only if a recovery by all reports finds that every eligible node has lost a write, after a rollback |
| The fault "flipped bit" spared the last write | Damage there no longer looks like a torn write | Five kinds of damage, often in the last write. A payload may stay unreadable only if no member can supply its frames |
| A blocked run was excused if a whole commit set was suspect, or the log was lost | There are no suspects | It is excused if the oracles' own quorum logic finds no proof and no intact next frame. The monitor must also name a remedy |
| `RuleOracle` knew of an empty start only from an empty log | A restored state file can bring back the mark of such a start (seed 101987) | The restore of a snapshot with that mark counts as an empty start |
| The new check of forced promotions required a report or a status since the claim | The monitor may use the last status of a running node that cannot answer the fence | That status counts, unless the node has stopped or has flushed more since |
| A node on another cluster's disk could send statuses | The real transport refuses it | The simulator drops them. They are still checked for a registration |
| The new fault "damaged store" required convergence in every run | It can corrupt every store that the retained log continues | Such a run ends early, and is counted |
| `simulator_quarantine_seeds` | There is no quarantine | A fifth of the seeds has damage as its only hazard, and all use the production options of the log |
| `simulator_seed_4319` and `_804956` | A seed's schedule changes with every new fault, so they no longer reproduced their bugs | The directed scenarios `RebuildRelayTest` and the unit test `AlternatingRelayTest` cover both bugs |
| `simulator_seed_800205` and `_803317` | The same, and admissions are gone | The ported scenarios of a restarting standby in `restarted_evidence_test.cpp` |
| `make test` ran 150 seeds for each core | A seed takes longer, because half of them now end with a takeover | 100 seeds for each core |
| `LargeRecordTest.RepeatedCopiesDoNotDelayTheNextFailover` read `voters` | The record has a view instead | It counts the voters of that view |
| `mutations.cmake` | Text patches broke with every rewrite | Named points. Those of deleted mechanisms have no successor: observations, start counts, registration, suspects, amendments, freeze witnesses, voter changes, unopened nodes and the quarantine. `late_fence` and `keep_stale_intact_flag` patched in a fault instead of removing a guard, and were dropped |

`DiscoveryTest.SiteThatResumesBehindACutIsNotAdvertised` and `SlowPrimaryTest.StarvedPrimaryIsReplacedByANodeWithSpareCpu` each failed for one seed once the
schedules had changed. Both tests are unchanged, and the product was fixed.

## The black-box check

Model-labelled. Each change follows from the manual of 0.4.0.

| Old test | Why it changed | Replacement |
|---|---|---|
| `Rule.has_recovery_quorum` excused a failover if the failed nodes were a commit set | The guard covers every takeover set of the tested rules | `hold_node_failures` demands writes whenever the survivors meet the rule, or `site_loss_rule`. Stricter |
| `alternate_remote_standbys_without_monitors` demanded writes without a monitor after three standbys of one site failed at once | With `site_loss_rule` they are a takeover set, and that wait is documented | In that case only, it starts the monitors or etcd and then demands writes |
| A power loss was `cluster kill` and the loss of unsynced writes | That keeps the boot page, which no real power loss does | `cluster power-loss`; on separate machines the host deletes the page |
| `rebuild_etcd_record` demanded `store rebuild` after a power loss | It now stops for an acknowledgement | It attests first, only if a node lost power. `rebuild_etcd_record_after_reboot` demands the refusal |
| `rejoin` demanded voters | Promise 5 covers successors | It demands successors. Stricter |
| `flip_log_bit` chose among the nonzero bytes | The pattern after the frames is not zero, and would absorb the flips near the end | It chooses among the frames and their last block |
| The workload's random draws | It now has conditional writes and deadlines | The same seeds, rates and weights, plus one action |
| The mutation `expire_payload` took the first committed transfer that was read | It had no effect on a batch, or on a read without a `POSITION`, so the test could fail by chance | It takes a read of one leg that has a `POSITION` |

## The gateway

The gateway replaces the failover wrappers in `examples/`. A second model-labelled reviewer, who wrote none of these changes, compared the client tests of `aae5ae8` with those of `7f59ca98`.
That reviewer read the changed and the replacing tests, the names of all deleted tests and the bodies of some, and ran none of them.

| Change | Verdict |
|---|---|
| The deletion of `test_example_clients.py` and `test_javascript_disconnect.py` | Accepted, except for the next row. Their subject was the wrappers. `client_kill_test.cpp` still tests the node's `CLIENT KILL`, on which copies of the wrappers rely |
| `test_monitor_address_may_be_ipv6` went with them | **A small gap.** The examples still parse `[host]:port`, now in `SITELOG_GATEWAY`, and no test covers that |
| The wrappers also guarded against faults of the libraries: a watched `EXEC` that redis-py repeats, the reply of an interrupted command, and a `WATCH` lost in a reconnection | Accepted, but a gateway's own end still exposes the first and the last, and an interruption needs no fault. The manual had dropped the first two, and [lists them again](../../docs/clients.md#after-a-lost-connection) |
| The test of [a proxy's late write](../bugs/proxy-runs-write-of-ended-program.md) | It can fail: without `IFVERSION`, the overdraft ends at 1000. It is **weaker, by design**: it needs a program that states a condition, and a second connection stands for the proxy. `test_write_that_waits_past_its_deadline_expires` covers `BEFORE` |
| The test of [a shared client's transaction](../bugs/shared-client-loses-watch.md) | It can fail: without `CHECK`, 20 concurrent increments end below 20. `WATCH` on a shared client is unchanged, and documented |
| The test of [a pipeline behind `MULTI`](../bugs/refused-multi-runs-explicit-pipeline.md) | It can fail, and is stricter: it demands `OK` and `QUEUED` and that neither key exists, also without a primary. It depends on an option of the example's ioredis client |
| The test of [an idle client](../bugs/idle-client-resumes-late.md) | It can fail: a `SET` that the gateway sends to the paused primary times out or gets `UNKNOWN`. Contrary to the list below, it has one more step: it waits until the cluster is writable. A direct client still waits for its timeout |
| `test_every_client_follows_a_failover_under_load` lost node-redis and asyncio | Accepted. Both now run through a gateway, where no error is allowed. `test_no_client_notices_a_fault` has the same three faults, and a change of the rule |
| `test_read_own_write` no longer checks which node answered | Accepted. The second test in its row below checks that standbys serve reads |
| The other tests in `tests/integration/clients` | They moved, and only their imports and one hello's protocol version changed |

The author's list follows.

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_example_clients.py` and `test_javascript_disconnect.py`, all tests | They tested the wrappers' own code: discovery, retries, exit hooks, and guards for `WATCH` and `MULTI`. That code is deleted | The rows below cover the behavior that applications relied on |
| Those on late writes of a closed connection | The gateway fences its links instead | `test_write_on_an_abandoned_link_does_not_follow_a_later_write`, `test_held_write_of_a_closed_client_is_dropped` |
| Those on leaving a silent primary, and on working without monitors | The gateway does both | `test_no_client_notices_a_fault`, `test_gateway_starts_and_serves_without_monitors_and_etcd` |
| Those on a `WATCH` that a reconnection lost | A failover no longer ends the connection. A gateway's own end still does, and the manual asks for `CHECK` | `test_watch_and_consumer_across_a_switchover` |
| `test_ioredis_does_not_resend_a_command` | The example now uses an option of the library | `test_example_client_does_not_repeat_a_write_after_its_gateway_is_killed` |
| `test_stock_client_leaves_a_silent_primary_before_its_timeout` (expected to fail) | The client now uses the gateway; the steps and the timeout are the same | `test_idle_client_does_not_wait_for_a_silent_primary` |
| `test_transaction_is_refused_if_another_task_ended_its_watch` (expected to fail) | `WATCH` is unchanged; programs use `CHECK` instead | `test_check_guards_a_transaction_on_a_shared_client` |
| `test_write_missed_by_the_exit_hook_does_not_follow_a_successor` (expected to fail) | An unconditional write can still run late; programs use a condition or a deadline instead | `test_late_conditional_write_of_an_ended_program_undoes_nothing` |
| `test_refused_multi_stops_a_pipeline_of_the_same_tick` (expected to fail) | Nothing refuses `MULTI` any more | `test_unawaited_multi_queues_a_pipeline_of_the_same_tick` |
| `test_examples.py`: `test_read_own_write` | The program no longer knows which node answered. It still reads with every standby's replay paused | The same test, and `test_status_queries_do_not_reach_the_primary` |
| `test_examples.py`: both `test_resolve_unknown_outcome*` | An attempt now fails at the gateway's `hold_timeout`, which these set to 3 s, instead of at the wrapper's timeout of 2 s | The same tests |
| `test_stock_clients.py`: `test_every_client_follows_a_failover_under_load` | It used the wrappers. It now runs redis-py, ioredis and `redis-cli` with the manual's direct settings. node-redis and asyncio have no direct form any more | Also `test_no_client_notices_a_fault`, which allows no error at all |
| `failover_matrix.py`: the default `--limit` | Without the wrappers, a direct client can wait out its timeout of 2 s | 2.5 s instead of 1 s. It is a measurement, not part of the suite |
| `LayoutTest.UsesEachPortOfOneDocumentedRangeOnce` and `SelectsProcessesSitesAndGroups` | The gateway is one more process, with two more ports | The same tests, and a case without a gateway |
