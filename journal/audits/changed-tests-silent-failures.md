# Tests that changed with silent failures and the gateway

A fault test may be replaced only by one as strict, unless the design changes the behavior on purpose. This is a model-labelled review of the edited and deleted lines of `tests/` between `1a3adcae` and `86f15fb5`,
by a reviewer who wrote none of them. It judged by reading. The verdicts come first. The authors' own lists follow, and a row that no verdict names is accepted.

## Verdicts

| Change | Verdict |
|---|---|
| The simulator's exemption for lost stores also covers a frame without an intact copy | **Too wide.** A trimmed frame was always committed, but a damaged one need not be, so a needless wait for a tail that nobody saw would be exempt. **Narrowed:** that frame must lie below the end of the log that clients have seen |
| The black-box check allows `UNKNOWN` from a gateway for every write but `TRANSFER` and `TRANSFER.BATCH` | **Weaker than the manual,** which also promises to resend `TRANSFER.RESOLVE` and `ACCOUNT.CREATE`. **Tightened** to those too |
| That check ignores a gateway's operation without a reply | **A gap.** It would miss a running gateway that closes a connection. Only the gateway's cluster tests check that. It also allows `UNKNOWN` for a transaction of transfers, and outside any failover |
| `epoch_history` and `deposed_primary` do not compare a gateway's operation with the epoch's primary | Accepted. The client cannot know the node. The check that no write succeeds in an epoch that had ended before it was sent still applies |
| `rule_checks` counts `isolate` as an outage, until its `--heal` | Accepted. That command drops all packets of the process, so it justifies `site_loss_rule` as a pause does |
| `availability` ignores confirmations through the gateway | Accepted: that is stricter. The gateway has its own probe after each fault, but no measured gap |
| The expected failure for a recovered tail in one site became a test of the wait | **Restored,** because [proof 2 is rejected](silent-failures-review.md#the-proofs). The test keeps its new assertions, and ends with an expected failure |
| No test showed that syncs of over 5 s on the volume of `state` delay a failover, and the README dropped the issue | **Added** as an expected failure: `ReportedFaultDoesNotDelayTheSavesOfTheNeededStandbys` |
| `RecoveryWaitsForSavingNodesOnlyUntilTheyReportAFault` allows 10.7 s instead of 7 s | Accepted. The hang with slow `dr` disks could only be fixed by waiting longer, and no primary can commit in that scenario. The limit for silent nodes fell to 2.5 s |
| Cluster tests and directed simulations get `silence_timeout = failure_timeout` | Accepted: it is the behavior that they were written for. The default runs in one cluster test, the black-box runs, `fast_failover_test.cpp` and the odd seeds. No smoke test runs it under a sanitizer |
| `brief_pause` reads the timeout in force from `status` | Accepted. It still demands an exact epoch. A wrong backoff that `status` reports faithfully would pass, and the simulator checks that |
| `AdmitsGuaranteedRateUntilASlowerSpareCountsAsFailed` | Accepted. One failed standby must no longer limit the load, and `SpareThatStaysSlowerThanASustainedLoadLimitsIt` keeps the limit for a healthy one |
| `FirstPrimaryDependsOnNeitherALoadingStoreNorASlowSave` no longer covers a silent node | Accepted. The silence stood for a save |
| Three pinned seeds became directed tests | Accepted. Each names a mutation that it catches |
| Not listed: `LeaseIsTakenEarlyOnlyFromAMonitorThatIsLostWithThePrimary` calls the wider `may_take_lease_from`, and the executor's fixture holds several prefetches | Accepted. No assertion is weaker |
| [The ledger's changes](changed-tests-ledger.md), as of `86f15fb5` | Accepted. Replies gain fields and are still compared whole, apart from the booking time of two different runs. The fuzzer and the simulator check more invariants |

## Verdicts of the second review

Another model-labelled reviewer, who wrote none of them, read these changes up to `05cde306`. It ran none of the tests.

| Change | Verdict |
|---|---|
| `WriteOffloadPolicyTest.OffloadsLargeWritesOnlyAtHighRateOrIfEncrypted` expected that no encrypted write of 8,000 bytes is handed off, directly after a period above the inline rate | Accepted. Such writes are now handed off on purpose while that rate is exceeded. It still expects exactly 0 once the period has ended, and gains three cases |
| `ReportedFaultDoesNotDelayTheSavesOfTheNeededStandbys` is no expected failure any more | Accepted. It demands the same limit |
| `test_node_keeps_a_link_whose_replies_exceed_its_memory` gets a `hold_timeout` of 120 s instead of 30 s | Accepted, although a limit changed. The default made it assert a speed, which is not its subject. It keeps its workload, and now compares the values, needs at least one reply and checks every node's log |
| `handoff_policy_test.cpp` is deleted | Accepted. So is the code that it tested |
| `ResetsNodeWithCorruptStoreThatTrimmedVoidLog` shares its set-up | Accepted. Its precondition is stricter |
| `rule_unmet` counts a reservation's answers from the id's first request | Accepted, with **a gap.** A `RELEASE` or a late `SETTLE` that itself ends an older reservation within the interval is not flagged, because an earlier expiry gives the same reply. New reservations and settlements are flagged |
| The black-box restore expects `reserved 0` and expired reservations | Accepted. It fails if one stays open, and the balances are still exact |
| The black-box audit expects the position of a reservation's end | Accepted. It is still one exact position |
| The first reviewer's narrower exemptions, and its gateway connection in the backup test | Accepted. The first two are stricter, and the third keeps every assertion |

The other rows of [the ledger's list](changed-tests-ledger.md) were not read again, nor was the change to `test_primary_flushes_even_if_standbys_only_receive`.

## Changes by the reviewer

The first reviewer made these. The second checked only those that it names above. A model-labelled tester read both, and the two narrowed exemptions, and accepted them: a primary that confirms without a flush still fails the first test, and the second keeps its assertions. No limit, assertion or workload changed.

| Test | Why it failed once under load | Change |
|---|---|---|
| `test_primary_flushes_even_if_standbys_only_receive` | It stalls the primary's disk and expects no confirmation. But a second stall of 1 s, or one that lasts 5 s because the test's own commands are slow, rightly starts a failover | The monitors are stopped during the stall. The test first confirms writes without them, so the stall is the only cause |
| `test_trimmed_log_limits_the_positions_and_the_other_nodes_are_rebuilt` | Its 13 MiB of transfers used one direct connection. Three stalls of 45 ms on a busy disk can rightly [move the primary](../../docs/slow-primary.md), which ends that connection | It writes through the gateway |

## Fast failovers

A new cluster now replaces a primary that is silent for 0.3 s. See the [decision](../decisions/failure-detection.md).

| Old test | Why it changed | Replacement |
|---|---|---|
| Every test on real processes, through `Cluster.start_cluster`, and `test_descriptor_limit.py` | Many clusters share one machine, and a needless failover would make them flaky | They get a `silence_timeout` equal to their `failure_timeout`, which is the old behavior. No assertion changed |
| Every test on `StandardClusterTest` | Many expect no failover in a short pause | The same setting, and no assertion changed. `fast_failover_test.cpp` and the odd random seeds use the default |
| `test_short_pause_causes_no_failover` | Unchanged, with 5 s | It gains `test_short_pause_causes_one_failover_with_the_default_timeout`: exactly one new epoch, and every confirmed transfer is verified |
| The black-box probe `brief_pause`: a pause of 2 to 3 s starts no epoch | The black-box check runs with the default | It expects exactly one new epoch if the timeout in force is under 2 s and the rule can be met without the primary, and otherwise none. It reads that timeout from `status`; the simulator checks the backoff independently |
| `RestartedStandbysThatConnectSlowlyCauseNoFailover`, which was new | It failed with one seed. The simulator delivered a heartbeat that was in flight to the restarted processes, which TCP cannot do. They had then heard the primary, and their votes were right | It waits 20 ms before it starts them. The mutation `vote_before_first_contact` still makes it fail |
| `StallsThatFollowTheRoleCauseThreeFastFailovers`, before its first commit | It allowed one replacement of a slow primary, but that detector's documented backoff allows four | It expects exactly three fast failovers, and no other kind than those two |

## Background saves and record updates

[The decision](../decisions/saves-and-record-updates.md) changed these.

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

## Pinned seeds and necessary waits

| Old test | Why it changed | Replacement |
|---|---|---|
| `simulator_open_seed_3007941` | Fixed, and a pinned seed depends on all timing | `EpochThatWasClaimedEarlierWaitsUntilEachReporterHasMeasuredTheTimeout`, which catches `weaken_on_old_status` |
| `simulator_open_seed_4005541` | The same | `ResetsNodeWithCorruptStoreThatTrimmedVoidLog`, which catches `truncate_trimmed_log` |
| `simulator_seed_2476` | A pinned seed depends on all timing | `UnappliedFrameIsRepairedAfterAnAppliedOneThatHasNoCopy`, which catches `repair_only_first_bad_frame` |
| The simulator's exemption `is_every_current_store_lost` | It knew only trimmed frames, and not those without an intact copy (seed 3002031) | It covers both. The exemption now also requires that the monitor advises a forced promotion, if writes are stopped and some store is intact |
| The guard in `CommitCondition` and in `QuorumPropertyTest` | [The guard has a new term](../decisions/necessary-waits.md#both-remote-standbys-at-received) | Both require it |
| `SuccessorThatWasHealthyIsReplacedAfterTheMonitorsPause` | It was skipped on failure. It also paused the monitors before they had told the successor of its epoch, so that node was slow from its first write, and rightly stayed | The pause follows the successor's first confirmation. That version fails in 3 of its 4 seeds before the fix, and must pass. It catches `back_off_after_healthy_successor`, which replaces `back_off_after_monitor_restart` |
| `test_failover_after_primary_and_received_standbys_lose_power_together`, an expected failure | Fixed | The same faults must end in a failover. `test_failover_waits_for_primary_that_confirmed_with_received_standbys_alone` checks the wait that remains |
| `test_failover_after_the_only_site_with_a_recovered_tail_is_lost`, an expected failure | [Proof 2](../decisions/necessary-waits.md#proof-2) | `test_recovered_tail_of_a_lost_site_is_given_up_only_by_the_advised_promotion` |
| `test_writes_resume_without_monitor`, an expected failure | [Proof 3](../decisions/necessary-waits.md#proof-3) | `test_writes_wait_for_the_monitor_that_status_advises`, with the same four cases |
| `ListsTheNodesThatARecoveryAwaitsAfterAPowerLoss`, with `dr` at `received` | Every commit set now has a local standby, so the absence of `main1` alone blocks nothing | It expects `main1` together with one local standby |

## Stale prefetches and flow control

| Old test | Why | Replacement |
|---|---|---|
| `FlowControlTest.AdmitsGuaranteedRateHoweverFarTheSpareLags`: exactly `guaranteed_rate` from 10 to 30 s | A spare that stays below `guaranteed_rate` for 10 s now counts as failed, and limits nothing | `AdmitsGuaranteedRateUntilASlowerSpareCountsAsFailed`: exactly that rate from 3 to 10 s, and the whole load afterwards |
| `SlicedWriteTest.RepeatsStalePrefetch` | A worker, not the core thread, now repeats the prefetch of more than 512 keys | The same assertion, after the fixture has run that worker |
| `test_delete_of_cold_values_commits_beside_other_key_writes`, an expected failure | The bug is fixed | The same test without the marker |

## Evidence of damaged disks

[The decision](../decisions/evidence-of-damaged-disks.md) changed these on purpose.

| Old test | Why | Replacement |
|---|---|---|
| `ScanTest.WhollyZeroedSpareIsDamage` | It renamed a flushed segment to a spare by hand, which a power loss can no longer do | `ScanTest.ZeroedSegmentIsDamageAfterAnyPowerLoss` asserts the same bound after simulated power losses, also with a damaged `salt` or a zeroed end of the preceding segment |
| `ScanTest.WrittenSpareWithoutAHeaderContinuesACleanLog`, `ScanTest.WrittenSpareWithoutAHeaderRemovesTheBoundOfADamagedLog` | Only a directory of an earlier release can have flushed frames in a spare | The tests of the same names in `LegacyLogTest`, with the same bounds. `ScanTest.DamagedSparesDoNotChangeTheBound` covers a current directory |
| `LogTest.SegmentChangeWithPreparedSegmentAddsOnlyRename`, `SegmentPreparerTest.FastLogChangesSeveralSegmentsWithoutAllocatingAndSurvivesPowerLoss` | A change of segment now syncs the directory | Both still assert an exact number of operations, which is one higher for each segment. The first is now `SegmentChangeWithPreparedSegmentAddsOnlyADurableRename` |
| `test_replaced_segment_supplies_the_only_copy_when_its_read_error_ends` | It required the wait for `attest` that was the bug | `test_recovery_needs_no_attestation_when_the_read_error_of_a_replaced_segment_ends` has the same faults and checks the same values, and no longer expects a failure |

## The shared connector

| Old test | Why | Replacement |
|---|---|---|
| `SlowLookupTest.SkipsLookupAndHandlerOfExpiredOwner` | It called `ResolverService`, which is gone. Lookups of one host are now shared, not queued | `SkipsHandlerOfCancelledConnector`, which expects one lookup instead of two |
| The fixture of `SlowLookupTest` expected one more lookup of the lost name for each transport | Two transports in one process now share that lookup | It expects one in all. The assertions of its other two tests are unchanged |
