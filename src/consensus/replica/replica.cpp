#include "consensus/replica/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/mutation.h"
#include "consensus/record/record.h"
#include "consensus/timeouts.h"
#include "replication/source_selector.h"

namespace sitelog::consensus {
namespace {

// A monitor or the primary normally registers a node sooner.
constexpr Duration kRecordQueryDelay = 1s;
// With the default timeouts, a member that fails together with the primary has missed this many at the
// failover.
constexpr int kSilentKeepaliveCount = 3;

}  // namespace

Replica::Replica(const config::Config& config, std::string name, std::uint64_t incarnation,
                 DurableState state, ReplicaHost& host, ReplicaStorage& storage,
                 BootPageStorage& page_storage, TimePoint now)
    : config_(config),
      name_(std::move(name)),
      incarnation_(incarnation),
      host_(host),
      storage_(storage),
      now_(now),
      local_state_(name_, incarnation, std::move(state), host, storage, page_storage),
      engine_(host, config.replication.window_bytes, incarnation),
      log_source_(host, storage),
      log_fetcher_(config_, local_state_, engine_, storage,
                   std::bind_front(&Replica::handle_received_frames, this)),
      commit_lsn_(storage.get_commit_lsn()),
      next_query_time_(now + kRecordQueryDelay) {
  engine_.get_sender().set_source(replication::ObjectKind::kLog, &log_source_);
  apply_cluster_settings(get_record().configuration(), config_);
}

void Replica::advance_time(TimePoint now) {
  const Duration interval = now - std::exchange(now_, now);
  health_.record_activity(now);
  silence_.advance_time(now);
  if (interval <= get_pause_threshold(config_.timeouts)) return;
  contacts_.skip_pause(interval);
  storage_stalls_.skip_pause(interval);
  rebuild_stall_detector_.reset();
  freshness_.handle_pause(now);
  if (primary_) primary_->skip_pause(interval);
  if (standby_) standby_->skip_pause(interval);
}

void Replica::handle_tick(TimePoint now) {
  advance_time(now);
  update_health();
  storage_stalls_.update(storage_, now);
  storage_stalls_.update_save(local_state_.get_running_save(), now);
  if (is_mutated("ignore_disk_probe")) record_disk_probe(now, std::nullopt);
  const auto checkpoint_bytes =
      rebuild_status_ ? std::optional(rebuild_status_->remaining_bytes()) : std::nullopt;
  rebuild_stall_detector_.update(checkpoint_bytes, now);
  if (standby_) {
    standby_->set_backfilling(log_health_.has_backfill() && log_health_.backfill().blocker().empty());
    standby_->set_condition(checkpoint_bytes, !find_disk_fault().empty(),
                            is_replay_paused() || storage_stalls_.is_replay_stalled(), engine_, now);
  }
  reconcile_role();
  outages_.update(primary_ ? std::optional(OutageMeter::PrimaryState{
                                 .is_writable = is_executing_ && primary_->get_write_refusal().empty(),
                                 .is_epoch_current = freshness_.get_stale_reason().empty()})
                           : std::nullopt,
                  now);
  engine_.get_scheduler().set_commits_stalled(standby_ && standby_->get_write_refusal());
  if (primary_ && !tenure_.was_healthy())
    tenure_.update(is_executing_ && primary_->get_write_refusal().empty(), health_.make_health(now), now);
  engine_.handle_tick();
  send_ping_if_due();
  update_vote();
}

void Replica::handle_message(TimePoint now, const std::string& peer, const PeerMessage& message) {
  advance_time(now);
  contacts_.record_message(peer, message, now);
  silence_.record_message(peer, message);
  const bool is_from_monitor = !message.has_ack() && !message.has_heartbeat() && config_.find_monitor(peer);
  if (message.has_record_update())
    return handle_record_update(peer, message.record_update(), is_from_monitor);
  if (message.has_record()) {
    record_receiver_.keep_whole_record(message.record());
    return handle_record(message.record(), is_from_monitor);
  }
  // For reports, so a node with a conflict answers too.
  if (message.has_record_query() && is_from_monitor && get_record().fence_epoch() != 0) {
    PeerMessage answer;
    *answer.mutable_record() = get_record();
    return host_.send_message(peer, answer);
  }
  if (!is_joined()) return;

  switch (message.body_case()) {
    case PeerMessage::kAck:
      handle_ack(peer, message.ack());
      break;
    case PeerMessage::kHeartbeat:
      handle_heartbeat(peer, message.heartbeat());
      break;
    case PeerMessage::kRecordQuery:
      if (!local_state_.is_fenced()) correct_outdated_peer(peer, message.record_query().epoch());
      break;
    case PeerMessage::kRecordRequest:
      if (const auto answer = record_sender_.answer_request(peer, message.record_request(), get_record()))
        host_.send_message(peer, *answer);
      break;
    case PeerMessage::kFenceRequest:
      if (is_from_monitor && fence_reporter_.handle_request(message.fence_request())) next_status_time_ = now;
      reconcile_role();
      break;
    case PeerMessage::kKeepalive:
      health_.record_keepalive(peer, message.keepalive(), now);
      outages_.record_keepalive(message.keepalive(), now);
      // A standby that no monitor reaches learns of this epoch here.
      if (primary_) correct_outdated_peer(peer, message.keepalive().epoch());
      break;
    case PeerMessage::kFetchOrder:
      if (is_from_monitor) handle_fetch_order(message.fetch_order());
      break;
    case PeerMessage::kBarrierGrant:
      if (primary_ && is_from_monitor) primary_->handle_barrier_grant(peer, message.barrier_grant());
      send_status_if_due();
      break;
    case PeerMessage::kMonitorStatus:
      handle_monitor_status(message.monitor_status());
      break;
    case PeerMessage::kEpochConfirmation:
      freshness_.handle_primary_confirmation(message.epoch_confirmation(), now);
      break;
    default:
      break;
  }
}

void Replica::handle_ack(const std::string& peer, const replication::Ack& ack) {
  if (primary_ && primary_->handle_ack(peer, ack, now_))
    raise_commit_lsn(primary_->get_progress().commit_lsn);
  if (primary_ && ack.epoch() == get_record().epoch()) {
    if (const auto index = local_state_.get_membership().find_index(peer)) freshness_.record_ack(*index);
  }
  update_health();
  correct_outdated_peer(peer, ack.epoch());
}

void Replica::handle_monitor_status(const MonitorStatus& status) {
  freshness_.handle_monitor_confirmation(status.confirmation(), now_);
  if (!status.is_etcd_reachable()) return;
  if (status.is_active()) active_monitor_time_ = now_;
  if (!status.has_etcd_answer_age_ms()) return;
  const TimePoint answer_time = now_ - std::chrono::milliseconds(status.etcd_answer_age_ms());
  etcd_answer_time_ = std::max(etcd_answer_time_.value_or(answer_time), answer_time);
}

void Replica::handle_heartbeat(const std::string& peer, const Heartbeat& heartbeat) {
  correct_outdated_peer(peer, heartbeat.epoch());
  if (heartbeat.epoch() <= get_record().epoch() && local_state_.is_log_conforming())
    contacts_.record_commit_lsn(Lsn{heartbeat.commit_lsn()}, storage_.get_end_lsn(), now_);
  if (!standby_ || !standby_->handle_heartbeat(peer, heartbeat, now_)) return;
  if (standby_->is_known_to_primary()) record_filter_.handle_primary_contact();
  update_views();
  raise_commit_lsn(Lsn{heartbeat.commit_lsn()});
  update_fetch_goal();
}

// This deposes a primary that no monitor can reach.
void Replica::correct_outdated_peer(const std::string& peer, std::uint64_t peer_epoch) {
  if (peer_epoch >= get_record().fence_epoch()) return;
  host_.send_message(peer, record_sender_.make_update(peer, Epoch{peer_epoch}, get_record()));
}

void Replica::handle_record_update(const std::string& peer, const RecordUpdate& update,
                                   bool is_from_monitor) {
  if (!is_from_monitor && !is_joined()) return;  // RecordFilter would ignore the record.
  if (const auto record = record_receiver_.complete_update(update, get_record()))
    return handle_record(*record, is_from_monitor);
  host_.send_message(peer, record_receiver_.make_request(update));
}

void Replica::handle_record(const ClusterRecord& record, bool is_from_monitor) {
  const RecordFilter::Verdict verdict = record_filter_.check_record(record, is_from_monitor);
  if (verdict == RecordFilter::Verdict::kAdopt) adopt_record(record);
  if (verdict == RecordFilter::Verdict::kLeave) {
    end_role();
    stop_serving();
  }
  if (is_from_monitor && !record_filter_.is_registered()) {
    record_filter_.handle_monitor_record(record);
    if (record_filter_.is_registered()) next_status_time_ = now_;
  }
  reconcile_role();
}

void Replica::adopt_record(const ClusterRecord& record) {
  apply_cluster_settings(record.configuration(), config_);
  const Epoch old_epoch{get_record().epoch()};
  const bool keeps_role =
      record.fence_epoch() == get_record().fence_epoch() && Epoch{record.epoch()} == old_epoch;
  // An operator can change an address within an epoch, if no recovery can run without that node.
  are_members_published_ &=
      Epoch{record.epoch()} == old_epoch &&
      std::ranges::equal(record.configuration().members(), get_record().configuration().members(), {},
                         &Member::peer_address, &Member::peer_address);
  if (!keeps_role) end_role();
  local_state_.adopt_record(record);
  if (primary_) primary_->adopt_record(record);
  commit_lsn_ =
      std::min(commit_lsn_, local_state_.get_history().get_cut_lsn(old_epoch));  // After a forced promotion.
  next_status_time_ = next_save_time_ = now_;
  if (keeps_role) return;
  // The checkpoint that is being copied may be void now, and must not replace this node's valid log.
  if (rebuild_status_ && has_forced_epoch_after(record, old_epoch)) host_.request_restart();
  spdlog::info("adopted record version={} epoch={} fence_epoch={} primary={}", record.version(),
               record.epoch(), record.fence_epoch(), record.primary());
  stop_serving();
}

void Replica::stop_serving() {
  publish_serving_state();
  // On a standby, this call would wait for a replay step, which may be reading from a slow disk.
  if (std::exchange(is_storage_executing_, false)) storage_.stop_executing();
}

void Replica::end_role() {
  // A fence report states this LSN as the primary's last.
  if (primary_) commit_lsn_ = std::max(commit_lsn_, primary_->get_progress().commit_lsn);
  primary_.reset();
  standby_.reset();
  is_executing_ = false;
  health_.restart_timing(/*is_primary=*/false);
  fetch_order_.reset();
  fence_reporter_.reset();
  log_fetcher_.set_goal(std::nullopt, now_);
  log_source_.set_epoch(std::nullopt);
  engine_.leave_epoch();
}

void Replica::handle_fetch_order(const FetchOrder& order) {
  if (!local_state_.is_fenced() || order.fence_epoch() != get_record().fence_epoch()) return;
  fetch_order_ = order;
  update_fetch_goal();
}

bool Replica::can_append_repaired_frames() const {
  return is_active() && !primary_ && storage_.get_end_lsn() < log_fetcher_.get_limit_lsn();
}

Lsn Replica::find_hidden_end_lsn() const {
  const bool has_primary = standby_ && standby_->get_primary_silence(now_) < kStallTimeout;
  return has_primary ? Lsn{} : contacts_.find_hidden_end_lsn(storage_.get_end_lsn(), now_);
}

bool Replica::append_repaired_frames(std::span<const log::Frame> frames) {
  if (!can_append_repaired_frames()) return false;
  std::optional<Lsn> commit_lsn;
  for (const log::Frame& frame : frames) {
    if (frame.get_lsn() < storage_.get_end_lsn()) continue;  // A member has supplied it during the read.
    // The bytes after a hole were written under an older history, which a later epoch may have voided.
    if (frame.get_lsn() != storage_.get_end_lsn() ||
        (!is_on_history(frame, local_state_.get_history()) && !is_mutated("reuse_void_frames")))
      break;
    commit_lsn = frame.get_commit_lsn();
    storage_.append_frame(frame);
  }
  if (!commit_lsn) return false;
  log_fetcher_.set_goal(std::nullopt, now_);  // It continues at the new end of the log.
  update_fetch_goal();
  // A forced promotion may have chosen this node's earlier report. Applying the log beyond it would void the
  // store of the new primary.
  handle_received_frames(local_state_.is_fenced() ? Lsn{} : *commit_lsn);
  return true;
}

void Replica::handle_received_frames(Lsn commit_lsn) {
  const TimePoint now = host_.read_clock();
  advance_time(now);
  health_.record_append(storage_.get_end_lsn(), now);
  if (standby_) standby_->send_ack_if_due(now);
  engine_.get_sender().serve_subscriptions();
  raise_commit_lsn(commit_lsn);
  host_.notify_log_received();
}

void Replica::handle_peer_state(TimePoint now, const std::string& peer, PeerState state) {
  advance_time(now);
  peer_states_[peer] = state;
  if (!config_.find_monitor(peer)) engine_.handle_peer_state(peer, state);
  if (primary_) primary_->handle_peer_state(peer, state);
  next_status_time_ = now;
  reconcile_role();
}

void Replica::handle_storage_progress(TimePoint now) {
  advance_time(now);
  if (standby_) {
    standby_->send_ack_if_due(now);
    update_views();
  }
  if (primary_ && primary_->update_commit(now)) raise_commit_lsn(primary_->get_progress().commit_lsn);
  log_fetcher_.extend_limit();
  update_health();
  if (!standby_ && !is_executing_) reconcile_role();
}

void Replica::handle_engine_timer(TimePoint now) {
  if (primary_) return primary_->handle_timer(now);
  advance_time(now);
  update_vote();
  engine_.handle_timer();
}

void Replica::request_handover() {
  is_stopping_ = true;
  next_status_time_ = now_;
}

bool Replica::is_awaiting_successor() const {
  const auto is_connected = [&](const config::ProcessConfig& monitor) {
    return get_peer_state(monitor.name) == PeerState::kConnected;
  };
  return get_record().primary() == name_ && get_record().primary_incarnation() == incarnation_ &&
         std::ranges::any_of(config_.monitors, is_connected);
}

Result<> Replica::prepare_shutdown() {
  if (primary_) local_state_.set_final_view(primary_->issue_final_freeze());
  end_role();
  if (!can_save_state()) return {};
  if (local_state_.has_flushed_all_acks()) local_state_.set_may_ack_unflushed(false);
  return local_state_.save_for_shutdown();
}

Result<> Replica::attest() {
  return fence_reporter_.attest().map([this] { next_status_time_ = now_; });
}

void Replica::append_frame(TimePoint now, log::Frame frame) {
  SITELOG_CHECK(is_executing_ && frame.get_epoch() == Epoch{get_record().epoch()}, "frame epoch={}",
                frame.get_epoch());
  storage_.append_frame(frame);
  primary_.value().handle_append(frame, now);
  health_.record_activity(now);
  health_.record_append(storage_.get_end_lsn(), now);
}

std::uint64_t Replica::get_write_budget(TimePoint now) {
  const std::uint64_t budget = primary_.value().get_write_budget(now);
  if (budget == 0) health_.record_backpressure(now);
  return budget;
}

std::uint64_t Replica::start_barrier(TimePoint now) {
  last_barrier_ = primary_.value().start_barrier(now);
  send_status_if_due();
  return last_barrier_;
}

void Replica::reconcile_role() {
  update_contacts();
  update_local_state();
  SITELOG_CHECK(local_state_.is_durable() || (!primary_ && !standby_),
                "a role of epoch={} runs while its state is not durable", get_record().epoch());
  if (is_active()) {
    log_source_.set_epoch(Epoch{get_record().epoch()});
    engine_.get_sender().serve_subscriptions();
    if (!primary_ && !standby_) start_role();
    if (primary_) supervise_primary();
    if (standby_) standby_->send_ack_if_due(now_);
    update_views();
  }
  update_fetch_goal();
  update_freshness();
  query_record();
  publish_serving_state();
  if (is_active())
    raise_commit_lsn(primary_ ? primary_->get_progress().commit_lsn
                              : local_state_.get_history().get_last_start_lsn());
  send_status_if_due();
}

void Replica::update_local_state() {
  if (is_joined()) {
    const ClusterRecord& record = get_record();
    const auto index = local_state_.find_own_index();
    const bool is_following =
        index && !local_state_.is_fenced() && record.epoch() != 0 && record.primary() != name_;
    if (is_following && local_state_.get_membership()[*index].ack_level == AckLevel::kReceived) {
      local_state_.set_may_ack_unflushed(true);
    } else if (local_state_.has_flushed_all_acks()) {
      local_state_.set_may_ack_unflushed(false);
    }
    if (standby_ && standby_->has_caught_up()) local_state_.record_catch_up();
  }
  if (!local_state_.is_durable()) start_due_save();
}

void Replica::update_views() {
  if (!is_active()) return;
  const bool was_listed = local_state_.is_token_listed();
  local_state_.update_views();
  // Until a monitor learns of the listing, it tells clients that this standby is down.
  if (!was_listed && local_state_.is_token_listed()) next_status_time_ = now_;
  start_due_save();
}

void Replica::start_due_save() {
  if (!can_save_state() || now_ < next_save_time_) return;
  local_state_.start_save([this](const Result<>& result) {
    advance_time(host_.read_clock());
    if (!result && save_error_.empty())
      spdlog::error("cannot save the node's state: {}", result.error().message);
    save_error_ = result ? "" : result.error().message;
    if (!result) next_save_time_ = now_ + config_.timeouts.heartbeat_interval;
    if (!primary_ && !standby_) next_status_time_ = now_;
    reconcile_role();
  });
}

// Without a monitor, only a member can tell a restarted node of a primary that its record does not list.
void Replica::query_record() {
  if (!is_active() || record_filter_.is_registered() || now_ < next_query_time_) return;
  next_query_time_ = now_ + kRecordQueryDelay;
  PeerMessage message;
  message.mutable_record_query()->set_epoch(get_record().epoch());
  for (const Member& member : get_record().configuration().members()) {
    if (member.name() != name_) host_.send_message(member.name(), message);
  }
}

void Replica::start_role() {
  const ClusterRecord& record = get_record();
  const auto index = local_state_.find_own_index();
  if (!index || local_state_.is_fenced() || record.epoch() == 0) return;
  engine_.join_epoch(Epoch{record.epoch()}, local_state_.get_membership().get_rule().get_members(), *index);
  if (record.primary() != name_) {
    silence_.start_epoch(record.primary());
    standby_.emplace(config_, incarnation_, local_state_, host_, storage_, log_fetcher_, now_);
    return;
  }
  // A restarted primary never resumes its epoch: standbys may hold frames that it never flushed.
  if (record.primary_incarnation() != incarnation_ && !is_mutated("reuse_epoch")) return;
  const Lsn start_lsn = local_state_.get_history().get_last_start_lsn();
  SITELOG_CHECK(storage_.get_end_lsn() <= start_lsn || is_mutated("reuse_epoch"), "end_lsn={} start_lsn={}",
                storage_.get_end_lsn(), start_lsn);
  if (storage_.get_verified_lsn() < start_lsn || !storage_.has_store()) {
    spdlog::error("restarting instead of leading epoch={} from lsn={}: verified_lsn={} has_store={}",
                  record.epoch(), start_lsn, storage_.get_verified_lsn(), storage_.has_store());
    return host_.request_restart();
  }
  record_filter_.handle_primary_contact();
  is_replay_paused_ = false;
  contacts_.record_primary_role();
  health_.restart_timing(/*is_primary=*/true);
  tenure_ = TenureMeter(now_);
  primary_.emplace(config_, local_state_.get_membership(), record, local_state_.get_boot_page(), host_,
                   storage_, engine_, last_barrier_, now_);
  for (const auto& [peer, state] : peer_states_) primary_->handle_peer_state(peer, state);
}

void Replica::supervise_primary() {
  const Duration monitor_timeout = config_.timeouts.heartbeat_interval * kMissedHeartbeatLimit;
  const Membership& membership = local_state_.get_membership();
  const rule::NodeSet silent_members = membership.select_nodes([&](std::size_t index) {
    return contacts_.get_silence(membership[index].name, now_) >=
           config_.timeouts.heartbeat_interval * kSilentKeepaliveCount;
  });
  primary_->supervise_epoch(
      {.disk_fault = storage_stalls_.is_store_stalled() ? "its store is stalled" : find_disk_fault(),
       .has_active_monitor = active_monitor_time_ && now_ - *active_monitor_time_ < monitor_timeout,
       .etcd_answer_time = etcd_answer_time_,
       .silent_members = silent_members},
      now_);
  primary_->update_commit(now_);
  if (is_executing_ || storage_.get_replayed_lsn() < storage_.get_end_lsn()) return;
  storage_.set_commit_lsn(storage_.get_end_lsn());
  storage_.start_executing(Epoch{get_record().epoch()});
  if (!is_mutated("forget_log_time")) primary_->resume_log_time();
  is_executing_ = is_storage_executing_ = true;
  next_status_time_ = now_;
  spdlog::info("serving as the primary of epoch={} from lsn={}", get_record().epoch(),
               storage_.get_end_lsn());
}

void Replica::update_fetch_goal() {
  const bool is_rebuild_stalled = rebuild_stall_detector_.is_stalled();
  if (is_rebuild_stalled) rebuild_stall_detector_.reset();
  std::optional<LogFetcher::Goal> goal;
  if (standby_) {
    if (is_rebuild_stalled) standby_->avoid_assigned_source(now_);
    goal = standby_->make_fetch_goal(get_peer_state(standby_->get_assigned_source()) == PeerState::kConnected,
                                     now_);
  } else if (fetch_order_ && is_active()) {
    const Lsn end_lsn{fetch_order_->end_lsn()};
    goal = {
        .sources = fetch_order_->sources(), .target_lsn = end_lsn, .pull_lsn = end_lsn, .max_lsn = end_lsn};
  }
  // Until the primary has named this process, the target can be just the start of the epoch. Otherwise: an
  // empty node fetches that short prefix, is no longer empty, and fetches the whole log instead of a
  // checkpoint.
  const bool is_target_unknown = goal && standby_ && !standby_->is_known_to_primary() &&
                                 storage_.get_end_lsn() == Lsn{} && goal->target_lsn != Lsn{} &&
                                 !is_mutated("fetch_before_first_heartbeat");
  const bool skips_old_log =
      goal && !may_fetch_log_from_start_ && local_state_.get_fields().has_loss() &&
      (is_target_unknown || replication::should_start_from_checkpoint(storage_.get_end_lsn(),
                                                                      goal->target_lsn, config_.replication));
  if (skips_old_log) goal->sources.set_is_deferred(true);
  log_fetcher_.set_goal(goal, now_);
  // Until the primary has assigned a source, every node of a site would begin a copy across the link.
  if (!goal || (skips_old_log && standby_ && !standby_->is_known_to_primary())) return;
  // Only new log ends a needless rebuild, and the order can be from before this node installed a checkpoint.
  if ((goal->sources.is_deferred() && storage_.get_end_lsn() < goal->target_lsn) ||
      (log_fetcher_.is_log_trimmed() && (!standby_ || standby_->is_known_to_primary())))
    host_.request_rebuild(goal->sources.source(), goal->rate_limit);
}

void Replica::update_freshness() {
  if (!record_filter_.is_registered() || get_record().epoch() == 0) return;
  const auto counted_voters = primary_ ? std::optional(primary_->get_counted_voters()) : std::nullopt;
  freshness_.update_verdict(get_record(), local_state_.get_membership(), counted_voters, peer_states_, now_);
  const auto message = primary_ ? freshness_.take_due_confirmation(now_) : std::nullopt;
  if (!message) return;
  for (const Member& member : get_record().configuration().members()) {
    if (member.name() != name_) host_.send_message(member.name(), *message);
  }
}

void Replica::update_contacts() {
  if (!is_joined()) return;
  if (!std::exchange(are_members_published_, true)) host_.publish_members(get_record().configuration());
  contacts_.set_members(get_record().configuration(), name_, local_state_.get_fields().has_lost_all_data(),
                        now_);
  if (now_ < next_keepalive_time_) return;
  next_keepalive_time_ = now_ + config_.timeouts.heartbeat_interval;
  Keepalive keepalive = health_.make_keepalive(now_);
  outages_.fill_keepalive(keepalive, now_);
  keepalive.set_epoch(get_record().epoch());
  keepalive.set_has_lost_all_data(local_state_.get_fields().has_lost_all_data());
  if (log_health_.has_blocked_repair_lsn()) {
    keepalive.mutable_blocked_range()->set_hole_lsn(log_health_.blocked_repair_lsn());
    keepalive.mutable_blocked_range()->set_end_lsn(storage_.get_max_end_lsn().get_offset());
  }
  contacts_.send_keepalives(host_, keepalive);
}

void Replica::update_health() {
  health_.record_progress(storage_.get_flushed_lsn(), primary_ ? primary_->get_quorum_lsn() : Lsn{}, now_);
}

void Replica::raise_commit_lsn(Lsn commit_lsn) {
  commit_lsn_ = std::max(commit_lsn_, commit_lsn);
  const Lsn local_commit_lsn = std::min(commit_lsn_, storage_.get_end_lsn());
  storage_.set_commit_lsn(local_commit_lsn);
  host_.publish_commit_progress(is_executing_ ? primary_.value().get_progress()
                                              : CommitProgress{local_commit_lsn, std::nullopt});
}

std::string Replica::find_disk_fault() const {
  if (storage_.is_disk_full()) return "its disk is full";
  if (storage_stalls_.is_flush_stalled()) return "its disk is stalled";
  return local_state_.is_durable() ? "" : save_error_;  // No commit waits for the other saves.
}

PeerState Replica::get_peer_state(const std::string& peer) const {
  const auto entry = peer_states_.find(peer);
  return entry == peer_states_.end() ? PeerState::kDisconnected : entry->second;
}

Lsn Replica::get_retain_lsn() const {
  if (primary_) return primary_->get_retain_lsn();
  return standby_ ? standby_->get_retain_lsn() : Lsn{};
}

Duration Replica::get_flush_interval() const {
  if (primary_) return primary_->get_flush_interval();
  return standby_ ? standby_->get_flush_interval() : Duration{};
}

bool Replica::needs_replay_progress() const { return standby_ ? standby_->acks_on_replay() : !is_executing_; }

}  // namespace sitelog::consensus
