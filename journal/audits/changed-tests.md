# Tests that were changed

A fault test may be replaced only by one as strict. This is a model-labelled review, by a reviewer who wrote none of the changes, of every line that `tests/` lost between release 0.2.0 (`04c2dbe`) and `b183086`,
and of the tests that were narrowed before 0.2.0. *Necessary* means that the old check contradicts the corrected product, and that the new one excuses no more than the correction needs.

## Simulator

| Change | Verdict |
|---|---|
| `-TRIMMED` was excused for every request | **Restored.** Only for a `LOG.READ` whose position precedes the node's log |
| 40% of the full disks became low space | **Restored.** Half of the seeds have a second kind of fault that always fills the disk, which gives about the old rate. The other seeds, among them the pinned ones, keep their meaning. This found [a stall](../bugs/rebuilding-site-waits-for-every-relay.md) |
| A forced promotion always stopped the old primary first | **Restored.** The old fault runs beside the new one |
| The progress check excuses a stored but unacknowledged amendment | Necessary: a survivor cannot tell that its acknowledgement never left. **Narrowed** to amendments of the current epoch |
| `RuleOracle` excuses a node that is behind since its start | [Necessary](../bugs/old-standby-blocks-site-loss-rule.md). The oracle derives that state from delivered messages, and two mutations test it. Its check of empty nodes became stricter |
| `AmendmentOracle`, `LogOracle`, the simulated monitor and node, `mutations.cmake` | As strict or stricter: several freezes, removals, the start of a forced epoch |
| `lose_main_after_admission` polls every 100 µs | The old test was wrong: it could miss the state that it is about. The assertions are the same |

## Tests on real processes

| Change | Verdict |
|---|---|
| `test_repair.py` wipes `dr2` after the restart, and polls for the repair | The old order could meet no damage, but it also covered a catch-up during the cluster's start. **Restored** as a second test. The first now also requires that nothing was repaired before the wipe |
| `test_complete_copies.py` polls for the reset | Necessary: a node now resets only once intact members have vouched for the data |
| `test_catch_up.py` tolerates a null `expected_stall_ms` | Null is the documented value while writes or the spare stall, and it raised a `TypeError`. The same number must still appear. No null occurred in 12 runs |
| `javascript_load.mjs` uses the example's client, with its timeouts | Necessary: `createSentinel` [blocks](../bugs/node-redis-blocks-without-monitors.md), and the manual forbids it. The limits and the checks of the results are the same. Only unit tests now cover the Sentinel replies that it alone used |
| `test_compatibility.py`, `test_examples.py`, `test_security.py`, `test_verify.py` | As strict or stricter |

## Unit tests

| Change | Verdict |
|---|---|
| `write_path_test` sends three large `EXEC`s one at a time | The old test depended on the machine's speed. **Restored** on a simulated clock, as `QueuedTransactionsThatReadLargeValuesCauseNoBusyForTransfers` |
| Its order test uses `DEL`, and its stale prefetch moved to `StalePrefetchTest` | Necessary, since `MSET` loads nothing. The moved test also proves that the prefetch was repeated |
| `sliced_write_test` reports an unexpected prefetch in `TearDown` | As strict |
| `AfterWaitsForItsPosition` sends `READONLY` before `POSITION` | Necessary: that `POSITION` is now a read. `AFTER` still runs without `READONLY` |
| `read_path_test` repeats a scan's last page | Necessary: the old test required an error for a valid retry. Expiry has its own tests |
| `recovery_plan_test` waits one more heartbeat | As strict: the rule must stay for longer, and must change right afterwards |
| `http/server_test` expects 200 for a bad `Range` | Stricter: the header is ignored |
| `payload_copy_test` no longer expects a damaged frame to stop the copy | The old test required a bug. Six tests replace it, and they check the report and the kept segment |
| `handshake_test`, `security_test` | Stricter: the old tests accepted a moved node and a missing revocation list |
| `ledger_property_test` | Stricter: the model names the account |
| `copy_check_test`, `rocksdb_storage_test`, `copy_server_test`, `slow_source_test` with `copy_fixture.h`, `reports_test`, `record_test`, `etcd_records_test`, `digest_worker_test`, `wire_test`, `fake_node.h` | As strict: new signatures, a new protocol version, or moved code |

## Before 0.2.0

| Change | Verdict |
|---|---|
| `slow_primary` allows the backoff (`e9663d1`) | Necessary. It is the documented delay, and zero for the first four replacements |
| No crash of a `received` standby while the other site is destroyed (`e9663d1`) | Necessary: the guarantees then require a refusal. The standby is paused instead |
| `brief_pause` is the first stall of its process (`3430d13`) | Follows the [product](../../docs/slow-primary.md), which answers a second long stall with a switchover. `SlowPrimaryTest` checks both pauses |
| `rule_weakened` counts a wiped node as lost until it has caught up (`571f327`, `d1f1a0c`) | Necessary. The limits of the runs on separate machines remain; those runs were not repeated |
| The attribution of expired transfers (`fb84b82`) | The old checker was wrong, as `test_replay.py` shows |
| The reference consumer's retry, and the pauses of the background load (`8cdd457`) | No assertion changed. **Still narrower:** a long run is not at the peak load throughout, and `rejoin_under_faults` counts only undisturbed time |
| `LOG.READ` is retried after `/health` returns 200 (`8cc5d7c`) | The old test was wrong, since a node refuses reads while it joins an epoch. **Still narrower:** the refusal may last 30 s |
| The slow spare moved to a third site (`78da055`) | **Restored.** The test runs on two sites too, with every path to `dr2` capped |
| The corrupt read (`849944b`, `6b7140b`), the queue overflow (`30c2baa`) | As strict: only the setup changed, and a case was added |
| Five tests skip on a host that lacks a feature | `ColdLookupTest` skipped after any failure to open the store. **Restored:** it skips only without `O_DIRECT`. The others probe the feature itself |
| ThreadSanitizer ignores races with a frame in RocksDB or libcrypto | **Still narrower.** It needs instrumented builds of those libraries |

## After `b183086`

Model-labelled testers who wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `test_store_resumes_after_a_failed_flush` reconnects once if its node was deposed | As strict. It raced with the failover, which closes connections |
| `FakeNode` raises the queue delay, except in the two tests of that delay | As strict. Writes got `BUSY` under a sanitizer on a loaded host |
| `test_close_timeout_applies_only_without_progress` | The old test required the loss of replies. An assertion that its replacement dropped is back |
| `rule_weakened` excuses a restarted node that is behind | Necessary. Its first two versions were looser than before, and were **replaced** (below) |
| `StandbyBecomesAVoterWithoutMonitorsAndRecoveryAwaitsIt` pauses `dr` instead of restarting it | As strict for the added voter. It no longer checked that the amendment survives a restart; **restored** (below) |
| `test_addresses_are_updated_only_to_those_of_the_node` | One more assertion. It waited for writes to stop, and tolerated other refusals until then; **restored** (below) |
| `test_committed_log_outlives_a_history_that_voids_it`, `test_primary_that_nothing_reaches…`, `StuckRelayIsReplaced`, `EndPositionTest`, the test of a truncation at an unreadable block | As strict, or stricter |
| Expected failures that became ordinary tests | The same assertions or more, with the default timeout of 30 s, or 60 s for the damaged payload, in place of 4 to 15 s |
| `test_forced_promotion_keeps_the_log_of_a_node_whose_store_does_not_open` cuts `dr1` from `dr2` | As strict. It failed once, when `dr1` had fetched the missing log from `dr2`, so that nothing was left to refuse. A delay of 4 s did not repeat that |
| `LogOracle`, the mutation `trust_suspect`, and the simulated copy host, node and file system | As strict, or stricter |
| `expect_wait_for_main` also expects `dr2`; the helper of `test_cluster_recovers_after_a_start_without_its_volumes` | Stricter: each adds an expectation and removes none |
| The restorations above (`6a92850`, `8eaeb00`) | Stricter: they add faults and cases, and narrow two excuses and a skip |

## After `dcc257d`

A model-labelled review, by a reviewer who wrote none of these changes, of every line that `tests/` lost between `08477e1` and `7f12b02`. The black box's `availability` did not change. The reviewer read the simulator's tests, the unit tests and the mutations, but did not run them.

| Change | Verdict |
|---|---|
| `rule_weakened` [uses the nodes' LSNs](../bugs/rule-weakened-takes-voter-for-current.md). `test_behind_periods.py` replaces `test_restarted_site_is_lost_only_while_it_is_behind`, and a mutated history sets LSNs | Necessary: the old check rejected a documented start of the rule, and excused a current node that no client had read. The timeout is the same. **Still narrower than 0.2.0:** it trusts the reported LSNs, and a node that was last seen behind stays excused while no sample shows it |
| `StandbyBecomesAVoterWithoutMonitorsAndRecoveryAwaitsIt` restarts every process again | **Restored.** The recovery now also needs a node of `main`, so a second test without etcd shows that `dr2` alone ends the wait. The version with pauses stays as a third |
| `test_addresses_are_updated_only_to_those_of_the_node` | **Restored.** It requires the expected refusal at the first attempt, both before and after writes stop |
| `RunningMonitorsFailOverAfterEveryNodeLosesPowerSilently` became `RecoveryWaitsAfterEveryNodeLosesPowerSilently` | Necessary: the monitors and the disk are the same as in a rollback behind a cut, where that failover loses writes. That test no longer skips. **Availability is narrower:** the failover remains as [an expected failure](../bugs/no-failover-after-silent-power-loss.md) |
| `test_shorter_unopened_log_resets_for_a_longer_unreadable_one` was removed | No other test had a wholly unreadable longer log. **Restored** as an ordinary test, which also requires a write and every payload. It waits only for the reset, because a node can log its blocker before it proceeds |
| `test_node_with_an_unreadable_spare_rejoins` became a case of `test_only_remote_node_rejoins_if_the_cut_keeps_its_confirmed_log` | Stricter: it requires a write, the payloads and no reset |
| The tests of the `WATCH` guard became one expected failure, and two cases of `test_write_of_an_exited_program_does_not_follow_its_successor` became expected failures | **Narrower, and the old cases were right.** The [guard](../bugs/shared-client-loses-watch.md) and the [wider exit hook](../bugs/exit-does-not-kill-held-write.md) that passed them broke correct programs, and were removed, with the guard's unit tests. Both bugs are open. This row is by the change's author |
| `test_node_cannot_acknowledge_under_another_name` writes to the actual primary | As strict; see the [failed runs](failed-fault-runs.md#two-tls-tests-on-two-cores) |
| Expected failures that became ordinary tests: the promotion without a log volume, the destroyed owner file, the shared monitor connections, `StandbyWithTheSameDamageCatchesUp` | The same assertions. The first has four more faults, and the default timeout of 30 s in place of 6 s |
| `node_storage_test` also damages or removes `second-owner` | Necessary: one intact owner file now suffices. Each old expectation remains |
| `recovery_plan_test`, `reset_guard_test`, `replica_test`, `digest_worker_test`, `log_repair_test`, `slow_source_test`, `read_value_after_late_write`, the disk faults, the simulated network, the mutations `trust_silent_primary` and `replace_own_damaged_frame` | As strict: new signatures or fields, moved code, or options that are off by default |

## Changes from 9553635 to 0ecf25d

A model-labelled tester read them. The sharding of the unit tests, the mutations, three unit tests, `restarted_evidence_test` and `test_monitoring.py` are as strict. Three are not:

- `test_verify_compares_the_other_nodes_while_one_disk_hangs` now requires that exactly the hung node is unverified, but retries for 60 s.
- The expected failure in `test_unreadable_log_recovery.py` waits 20 s for a reset, so that it can notice a fix.
- The tests of the removed `WATCH` guard and of the wider exit hook are deleted or expected to fail, and their bugs are open.

## An election during an address change

`test_addresses_are_updated_only_to_those_of_the_node` required its one accepted change to succeed at the first attempt. If the active monitor loses its lease during a change, the command correctly reports an unknown outcome.
With stalls of that monitor of 0.5 to 2.2 s, the test failed in that way in 6 of 28 runs, and in no other way. After that message alone, it now makes the change again with another port, at most twice.
The change must still succeed with its warning, and every refusal is still required at the first attempt. With the same stalls it passed 32 of 32 runs, 4 of which had that message. This entry is by the change's author.

A model-labelled reviewer read it: it is necessary, and excuses only that documented outcome. The simulator's hung start, of the same time, only adds a fault and two mutations.

## Changes from 0ecf25d to 5dc3fbb

A model-labelled review, by a reviewer who wrote none of these changes. Both checks that [seed 31044 failed](failed-fault-runs.md#seed-31044-20-minutes-at-the-peak-load) were wrong:
its writes were confirmed within 1.6 s of the hang through a standby at `received`, and its successor was 2.0 s old. The product broke no promise.

| Change | Verdict |
|---|---|
| `slow_primary` waits for a healthy successor (`65c5933`) | **Less strict than necessary.** Its 5 s begin with the scenario, not the epoch, so a successor is slowed after about 10 s instead of 4 to 5. With `kHealthyDuration = 8s`, the bug of seeds 204 and 208, the old check failed seeds 204 and 31044, and the new one passed both. The simulator's `SuccessorThatWasHealthyIsReplacedAsPromptly` still catches it. A prototype that waits only until the epoch is 4 s old, and longer only if the status is slow or unwritable, failed both seeds with that bug and passed both without it |
| `rule_unmet` begins 2.5 s later after hung disks (`65c5933`) | Necessary. On constructed records for 90 layouts, it equals the old check in the 58 where standbys at `received` cannot meet the rule. In the others it rejects the same writes from 2.6 s after the hang. **Narrower:** that is 0.6 s beyond the documented 2 s, and it takes the levels from `status`, so it would excuse a `flushed` standby that is both reported and counted as `received`. Tracking the configured levels would close that; `test_ack_levels.py` checks the initial ones |
| `OpenReportsALossIfFlushedFramesFollowZerosAndTheMarkerIsZeroed` (`29b4608`) | As strict. The name moved to a new case, whose frames record the flush. The old body is unchanged in `OpenReportsALossIfNoFrameAfterTheZerosRecordsTheFlush`, and **still shows the bug**, which is fixed only in part |
| Expected failures that became ordinary tests (`de48525`, `46330e4`, `c82fc9b`) | Stricter: the same setup and limits, and no skip. The first also counts the rows. All pass |
| The other files | Only additions, or setup moved to a helper |
| The reproduction of the [revoked key](../bugs/revoked-key-blocks-administration.md), with protocol version 4 in place of 3 | As strict: it still requires accepted connections before the revocation. It and its control pass, and the original shows the bug on 0.2.0 |

The first two were then repaired as proposed. `slow_primary` counts a successor's 4 s from the start of its epoch. `rule_unmet` excuses a level of `received` only if the run has configured it.

## Unit tests on an overloaded machine

Three failed in the sanitizers' builds at a load average of 170 on 32 cores.

| Test | Cause | Change |
|---|---|---|
| `IsolationAnswersHeldWritesAndClosesEachRefusedConnection` | The node had not yet accepted the idle connection that it was to close | A `PING` precedes the fault, also in the test of a demotion |
| `LogReadBoundsItsReplyAndReportsTrimmedLog` | Applying the log blocked the core thread for over 2 s, so the read correctly got `TRYAGAIN` | It waits until that ends, before the trim |
| `WriteBehindUnreadRepliesRunsUnlessTheyExceedTheLimit` | It took 171 s instead of 14 s, and one wait exceeded its 60 s | None |

## Changes from 5dc3fbb on

Each was checked by a model-labelled tester who wrote none of them, mostly by reading.

| Change | Verdict |
|---|---|
| The repaired `slow_primary` and `rule_unmet` | Both catch the review's faults again. `rule_unmet` still excuses 0.6 s beyond the documented 2 s, and `slow_primary` would miss a `kHealthyDuration` of 6 s |
| `test_node_that_starts_during_a_link_outage_keeps_its_log_beyond_the_damage` destroys `main` later | Weaker in its timing, so the old body is restored as an expected failure |
| The tests of the removed copy of a torn tail, `list_markers`, `LargeWritesAreSpacedOnlyBesideSteadyTraffic`, `StateVolumeIsStalledAfterFiveSecondsDespiteFlushes`, and those of the metrics | As strict |
| `SlowPrefetchIsNotRepeatedWhileTransfersWait` was deleted | Right, because it asserted a withdrawn refusal. Its replacement allows three attempts, and does not check the delay of other writes |
| The node-redis test lost its transaction of one tick | Less strict, and it hid [a bug](../bugs/node-redis-refused-multi-runs-rest.md). A new test restores it |
| The tests of slow saves also slow the flushes, and three unit tests have more waits | As strict. The first lost the case of a disk that was fast, which hid [a bug](../bugs/stale-flush-time-keeps-primary-that-cannot-commit.md) and has a new test |
| `test_node_redis_refuses_a_separate_multi` waits a tick before its last read | As strict that nothing commits. A command directly after a synchronous `catch` is now refused on purpose |
| `RetryReadsTheFrameAtTheCutOnceItIsIntact` and the alert's case of a hung successor became expected failures | **Weaker, and the old tests were right.** Their fixes were undone, and both bugs are open |
| The reproductions of [the repair of every store](../bugs/store-repair-leaves-others-corrupt.md), and of [an exit inside `MULTI`](../bugs/node-redis-disconnect-splits-transaction.md) | The first follows the manual's old steps, and the second ignores a refusal, so both still report their bug. Replacements pass, and the first is stricter |
