# Tests that changed with the guard and views

Views replace voter requests, amendments, admissions and freeze witnesses. Two behaviors changed on purpose: only etcd ends a freeze, and
the primary freezes only while etcd answers a monitor. Tests that changed only in how they read the voters are not listed.

## Simulator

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

## Unit tests

| Old test | Why it changed | Replacement |
|---|---|---|
| `RulePropertyTest.RecoveryQuorumIntersectsEveryCommitSet`, `BlockersAreExactlyTheMinimalSubsets` | The functions moved to `consensus/quorum`, and include the guard | `QuorumPropertyTest`, on the same random clusters |
| `FrameAssemblerTest.RequiresContiguousLsns` | An empty frame has 64 bytes instead of 56 | The same test with those LSNs |
| `RuleAnalysisTest` | The same | `ViewQuorumTest`, with the same expectations |

## Integration tests

| Old test | Why it changed | Replacement |
|---|---|---|
| `test_failover_with_three_survivors`, `test_failover_after_primary_and_dr_crash_together` | Expected failures that are fixed | In `test_takeover_sets.py`. They also verify every transfer and replica |
| `test_failover_after_primary_and_received_standbys_crash_together` | Fixed only if the standbys' disks have all that they acknowledged | In `test_takeover_sets.py`, without a load at the crash. The expected failure `..._lose_power_together` keeps the load |
| `test_restarted_witnesses_end_a_freeze_without_a_monitor` | Fixed; it waited for a log line about witnesses | `test_local_standbys_restart_during_a_remote_outage_without_a_monitor` |
| `test_writes_resume_without_monitor[together]` | Fixed for restarts of processes | `test_remote_standbys_restart_together_without_a_monitor`, and the expected failure `[rebooted]` |
| `test_standbys_return_and_restart_without_monitors_and_etcd` | Its first port cut the power of `dr1` 55 ms after the issue of the view that added `dr2`, before `dr1` had saved it. That wait is necessary, and 0.3.0 also waited for the saves | It waits until `status` shows the node as a voter of the oldest open view |
| `test_writes_resume_without_monitor[few]` | Any freeze now needs etcd | The expected failure `[frozen]`. Every case now also requires that a monitor ends the wait |
