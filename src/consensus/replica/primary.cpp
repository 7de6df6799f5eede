#include "consensus/replica/primary.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

// While one barrier is in flight, the reads of this long share the next one.
constexpr Duration kBarrierInterval = std::chrono::microseconds(500);
// A barrier that the standbys leave unconfirmed for this long is also sent to the monitors.
constexpr Duration kBarrierFallbackDelay = 60ms;
// While the healthy standbys could meet the rule, writes wait this long for the views to allow that.
constexpr Duration kViewBlockageTimeout = 1s;

}  // namespace

Primary::Primary(const config::Config& config, const Membership& membership, const ClusterRecord& record,
                 BootPage& page, ReplicaHost& host, const ReplicaStorage& storage,
                 replication::Engine& engine, std::uint64_t last_barrier, TimePoint now)
    : config_(config),
      membership_(membership),
      page_(page),
      host_(host),
      storage_(storage),
      epoch_(Epoch{record.epoch()}),
      claim_id_(record.history().rbegin()->claim_id()),
      start_lsn_(record.history().rbegin()->start_lsn()),
      index_(membership.find_index(record.primary()).value()),
      all_standbys_(membership.get_all_nodes() & ~rule::make_node_set(index_)),
      standbys_(config, membership.get_rule().get_members(), index_,
                parse_view_roles(record.view(), membership.get_rule().get_members()).value().voters,
                start_lsn_, now),
      views_(membership.get_quorum_rules(), record.view(), standbys_),
      view_policy_(config.timeouts, views_, standbys_, now),
      flow_control_(config.replication, membership, index_),
      routing_(config.replication, membership.get_rule(), index_),
      throttle_(config.replication.catch_up_rate, config.replication.max_catch_up_delay),
      flush_pacer_(membership.size(), config.replication.max_flush_interval),
      live_stream_(engine, membership.get_rule(), index_, standbys_, {epoch_, start_lsn_},
                   config.replication.window_bytes,
                   std::bind_front(&FlushPacer::get_send_interval, &flush_pacer_)),
      progress_{start_lsn_, std::nullopt},
      commit_evidence_(membership.size()),
      confirmed_barrier_(last_barrier),
      sent_barrier_(last_barrier),
      requested_barrier_(last_barrier) {
  const View& view = record.view();
  SITELOG_CHECK(Epoch{view.epoch()} == epoch_ && view.primary() == record.primary() &&
                    Lsn{view.commit_lsn()} == start_lsn_,
                "epoch={} primary={} start_lsn={} view: {}", epoch_, record.primary(), start_lsn_,
                format_view(view));
  page_.record_lsn(start_lsn_);
}

bool Primary::handle_ack(const std::string& peer, const replication::Ack& ack, TimePoint now) {
  const auto index = membership_.find_index(peer);
  // A standby from a discarded history can have this epoch's number, with other log and other views.
  if (!index || index == index_ || Epoch{ack.epoch()} != epoch_ || ack.claim_id() != claim_id_ ||
      ack.token() == 0 || ack.view_sequence() > get_newest_view().sequence())
    return false;
  standbys_.record_ack(*index, ack, now);
  views_.handle_ack(*index);
  log_clock_.record_standby_clock(*index, ack.unix_time_us(), now);
  if (!log_clock_.is_ready()) {
    update_log_clock(now);
    resume_blocked_writes(now);
  }
  view_policy_.record_ack(*index);
  unjoined_nodes_ &= ~rule::make_node_set(*index);
  flush_pacer_.record_flush(*index, Lsn{ack.flushed_lsn()}, now);
  // A recovery could use any open view, so a commit set of each must show that none had a quorum.
  if (confirmed_barrier_ < sent_barrier_)
    confirm_barrier(views_.compute_commit_lsn(standbys_.get_acked_barriers()).get_offset());
  send_pending_barrier(now);
  send_heartbeats(live_stream_.update_live_nodes(now));
  if (!update_commit(now)) return false;
  limiting_index_ = index;
  return true;
}

void Primary::update_log_clock(TimePoint now) {
  const bool can_commit = write_refusal_.empty() && views_.has_commit_sets(standbys_.get_acknowledging());
  log_clock_.update_median(host_.get_unix_time_us(), can_commit, now);
}

bool Primary::update_commit(TimePoint now) {
  flush_pacer_.record_flush(index_, storage_.get_flushed_lsn(), now);
  quorum_lsn_ = views_.compute_commit_lsn(standbys_.get_acked_lsns());
  // Without its own flush, the primary's report alone would be a quorum that lacks a commit.
  const Lsn commit_lsn =
      is_mutated("skip_primary_flush") ? quorum_lsn_ : std::min(quorum_lsn_, storage_.get_flushed_lsn());
  const bool has_advanced =
      progress_.confirmed_lsn
          ? commit_lsn > progress_.commit_lsn
          : commit_lsn >= start_lsn_ && views_.has_commit_sets(standbys_.get_acknowledging());
  if (!has_advanced) return false;
  SITELOG_CHECK(commit_lsn <= storage_.get_end_lsn(), "commit_lsn={} end_lsn={}", commit_lsn,
                storage_.get_end_lsn());
  // Without this, the primary's disk could be rolled back, and it would report less log with the same token.
  if (!is_mutated("page_omits_confirmation")) page_.record_lsn(commit_lsn);
  progress_ = {commit_lsn, commit_lsn};
  record_commit_evidence();
  flush_pacer_.record_commit(commit_lsn, now);
  throttle_.record_commit(commit_lsn, now);
  // Under load, the next frame carries the commit LSN.
  if (commit_lsn == storage_.get_end_lsn()) send_heartbeats(all_standbys_);
  resume_blocked_writes(now);
  return true;
}

void Primary::handle_peer_state(const std::string& peer, PeerState state) {
  const auto index = membership_.find_index(peer);
  if (!index) return;
  standbys_.set_refusing(*index, state == PeerState::kRefused);
  unjoined_nodes_ &= ~rule::make_node_set(*index);
  if (state == PeerState::kConnected) unjoined_nodes_ |= rule::make_node_set(*index);
}

void Primary::skip_pause(Duration duration) {
  standbys_.skip_pause(duration);
  paused_duration_ += duration;
  write_refusal_timer_.skip_pause(duration);
  view_blockage_timer_.skip_pause(duration);
}

void Primary::supervise_epoch(const Conditions& conditions, TimePoint now) {
  standbys_.update_health(storage_.get_end_lsn(), progress_.commit_lsn, now);
  for (const std::size_t index : replication::list_indexes(all_standbys_))
    log_clock_.set_down(index,
                        standbys_[index].is_refusing || rule::contains(conditions.silent_members, index));
  update_log_clock(now);
  ack_delays_.update(standbys_, now);
  barrier_stall_detector_.update(Lsn{confirmed_barrier_}, Lsn{sent_barrier_}, now);
  flow_control_.update(standbys_, progress_.commit_lsn, now);
  rule::NodeSet recipients = routing_.update(standbys_, views_.get_listed_voters(), storage_.get_start_lsn(),
                                             storage_.get_end_lsn(), now);
  recipients |= update_throttle(now) | live_stream_.update_live_nodes(now);
  if (const auto proposal = view_policy_.propose_view(
          progress_.commit_lsn, {conditions.has_active_monitor, conditions.etcd_answer_time}, now)) {
    issue_view(*proposal);
    recipients = all_standbys_;
  }
  live_stream_.set_local_site_needed(
      views_.needs_one_of(membership_.get_quorum_rules().expand_to_sites(rule::make_node_set(index_))));
  live_stream_.handle_tick(now);
  update_write_refusal(conditions, now);

  if (now >= next_heartbeat_time_) {
    next_heartbeat_time_ = now + config_.timeouts.heartbeat_interval;
    recipients = all_standbys_;
  }
  send_heartbeats(recipients);
  send_pending_barrier(now);
  resume_blocked_writes(now);
}

const View& Primary::issue_view(const ViewPolicy::Proposal& proposal) {
  const View& view = views_.issue_view(proposal.roles, proposal.identities, progress_.commit_lsn);
  spdlog::info("issued {}: {}", views_.get_newest_quorum().is_freeze() ? "a freeze" : "a view",
               format_view(view));
  needs_status_ = true;
  return view;
}

const View& Primary::issue_final_freeze() {
  ViewRoles roles = views_.get_newest_quorum().get_roles();
  roles.voters = roles.successors = 0;
  const View& view = issue_view({roles, views_.get_listed_identities()});
  send_heartbeats(all_standbys_);
  return view;
}

rule::NodeSet Primary::update_throttle(TimePoint now) {
  using enum replication::CatchUpThrottle::Demand;
  const rule::NodeSet rebuilding =
      routing_.get_progressing() &
      membership_.select_nodes([&](std::size_t index) { return routing_.get_route(index).needs_checkpoint; });
  const rule::NodeSet lagging =
      rebuilding | (routing_.get_progressing() & membership_.select_nodes([&](std::size_t index) {
        return storage_.get_end_lsn() - standbys_.get_acked_lsns()[index].received_lsn >
               config_.replication.window_bytes;
      }));
  const rule::NodeSet backfilling =
      standbys_.get_reachable() &
      membership_.select_nodes([&](std::size_t index) { return standbys_[index].is_backfilling; });
  auto demand = backfilling != 0 ? kBackfill : kNone;
  if (lagging != 0) demand = kPaced;
  if (rebuilding != 0) demand = kPacedRebuild;
  if ((lagging & routing_.get_awaited()) != 0) demand = kAwaited;
  const rule::NodeSet catching_up = lagging & ~standbys_.get_healthy();
  held_retain_lsn_ = catching_up != 0 ? get_retain_lsn() : Lsn::max();
  unawaited_nodes_ = catching_up & ~routing_.get_awaited();
  return throttle_.update(demand, storage_.get_end_lsn(), now) ? lagging | backfilling : 0;
}

void Primary::update_write_refusal(const Conditions& conditions, TimePoint now) {
  const AckForecast forecast(get_rule(), index_, ack_delays_.get_delays());
  const rule::NodeSet voters = views_.get_listed_voters();
  const rule::NodeSet healthy = standbys_.get_healthy();
  const bool can_commit = forecast.can_commit(voters);
  // An idle primary has no commit that could stall, so the next write stands in for one.
  commit_stall_detector_.update(progress_.commit_lsn, can_commit ? storage_.get_end_lsn() : Lsn::max(),
                                now - paused_duration_);
  const rule::NodeSet ready_nodes = healthy & view_policy_.get_responsive();
  const bool is_blocked = !views_.has_commit_sets(ready_nodes);
  view_blockage_timer_.update(is_blocked, now);
  has_disk_fault_ = !conditions.disk_fault.empty();
  has_active_monitor_ = conditions.has_active_monitor;
  const bool can_etcd_unblock =
      is_blocked && get_rule().is_satisfied(index_, ready_nodes & (voters | view_policy_.get_joinable()));

  std::string write_refusal = find_write_refusal(conditions, forecast);
  const bool is_refusing_for_standbys = !write_refusal.empty() && !has_disk_fault_;
  const bool needs_etcd = can_etcd_unblock || !views_.has_commit_sets(all_standbys_);
  is_awaiting_etcd_ = is_refusing_for_standbys && can_etcd_unblock;
  is_awaiting_catch_up_ = is_refusing_for_standbys && !can_etcd_unblock &&
                          (conditions.has_active_monitor || !needs_etcd) &&
                          (get_rule().is_satisfied(index_, voters & healthy)
                               ? !can_commit && forecast.estimate_stall(all_standbys_).has_value()
                               : get_rule().is_satisfied(index_, routing_.get_progressing()));
  if (is_refusing_for_standbys && needs_etcd && !conditions.has_active_monitor)
    write_refusal += "; no monitor is active, and one must write the next view to etcd";
  needs_status_ |= write_refusal.empty() != write_refusal_.empty();
  write_refusal_ = std::move(write_refusal);
  write_refusal_timer_.update(!write_refusal_.empty(), now);
}

std::string Primary::find_write_refusal(const Conditions& conditions, const AckForecast& forecast) const {
  if (has_disk_fault_)
    return fmt::format("primary {} cannot flush: {}", membership_[index_].name, conditions.disk_fault);
  rule::NodeSet usable_voters = views_.get_listed_voters() & standbys_.get_healthy();
  if (!get_rule().is_satisfied(index_, standbys_.get_healthy()) ||
      view_blockage_timer_.has_held_for(write_refusal_.empty() ? kViewBlockageTimeout : Duration{})) {
    usable_voters &= view_policy_.get_responsive();
    std::string unmet_clauses = get_rule().describe_unmet_clauses(index_, usable_voters);
    if (unmet_clauses.empty())
      unmet_clauses = fmt::format("commits wait until etcd holds view {}", get_newest_view().sequence());
    return describe_unmet_rule(std::move(unmet_clauses), usable_voters, forecast);
  }
  if (!commit_stall_detector_.is_stalled()) return "";
  if (!forecast.can_commit(usable_voters)) {
    return describe_unmet_rule(forecast.make_ready_rule().describe_unmet_clauses(index_, usable_voters),
                               usable_voters & forecast.find_ready_nodes(), forecast);
  }
  if (storage_.get_end_lsn() == progress_.commit_lsn) return "";
  // Every voter keeps up at its own level, so a clause with a higher level is waiting.
  usable_voters &= membership_.select_nodes([&](std::size_t index) {
    return standbys_.get_acked_lsns()[index].replayed_lsn > progress_.commit_lsn;
  });
  return describe_unmet_rule(get_rule().describe_unmet_clauses(index_, usable_voters), usable_voters,
                             forecast);
}

// Returns an empty string if `unmet_clauses` is empty.
std::string Primary::describe_unmet_rule(std::string unmet_clauses, rule::NodeSet usable_voters,
                                         const AckForecast& forecast) const {
  if (unmet_clauses.empty() || (all_standbys_ & ~usable_voters) == 0) return unmet_clauses;
  std::vector<std::string> problems;
  for (const std::size_t index : replication::list_indexes(all_standbys_ & ~usable_voters))
    problems.push_back(describe_unusable_standby(index, forecast));
  return fmt::format("{}: {}", unmet_clauses, fmt::join(problems, "; "));
}

std::string Primary::describe_unusable_standby(std::size_t index, const AckForecast& forecast) const {
  const std::string& name = membership_[index].name;
  if (rule::contains(unjoined_nodes_, index))
    return fmt::format("{} is connected but has not joined epoch {}", name, epoch_);
  // An empty node rejects every handshake until a monitor has given it a record, so it looks like a
  // partition.
  if (!has_active_monitor_ && !standbys_[index].is_refusing &&
      !rule::contains(standbys_.get_reachable(), index))
    return name + " is silent, or is empty and needs an active monitor";
  const replication::Route& route = routing_.get_route(index);
  if (rule::contains(routing_.get_progressing(), index)) {
    if (route.is_deferred)
      return fmt::format("{} copies from the relay {}", name, membership_[route.source].name);
    if (route.needs_checkpoint && !standbys_[index].checkpoint_bytes) return name + " is starting a rebuild";
  }
  if (!rule::contains(standbys_.get_healthy(), index) || standbys_[index].checkpoint_bytes)
    return standbys_.describe_standby(index);
  if (!rule::contains(view_policy_.get_responsive(), index)) return name + " is unreachable";
  if (!rule::contains(views_.get_listed_voters(), index)) {
    return rule::contains(view_policy_.get_joinable(), index) ? name + " is not a voter yet"
                                                              : standbys_.describe_standby(index);
  }
  return rule::contains(forecast.find_ready_nodes(), index) ? name + " is not replaying"
                                                            : forecast.describe_standby(index);
}

Lsn Primary::get_retain_lsn() const { return std::min(held_retain_lsn_, find_min_flushed_lsn()); }

Lsn Primary::find_min_flushed_lsn() const {
  Lsn retain_lsn = progress_.commit_lsn;
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    if (index != index_) retain_lsn = std::min(retain_lsn, standbys_.get_acked_lsns()[index].flushed_lsn);
  }
  return retain_lsn;
}

void Primary::send_heartbeats(rule::NodeSet recipients) {
  if (recipients == 0) return;
  PeerMessage message;
  Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_epoch(get_number(epoch_));
  heartbeat.set_end_lsn(storage_.get_end_lsn().get_offset());
  heartbeat.set_commit_lsn(progress_.commit_lsn.get_offset());
  heartbeat.set_barrier_sequence(sent_barrier_);
  heartbeat.set_claim_id(claim_id_);
  if (!write_refusal_.empty()) {
    heartbeat.mutable_write_refusal()->set_duration_ms(to_milliseconds(write_refusal_timer_.get_duration()));
    heartbeat.mutable_write_refusal()->set_has_disk_fault(has_disk_fault_);
  }
  heartbeat.set_catch_up_rate(throttle_.get_rate());
  heartbeat.set_min_catch_up_rate(static_cast<std::uint64_t>(throttle_.get_min_rate()));
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    if (!rule::contains(recipients, index)) continue;
    heartbeat.set_retain_lsn(
        (rule::contains(unawaited_nodes_, index) ? find_min_flushed_lsn() : get_retain_lsn()).get_offset());
    heartbeat.clear_view();
    if (standbys_[index].view_sequence < get_newest_view().sequence())
      *heartbeat.mutable_view() = get_newest_view();
    heartbeat.set_standby_incarnation(standbys_[index].incarnation);
    *heartbeat.mutable_sources() = routing_.make_order(index);
    heartbeat.set_pull_lsn(live_stream_.get_pull_lsn(index).get_offset());
    heartbeat.set_is_awaited(rule::contains(routing_.get_awaited(), index));
    heartbeat.set_flush_interval_us(
        static_cast<std::uint32_t>(flush_pacer_.get_flush_interval(index) / std::chrono::microseconds(1)));
    host_.send_message(membership_[index].name, message);
  }
}

PrimaryStatus Primary::make_status() const {
  PrimaryStatus status;
  status.set_write_refusal(write_refusal_);
  *status.mutable_healthy_voters() = membership_.get_names(
      views_.get_counted_voters() & standbys_.get_healthy() & view_policy_.get_responsive());
  for (std::size_t index = 0; index < views_.get_count(); ++index)
    *status.add_open_views() = views_.get_view(index);
  status.set_is_awaiting_etcd(is_awaiting_etcd_);
  status.set_barrier_sequence(get_monitor_barrier());
  status.set_is_awaiting_catch_up(is_awaiting_catch_up_);
  status.set_is_flow_controlled(flow_control_.is_limiting());
  if (throttle_.has_demand()) status.set_catch_up_rate(throttle_.get_rate());
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    const rule::AckedLsns& lsns = standbys_.get_acked_lsns()[index];
    AckedLog& acked_log = *status.add_acked_logs();
    acked_log.set_node(membership_[index].name);
    acked_log.set_token(standbys_[index].token);
    write_ack_delays(ack_delays_.get_delays()[index], acked_log);
    acked_log.set_received_lsn(lsns.received_lsn.get_offset());
    acked_log.set_flushed_lsn(lsns.flushed_lsn.get_offset());
    acked_log.set_replayed_lsn(lsns.replayed_lsn.get_offset());
  }
  return status;
}

void Primary::describe_topology(replication::ReplicationStatus& status) const {
  live_stream_.describe_topology(status);
  if (limiting_index_) status.set_limiting_standby(membership_[*limiting_index_].name);
}

void Primary::record_commit_evidence() {
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    commit_evidence_[index] =
        rule::contains(views_.get_counted_voters(), index) ? standbys_.get_lsn_at_own_level(index) : Lsn{};
  }
  commit_evidence_[index_] = storage_.get_flushed_lsn();
}

log::FrameHeader Primary::make_frame_header() {
  const std::int64_t log_time_us = log_clock_.advance_time(host_.get_unix_time_us(), host_.read_clock());
  log::FrameHeader header{epoch_, storage_.get_end_lsn(), log_time_us, progress_.commit_lsn,
                          commit_evidence_};
  header.claim_id = claim_id_;
  return header;
}

void Primary::handle_append(const log::Frame& frame, TimePoint now) {
  send_heartbeats(live_stream_.send_frame(frame, now));
  flow_control_.record_append(frame.get_bytes().size(), now);
  flush_pacer_.record_append(storage_.get_end_lsn(), now);
  throttle_.record_append(storage_.get_end_lsn(), now);
  send_pending_barrier(now);
}

std::uint64_t Primary::get_write_budget(TimePoint now) {
  const Lsn limit_lsn = progress_.commit_lsn + config_.replication.max_uncommitted_bytes;
  const std::uint64_t budget = log_clock_.is_ready() ? std::min(limit_lsn - storage_.get_end_lsn(),
                                                                flow_control_.get_write_budget(now))
                                                     : 0;
  are_writes_blocked_ = budget == 0;
  return budget;
}

void Primary::resume_blocked_writes(TimePoint now) {
  if (are_writes_blocked_ && get_write_budget(now) != 0) host_.resume_writes();
}

std::uint64_t Primary::start_barrier(TimePoint now) {
  requested_barrier_ = sent_barrier_ + 1;
  send_pending_barrier(now);
  return requested_barrier_;
}

void Primary::send_pending_barrier(TimePoint now) {
  if (requested_barrier_ == sent_barrier_) return;
  if (confirmed_barrier_ < sent_barrier_ && now - barrier_send_time_ < kBarrierInterval) return;
  sent_barrier_ = requested_barrier_;
  barrier_send_time_ = now;
  // During a freeze no acknowledgement confirms a barrier, and a copy may saturate the link to a voter.
  if (views_.has_commit_sets(all_standbys_)) send_heartbeats(views_.get_voters_of_any_view());
  if (is_mutated("skip_read_barrier")) confirm_barrier(sent_barrier_);
}

std::uint64_t Primary::get_monitor_barrier() const {
  const bool needs_monitor = !write_refusal_.empty() || view_blockage_timer_.has_held_for({}) ||
                             barrier_stall_detector_.is_stalled(kBarrierFallbackDelay);
  return needs_monitor && confirmed_barrier_ < sent_barrier_ ? sent_barrier_ : 0;
}

void Primary::handle_barrier_grant(const std::string& monitor, const BarrierGrant& grant) {
  if (Epoch{grant.epoch()} != epoch_) return;
  barrier_requests_.record_grant(monitor, grant.barrier_sequence());
  confirm_barrier(grant.barrier_sequence());
}

void Primary::confirm_barrier(std::uint64_t sequence) {
  if (sequence <= confirmed_barrier_) return;
  confirmed_barrier_ = sequence;
  host_.complete_barrier(sequence);
}

}  // namespace sitelog::consensus
