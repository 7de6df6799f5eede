# Tests that changed with the repair in place

A node no longer cuts its log, resets for a corrupt store, or runs unopened ([the decision](../decisions/repair-in-place.md)).
Cluster tests that meant a power loss now erase the boot pages; they used to kill the processes.

## Cluster tests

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

## Unit and simulator tests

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
