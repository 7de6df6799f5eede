// The members of Replica that report its state: ServingState to the host, and NodeStatus to the monitors.
#include <algorithm>

#include "base/mutation.h"
#include "consensus/record/feature_level.h"
#include "consensus/replica/replica.h"

namespace sitelog::consensus {
namespace {

void describe_local_state(const LocalState& local_state, NodeStatus& status) {
  const ClusterRecord& record = local_state.get_record();
  status.set_cluster_id(record.cluster_id());
  status.set_record_version(record.version());
  status.set_epoch(record.epoch());
  status.set_fence_epoch(record.fence_epoch());
  status.set_claim_id(record.claim_id());
  const DurableState& fields = local_state.get_fields();
  status.set_token(fields.token());
  status.set_directory_id(fields.directory_id());
  status.set_is_token_listed(local_state.is_token_listed());
  if (const View* view = local_state.get_saved_view()) *status.mutable_view() = *view;
  if (fields.has_loss()) *status.mutable_loss() = fields.loss();
  status.set_is_unnamed(fields.is_unnamed());
  status.set_has_lost_all_data(fields.has_lost_all_data());
  status.set_log_conflict(fields.log_conflict());
}

void describe_log(const ReplicaStorage& storage, const LocalState& local_state, NodeStatus& status) {
  // A void tail that awaits its truncation is not log of the reported epoch.
  const Lsn cut_lsn = local_state.is_log_conforming() || is_mutated("report_void_tail")
                          ? Lsn::max()
                          : local_state.get_history().get_cut_lsn(storage.get_end_position().epoch);
  status.set_log_start_lsn(storage.get_start_lsn().get_offset());
  status.set_received_lsn(std::min(storage.get_end_lsn(), cut_lsn).get_offset());
  status.set_flushed_lsn(std::min(storage.get_flushed_lsn(), cut_lsn).get_offset());
  status.set_verified_lsn(std::min(storage.get_verified_lsn(), cut_lsn).get_offset());
  // Damage can hide frames of a later epoch than the last intact one, so `cut_lsn` does not apply.
  status.set_max_end_lsn(local_state.get_max_end_lsn().get_offset());
  status.set_has_no_store(!storage.has_store());
  status.set_replayed_lsn(std::min(storage.get_replayed_lsn(), cut_lsn).get_offset());
}

}  // namespace

void Replica::publish_serving_state() {
  serving_state_.publish_state(
      {.is_registered = record_filter_.is_registered(),
       .commit_lsn = commit_lsn_,
       .write_refusal = is_executing_ ? std::optional(primary_.value().get_write_refusal()) : std::nullopt},
      now_);
}

void Replica::send_status_if_due() {
  const bool is_requested =
      primary_ ? primary_->take_status_request() : is_active() && fence_reporter_.update();
  const bool is_broadcast_due = is_requested || now_ >= next_status_time_;
  if (is_broadcast_due) next_status_time_ = now_ + config_.timeouts.heartbeat_interval;
  const std::uint64_t barrier = primary_ ? primary_->get_monitor_barrier() : 0;
  if (!is_broadcast_due && barrier == 0) return;
  PeerMessage message;
  for (const config::ProcessConfig& monitor : config_.monitors) {
    if (!is_broadcast_due && !primary_.value().get_barrier_requests().is_due(monitor.name, barrier)) continue;
    if (!message.has_node_status()) {
      ++status_sequence_;
      *message.mutable_node_status() = make_status();
    }
    if (primary_) primary_->get_barrier_requests().record_request(monitor.name, barrier);
    host_.send_message(monitor.name, message);
  }
}

void Replica::send_ping_if_due() {
  const Duration timeout = config_.timeouts.silence_timeout;
  if (!primary_ || !config_.timeouts.has_fast_failover() || now_ < next_ping_time_) return;
  next_ping_time_ = now_ + timeout / kMissedHeartbeatLimit;
  const Membership& membership = local_state_.get_membership();
  PeerMessage message;
  Ping& ping = *message.mutable_ping();
  if (is_executing_ &&
      (health_.get_commit_stall(now_) >= timeout || !primary_->get_write_refusal().empty())) {
    ping.set_is_blocked(true);
    ping.set_is_flush_stalled(storage_stalls_.is_flush_stalled_for(timeout));
    ping.set_unreachable_nodes(membership.select_nodes(
        [&](std::size_t index) { return contacts_.get_silence(membership[index].name, now_) >= timeout; }));
  }
  for (const Member& member : get_record().configuration().members()) {
    if (member.name() != name_) host_.send_message(member.name(), message);
  }
}

void Replica::update_vote() {
  if (!standby_) return;
  silence_.record_contact(engine_.get_chunk_time(get_record().primary()));
  if (silence_.take_due_vote()) {
    next_status_time_ = now_;
    send_status_if_due();
  }
  // The engine shares this timer, and repeats its own request at the next tick.
  const TimePoint vote_time = silence_.get_vote_time();
  if (vote_time < now_ + kTickInterval) host_.set_engine_timer(vote_time);
}

NodeStatus Replica::make_status() const {
  NodeStatus status;
  describe_local_state(local_state_, status);
  describe_log(storage_, local_state_, status);
  status.set_is_registered(record_filter_.is_registered());
  status.set_is_attested(fence_reporter_.is_attested());
  status.set_incarnation(incarnation_);
  status.set_sequence(status_sequence_);
  status.set_commit_lsn(commit_lsn_.get_offset());
  status.set_stale_reason(freshness_.get_stale_reason());
  status.set_disk_fault(find_disk_fault());
  // A fence needs the volume of `state`, but a commit does not. So only the status has this fault, and
  // acknowledgements and the primary's write refusal do not.
  const bool is_state_volume_stalled = storage_stalls_.is_state_volume_stalled();
  if (is_state_volume_stalled && status.disk_fault().empty())
    status.set_disk_fault("its state volume is stalled");
  if (status.disk_fault().empty()) status.set_disk_fault(save_error_);
  status.set_is_disk_stalled(storage_stalls_.is_flush_stalled() || is_state_volume_stalled ||
                             !save_error_.empty());
  status.set_is_replay_stalled(storage_stalls_.is_replay_stalled() || storage_stalls_.is_store_stalled());
  for (const auto& [peer, state] : peer_states_) {
    if (state == PeerState::kConnected) status.add_connected_peers(peer);
  }
  contacts_.add_silences(status, now_);
  status.set_is_behind_since_start(contacts_.is_behind_since_start());
  *status.mutable_health() = health_.make_health(now_);
  status.mutable_health()->set_outage_ms(to_milliseconds(outages_.get_total()));
  status.set_is_replay_paused(is_replay_paused_);
  status.set_is_store_loading(is_store_loading_);
  // A standby measures the silence from its own start, which is no contact.
  status.set_primary_silence_ms(standby_ && contacts_.has_heard(get_record().primary())
                                    ? to_milliseconds(standby_->get_primary_silence(now_))
                                    : UINT32_MAX);
  // Otherwise standbys that restart together would vote before they have connected to the primary.
  if (standby_ && config_.timeouts.has_fast_failover() &&
      (contacts_.has_heard(get_record().primary()) || is_mutated("vote_before_first_contact"))) {
    *status.mutable_vote() = silence_.make_vote(engine_.get_chunk_time(get_record().primary()));
    status.mutable_vote()->set_is_flush_stalled(
        storage_stalls_.is_flush_stalled_for(config_.timeouts.silence_timeout));
  }
  if (standby_ && standby_->get_write_refusal())
    *status.mutable_primary_write_refusal() = standby_->get_write_refusal().value();
  status.set_is_primary_refusing(get_peer_state(get_record().primary()) == PeerState::kRefused);
  *status.mutable_log_health() = log_health_;
  if (archive_status_ && primary_) *status.mutable_archive() = *archive_status_;
  *status.mutable_replication() = engine_.get_scheduler().make_status(now_);
  if (primary_) primary_->describe_topology(*status.mutable_replication());
  *status.mutable_file_settings() = file_settings_;
  *status.mutable_release() = encode_release(get_release());
  status.set_is_stopping(is_stopping_);
  status.set_site_conflict(record_filter_.get_site_conflict());
  if (const auto report = fence_reporter_.make_report(commit_lsn_)) *status.mutable_fence_report() = *report;
  if (primary_) {
    *status.mutable_primary() = primary_->make_status();
    status.mutable_primary()->set_is_serving(is_executing_);
    tenure_.fill_status(*status.mutable_primary(), now_);
    *status.mutable_primary()->mutable_write_load() = write_load_;
    health_.add_commit_timing(local_state_.get_membership(), local_state_.find_own_index().value(), now_,
                              *status.mutable_primary());
  }
  if (const auto catch_up = rebuild_status_ ? rebuild_status_ : log_fetcher_.get_catch_up_status()) {
    *status.mutable_catch_up() = *catch_up;
  }
  return status;
}

}  // namespace sitelog::consensus
