# The target `check_mutations` shows that the simulator can fail. Each mutation removes one safety guard from
# a copy of one source file, which is linked into a separate simulator in place of the original.
add_custom_target(check_mutations)

# Each function ends with: file original replacement [original replacement]. SEMICOLON stands for ";".
function(add_mutated_simulator name main_file file)
  set(source_path ${PROJECT_SOURCE_DIR}/${file})
  set(mutated_path ${CMAKE_CURRENT_BINARY_DIR}/mutations/${name}.cpp)
  string(REPLACE "\n" "" edits "${ARGN}")
  add_custom_command(
    OUTPUT ${mutated_path}
    COMMAND ${CMAKE_COMMAND} -DSOURCE_PATH=${source_path} -DMUTATED_PATH=${mutated_path}
            -P ${CMAKE_CURRENT_SOURCE_DIR}/mutate_source.cmake -- ${edits}
    DEPENDS ${source_path}
    VERBATIM)
  add_executable(simulator_${name} EXCLUDE_FROM_ALL ${mutated_path} ${main_file})
  set_target_properties(simulator_${name} PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
  target_compile_options(simulator_${name} PRIVATE -w)
  target_link_libraries(simulator_${name} PRIVATE simulator_library)
endfunction()

function(add_mutation name)
  add_mutated_simulator(${name} $<TARGET_OBJECTS:simulator_main> ${ARGN})
  add_custom_target(check_mutation_${name} COMMAND simulator_${name} --seeds 50000 --expect-violation USES_TERMINAL)
  add_dependencies(check_mutations check_mutation_${name})
endfunction()

# For a guard that random faults reach too rarely: an oracle must report a violation in the directed `test`.
function(add_directed_mutation name test)
  add_mutated_simulator(${name} ${test}.cpp ${ARGN})
  target_link_libraries(simulator_${name} PRIVATE GTest::gmock_main)
  add_custom_target(check_mutation_${name} COMMAND simulator_${name} | grep "^violation: " VERBATIM)
  add_dependencies(check_mutations check_mutation_${name})
endfunction()

# For a guard of progress, which breaks no invariant: an expectation of the directed `test` must fail.
function(add_progress_mutation name test)
  add_mutated_simulator(${name} ${test}.cpp ${ARGN})
  target_link_libraries(simulator_${name} PRIVATE GTest::gmock_main)
  add_custom_target(check_mutation_${name} COMMAND simulator_${name} | grep "${test}.cpp:[0-9]*: Failure" VERBATIM)
  add_dependencies(check_mutations check_mutation_${name})
endfunction()

# The control: a mutation that only crashes must not count as caught.
add_mutated_simulator(crash $<TARGET_OBJECTS:simulator_main> src/consensus/replica/member_contacts.cpp
  "PeerMessage message" "std::abort() SEMICOLON PeerMessage message")
add_custom_target(check_crash_is_not_caught COMMAND simulator_crash --seeds 3 --expect-violation | grep "NOT caught" VERBATIM)
add_dependencies(check_mutations check_crash_is_not_caught)

add_mutation(weaken_on_own_view src/consensus/recovery/peer_table.cpp
  "status.member_silences()" "NodeStatus::default_instance().member_silences()")
add_mutation(weaken_for_any_site src/consensus/recovery/peer_table.cpp
  "(possible_primaries & remaining_nodes) == 0" "remaining_nodes != membership.get_all_nodes()")
add_mutation(weaken_after_catch_up src/consensus/replica/local_state.cpp "state_.clear_has_lost_all_data()" " ")
add_mutation(weaken_on_own_view_of_data src/consensus/recovery/peer_table.cpp "lacks_data ? peer->data_time" "lacks_data ? TimePoint{}")
add_mutation(weaken_for_current_standby src/consensus/recovery/monitor.cpp
  "!is_awaiting_data(status, Lsn{status.received_lsn()}, registrar_.get_confirmed_lsn())" "false")
add_directed_mutation(weaken_for_slow_standby old_standby_test src/consensus/replica/member_contacts.cpp
  "end_lsn >= std::min(commit_lsn, target_lsn_)" "false")
add_mutation(weaken_while_suspended src/consensus/recovery/recovery_plan.cpp
  "if (requested.is_site_loss_rule_suspended())" "if (requested.is_site_loss_rule_suspended() && operation.has_configuration())")
add_mutation(majority_gate src/consensus/recovery/recovery_quorum.cpp
  "membership.get_rule().has_recovery_quorum(*primary_index, voters, reporters)"
  "2 * __builtin_popcountl(reporters) >= membership.size()")
add_mutation(trust_suspect src/consensus/recovery/recovery_quorum.cpp " && !report->second.is_suspect" " ")
add_directed_mutation(trust_unobserved_restart restarted_evidence_test src/consensus/recovery/recovery_quorum.cpp
  "unobserved_names.empty()" "true")
add_directed_mutation(observe_while_paused restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "now - now_ > kMaxObservationGap" "false")
add_directed_mutation(trust_silent_primary restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "is_stopped(record.primary())" "find_node(record.primary()) == nullptr")
add_directed_mutation(observe_while_cut_off restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "record->epoch() != 0" "false")
add_progress_mutation(forget_observed_stop restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "peer.process_state = ProcessState::kEnded" " ")
add_directed_mutation(keep_refuted_stop restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "is_heard_after(peer.process_end_time)" "false")
add_progress_mutation(forget_checked_process restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "received_lsn >= observation->received_lsn" "false")
add_directed_mutation(ignore_flushed_log restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "(name, status.flushed_lsn())" "(name, 0)")
add_directed_mutation(ignore_acknowledged_log restarted_evidence_test src/consensus/recovery/peer_table.cpp
  "acked_log.flushed_lsn()" "0")
add_progress_mutation(report_void_tail restarted_evidence_test src/consensus/replica/replica_reports.cpp
  "std::min(storage.get_flushed_lsn(), cut_lsn)" "storage.get_flushed_lsn()")
add_directed_mutation(trust_rolled_back_voters restarted_evidence_test src/consensus/recovery/recovery_quorum.cpp
  "voters & ~amendment_holders" "0")
add_mutation(ignore_added_voters src/consensus/recovery/recovery_quorum.cpp
  "amendment.voter_sequence() > context.record.amendment_sequence()" "false")
add_mutation(trust_one_witness src/consensus/recovery/recovery_quorum.cpp "> freeze.witnesses_size()" "> 0")
add_directed_mutation(merge_freeze_reports voter_view_test src/consensus/recovery/recovery_quorum.cpp
  "witness_counts[freeze.sequence()]" "witness_counts[0]")
add_directed_mutation(forget_replaced_freeze voter_view_test src/consensus/replica/amendment_author.cpp
  "freeze_end_sequences_[witnesses] = advance_sequence()"
  "freeze_end_sequences_[witnesses] = advance_sequence() SEMICOLON
   if (!amendment_.freezes().empty()) freeze_end_sequences_.erase(witnesses)")
add_mutation(count_unstored_voter src/consensus/replica/amendment_author.cpp
  "is_commit_set(get_holders(voters_.get_proposal_sequence()))" "true" " && is_commit_set(alive)" " ")
add_mutation(admit_unstored_process src/consensus/replica/amendment_author.cpp
  "is_commit_set(other_nodes & get_holders(admission->sequence()))" "true")
add_mutation(commit_while_frozen src/consensus/replica/primary.cpp " || amendments_.is_frozen()" " ")
add_mutation(skip_start_check src/consensus/recovery/recovery_plan.cpp "longest_lsn < context.known_commit_lsn" "false")
add_mutation(force_shorter_log src/consensus/recovery/recovery_plan.cpp "longest_lsn < Lsn{operation.min_start_lsn()}" "false")
add_mutation(remove_silent_holder src/consensus/recovery/recovery_plan.cpp "reports_.end() ? end_lsn_" "reports_.end() ? Lsn{}")
add_directed_mutation(count_corrupt_copy corrupt_store_test src/consensus/recovery/recovery_plan.cpp
  "intact_nodes = ~find_corrupt_nodes()" "intact_nodes = ~NodeSet{0}")
add_mutation(skip_registration src/consensus/replica/local_state.cpp
  "membership_ = Membership::load(get_record())"
  "membership_ = Membership::load(get_record()), is_registered_ = true, saved_start_count_ = state_.start_count()")
add_mutation(rank_by_raw_length src/consensus/replica/local_state.cpp "needs_truncation_ = true" "needs_truncation_ = !is_fenced()")
add_mutation(late_fence src/consensus/replica/local_state.cpp
  "if (record.version() <= get_record().version() ||"
  "if (record.fence_epoch() > record.epoch() && record.version() != get_record().version()) { return true SEMICOLON }
   if (record.version() <= get_record().version() ||")
add_mutation(trust_received src/consensus/replica/local_state.cpp "if (state_.may_ack_unflushed())" "if (false)")
add_mutation(trust_suspect_early src/consensus/replica/local_state.cpp "get_record().epoch() + 1" "get_record().epoch()")
add_mutation(trust_old_disk src/consensus/replica/local_state.cpp "storage_.get_end_lsn() < observed_lsn" "false")
add_mutation(trust_any_directory src/node/storage/state_file.cpp "owner.node_name() != node_name" "false")
add_mutation(clear_suspect_early src/consensus/replica/standby.cpp
  "catch_up_lsn_ = Lsn{heartbeat.end_lsn()}" "catch_up_lsn_ = Lsn{}")
add_mutation(count_before_add src/consensus/replica/voter_set.cpp
  "counted_ &= ~removed" "counted_ = (counted_ & ~removed) | added")
add_mutation(remove_without_drain src/consensus/replica/voter_set.cpp "is_drained ? unhealthy : 0" "unhealthy")
add_mutation(unversioned_voter_change src/consensus/recovery/monitor.cpp
  "primary->voter_request().base_version() != context.record.version()" "!primary->has_voter_request()")
add_mutation(unchecked_barrier_grant src/consensus/recovery/monitor.cpp
  " && etcd_.get_record()->fence_epoch() == barrier->grant.epoch()" " ")
add_mutation(reuse_epoch src/consensus/replica/replica.cpp
  "record.primary_incarnation() != incarnation_" "false"
  "storage_.get_end_lsn() == start_lsn" "true")
add_mutation(skip_primary_flush src/consensus/replica/primary.cpp
  "std::min(quorum_lsn, storage_.get_flushed_lsn())" "quorum_lsn")
add_mutation(read_before_barrier src/execution/reader.cpp
  "return published_state_.get_completed_ticket() >= read.barrier_ticket &&" "return")
add_mutation(read_before_position src/execution/reader.cpp "visible.lsn < position.lsn" "false")
add_mutation(read_before_inherited_log src/consensus/replica/replica_reports.cpp "read_bounds_.get_inherited_lsn()" "Lsn{}")
add_mutation(read_before_replayed_write src/execution/reader.cpp "find_uncommitted_lsn(keys) :" "Lsn{} :")
add_mutation(end_log_page_before_replayed_write src/execution/reader.cpp "!page.is_full" "false")
add_mutation(unlogged_write_without_barrier src/execution/executor.cpp
  "condition.barrier_sequence = dependencies_.published_state.get_next_ticket()" "condition.barrier_sequence = 0")
add_mutation(answer_retry_early src/execution/executor.cpp "condition{.lsn = request.position.lsn}" "condition{}")
add_mutation(skip_read_barrier src/consensus/replica/primary.cpp
  "barrier_send_time_ = now" "confirm_barrier(sent_barrier_)")
add_mutation(keep_stale_intact_flag src/consensus/recovery/peer_table.cpp
  "peer.node_status = status"
  "static std::map<std::pair<std::string, std::uint64_t>, bool> was_intact SEMICOLON
   peer.node_status = status SEMICOLON
   if (status.has_fence_report() && (was_intact[{name, status.fence_epoch()}] |= !status.fence_report().is_suspect()))
     peer.node_status->mutable_fence_report()->set_is_suspect(false)")
add_mutation(activate_without_cas tests/simulator/simulated_monitor.cpp
  "contents.record_revision != expected_revision"
  "!contents.record || (contents.record_revision != expected_revision && record.epoch() <= contents.record->epoch())")
add_mutation(ignore_site_conflict src/consensus/record/cluster_settings.cpp "member->site() == file.member().site()" "true")
add_mutation(keep_file_settings src/consensus/record/cluster_settings.cpp
  "set_cluster_settings(get_cluster_settings(configuration)" "set_cluster_settings({}")
add_progress_mutation(ignore_saving_nodes slow_fence_save_test src/consensus/recovery/recovery.cpp
  "may_be_saving ?" "false ?")
add_progress_mutation(activate_after_last_report slow_fence_save_test src/consensus/recovery/recovery.cpp
  "context.peers.get_reachability_timeout() / 2" "Duration{}")
add_progress_mutation(ignore_disk_probe hung_disk_test src/consensus/replica/replica.cpp
  "storage_stalls_.update(storage_, now)" "storage_stalls_.update(storage_, now), record_disk_probe(now, std::nullopt)")
add_progress_mutation(wait_for_idle_relay rebuild_relay_test src/copy/holder_set.cpp
  "has_progress || !source.offer.value().is_forwarding()" "true")
add_progress_mutation(repeat_large_record large_record_test src/consensus/recovery/monitor.cpp
  "!record_limiter_.acquire_send(" "false && !record_limiter_.acquire_send(")
add_progress_mutation(ignore_relayed_refusal hidden_primary_test src/consensus/recovery/failure_detector.cpp
  "status.has_primary_write_refusal()" "false")
add_directed_mutation(copy_zeros_for_damage damaged_log_test src/copy/damaged_frames.cpp
  "return std::string(bytes.get_view())" "return std::string(bytes.size(), char{})")
add_directed_mutation(replace_own_damaged_frame damaged_log_test src/copy/damaged_frames.cpp
  "if (!is_same_damage)" "if (false && !is_same_damage)")
add_directed_mutation(forget_log_damage damaged_log_test src/copy/log_repairer.cpp
  "if (!segment) continue" "if (true || !segment) continue")
add_progress_mutation(keep_lost_source damaged_log_test src/copy/copier.cpp
  " || failure_detector_.has_log_failure(get_time())" " ")
add_progress_mutation(unfreeze_for_empty_standby catch_up_freeze_test src/consensus/replica/amendment_author.cpp
  "standbys_.get_behind_since_start()" "0UL")
add_progress_mutation(freeze_during_saves slow_amendment_save_test src/consensus/replica/amendment_author.cpp
  "!is_awaiting_saves" "true")
add_progress_mutation(restart_improvement_timer recurring_stall_test src/consensus/recovery/failure_detector.cpp
  "timers_.earlier_improvement_duration +=" "std::ignore =")
add_progress_mutation(keep_refuted_improvement recurring_stall_test src/consensus/recovery/failure_detector.cpp
  "is_primary_best_candidate(context)" "false")
add_progress_mutation(ignore_unopened_primary starting_primary_test src/consensus/recovery/failure_detector.cpp
  "context.peers.find_unopened_data_end(record.primary())" "false")
add_progress_mutation(trust_delayed_unopened_report starting_primary_test src/consensus/recovery/failure_detector.cpp
  "(is_refusing || context.peers.find_unopened_data_end(record.primary()))"
  "context.peers.find_unopened_data_end(record.primary()) || is_refusing")
add_progress_mutation(back_off_after_monitor_restart slow_primary_test src/consensus/recovery/slow_primary.cpp
  "was_healthy_ = has_missed_epoch_start" "std::ignore = has_missed_epoch_start")
add_directed_mutation(reuse_void_frames log_reuse_test src/consensus/replica/replica.cpp
  "frame.get_epoch() != local_state_.get_history().get_epoch_at(frame.get_lsn())" "false")
add_directed_mutation(reuse_frames_while_fenced log_reuse_test src/consensus/replica/replica.cpp
  "return standby_ && is_active() &&" "return is_active() &&")
add_progress_mutation(fetch_only_from_primary log_reuse_test src/consensus/replica/replica.cpp
  "standby_->is_primary_absent(now_)" "false")
add_progress_mutation(wait_for_fast_disks slow_fence_save_test src/consensus/recovery/recovery.cpp
  "status->health().flush_us() < kMaxFastFlushUs" "kMaxFastFlushUs == 0")
add_progress_mutation(trust_old_flush_time slow_fence_save_test src/consensus/recovery/recovery.cpp
  "history.rbegin()->cause() == operation_.cause()" "false")
