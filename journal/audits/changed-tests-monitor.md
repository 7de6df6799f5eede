# Changed tests of the monitor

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
