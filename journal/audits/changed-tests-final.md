# Tests that changed in the last work on 0.4.0

A fault test may be replaced only by one as strict, unless the design changes the behavior on purpose. This is a model-labelled review, by a reviewer who wrote none of the changes,
of every modified test file from `42f45851` to `b4a0f17f`. It comes from reading the changes. The reviewer built nothing, and ran only the cluster tests that it changed or added.

## Slow primaries

Test clusters now get `replication.replace_slow_primary = false`, because under the load of other tests the monitors rightly replaced `main1`, which failed two tests of other subjects.
That reason holds for a test that only needs to know its primary. But a test that requires no new epoch under a fault also showed that the fault is not blamed on the primary, and it had lost that check.

| Tests | Verdict |
|---|---|
| `test_short_pause_causes_no_failover` | **Weaker; restored.** It is the cluster test of the manual's "one pause moves nothing" |
| `test_flapping_link`, `test_lossy_link_keeps_writes_flowing`, `test_long_cut_blocks_writes_and_moves_nothing` | **Weaker; restored.** Commits stall again and again, and a primary that counted those waits as its own would be replaced |
| `test_standby_failure_does_not_stop_writes`, four cases | **Weaker; restored,** for the same reason |
| `test_slow_primary.py`, and the test with `FAST_FAILOVER_SETTINGS` | As strict: they have the default. The new case checks the setting itself |
| Tests that require the same epoch during a rebuild, a scrub, a rolling restart, a monitor's pause or the isolation of the witness | Slightly weaker; accepted. Their faults do not stall commits, so a replacement would come from the machine's load |
| Tests that require no promotion while the primary is down, or no recovery after a refused command | As strict. Only a serving primary can be replaced for being slow |
| `test_slow_prefetch.py`, `test_hung_disks.py` and the other tests that slow the primary's disk | As strict. None asserts anything about a slow primary |
| The simulator and the black box | Unchanged. `NothingMovesUnlessThePrimaryIsTheCause` and `needless_switchover` still run with the default |

The eight restored cases have `SLOW_PRIMARY_SETTINGS`, which is what they had before. They passed in one run on a machine with a load average of 35 to 90. Like any test with the default, one can fail if the machine's load makes
`main1` much slower than the other nodes. `sitelog history` then says `was slow`, with the measurements.

## Other changes

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `Load.assert_readable` first waits until the standby has replayed the last position | Yes. A standby may answer `REDIRECT` after `read_timeout` | Yes for the data: every transfer is still read and compared, with no retry. The implied limit on the replay's delay is now 30 s, which no promise sets |
| `test_catch_up.py` writes its gap in steps of 4 MiB, and waits for the running standbys | Yes. A running standby could exceed the test's own `max_voter_lag`, and was then paced at 1 MiB/s | Yes. The gap, the faults and the assertions are the same. The burst is gone, but it preceded the fault under test |
| `test_checkpoint_follows_a_skipped_frame` and `test_damage_is_reported_until_a_peer_has_an_intact_copy` call `flush_stores` | Yes. They assumed that the stores had applied the frame; otherwise the recovery must wait | Yes. The first is stricter: its expected failure became checks of the checkpoint, `verify`, the backup, both restores and the reads |
| `test_documented_restore_works_on_a_new_data_disk` selects its block by `runuser` | The manual changed | Yes. It requires exactly one such block |
| `// Catches:` moved to two new archive simulations | No. A second guard now hides those mutations in the old scenarios | Yes. The old scenarios are unchanged. That the new ones catch the mutations is the author's observation |
| `RecordTest.RefusesAnUnknownPayloadEncodingInTheLogAndInTheStore` is deleted, and the documented layout has one byte less | The unreleased format changed on purpose | Nothing is left to test |
| The filter's model and `RecordFromBeforeACrashIsNotLoaded...` use checkpoint ids | The design changed | Stricter: the stale journal now stays in place |
| `RecordOfAnEarlierAttemptHidesNoIdIfTheJournalCannotReplaceIt` no longer expects a failed flush | The design changed | Yes. It requires that the stored filter is refused, and that every id is found |
| `PredictionsMatchTheOutcomeOfStoppingAStandby` gives an approved removal 3 s, also when `can-stop` refuses. It had failed with seed 40 | Yes. It gave that approval the 700 ms of a refusal, against its own constants. Its other failure was right, and the product's `expected_stall_ms` was fixed | Yes by those constants, and the seeds are the same. The two commands may now disagree, but only if `status` predicts a pause of 0.7 to 3 s and a write is then confirmed within 3 s |
| Not listed: `UpgradeRefusesMalformedArchivedEpochs` sets its record's format version | Yes. The test is new, and its set-up was incomplete | Yes. No assertion changed |
| Not listed: `has_usable_filter` reads the store's own header, and returns false if the store does not open | The position alone no longer identifies a filter | Yes. Its two negative uses are on closed stores, and `check_lookups` then opens each |
| Not listed: an argument of `hold_state`, a type in `damaged_scan_test.cpp`, a constructor of `TemporaryDirectory`, a message in `known_bugs.py`, and a fault switch of `MemoryStorage` | No assertion changed | Yes |

No seed has changed, and no limit other than the two that the table names. The other modified files only gain tests or assertions.

## Later changes

The tester of [the final record](final-record.md) read these two, and ran neither.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `test_committed_log_outlives_a_history_that_voids_it` rolls `dr1`'s `state` back together with its log | Yes. It needs a promotion that does not know of the commit, but a view in the newer `state` could reveal it, and the guarantees then require a wait | Yes. No assertion or timeout changed, and the rollback hides more from the recovery |
| `LastHolderHasNotFailedWhileItServesOtherRequests` is new, with its fix in `receiver.cpp` | No test changed | The fix only postpones the replacement of a stalled request, at most until `kLinkStallTimeout`. It affects no acknowledgement |

## The last two changes

A second model-labelled reviewer read them. `lose_confirmed_key_write` now removes an unconditional `SET`. The old mutation was wrong, because the checker could reject a lost `SET NX` under other checks, and the new one is as strict.

`golden_test` left the ThreadSanitizer run, because protobuf adds fields to its maps under that sanitizer, and reflection then crashes. That is less strict, and its commit's subject is wrong: the test opens RocksDB, which starts threads.
`store_test` runs that code under the sanitizer.

By reading, five more mutations depend on the recorded history: both stale reads, `order_write_before_earlier_write`, `confirm_on_old_primary` and `read_write_before_it_was_sent`. They are unchanged, and none failed on twelve new histories.
