# Changed tests: pinned seeds and necessary waits

None of these changes has been reviewed independently yet.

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
