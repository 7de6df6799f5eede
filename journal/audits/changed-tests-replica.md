# Changed tests of the node's identity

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
