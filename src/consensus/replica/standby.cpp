#include "consensus/replica/standby.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"
#include "replication/catch_up_throttle.h"

namespace sitelog::consensus {
namespace {

constexpr Duration kSourceRetryDelay = 5s;

}  // namespace

Standby::Standby(const config::Config& config, std::uint64_t incarnation, LocalState& state,
                 ReplicaHost& host, const ReplicaStorage& storage, const LogFetcher& fetcher, TimePoint now)
    : config_(config),
      state_(state),
      membership_(state.get_membership()),
      host_(host),
      storage_(storage),
      fetcher_(fetcher),
      epoch_(Epoch{state.get_record().epoch()}),
      primary_(state.get_record().primary()),
      ack_level_(membership_[state.find_own_index().value()].ack_level),
      acks_on_replay_(ack_level_ == AckLevel::kReplayed ||
                      membership_.get_rule().has_clause_at(AckLevel::kReplayed)),
      primary_contact_time_(now),
      goal_{.rate_limit = config.replication.catch_up_rate} {
  SITELOG_CHECK(state.is_durable() && !state.is_fenced(), "epoch={} is not the durable promise", epoch_);
  SITELOG_CHECK(ack_level_ != AckLevel::kReceived || state.get_fields().may_ack_unflushed(),
                "a power loss in epoch={} would go unnoticed", epoch_);
  goal_.sources.set_source(primary_);
  goal_.sources.set_holders(rule::make_node_set(membership_.find_index(primary_).value()));
  goal_.target_lsn = goal_.pull_lsn = state.get_history().get_last_start_lsn();
  replication::Ack& ack = *ack_message_.mutable_ack();
  ack.set_epoch(get_number(epoch_));
  ack.set_claim_id(state.get_epoch_claim_id());
  ack.set_incarnation(incarnation);
  ack.set_token(state.get_fields().token());
  ack.set_directory_id(state.get_fields().directory_id());
}

bool Standby::handle_heartbeat(const std::string& peer, const Heartbeat& heartbeat, TimePoint now) {
  const replication::Ack& ack = ack_message_.ack();
  // A discarded history can have used the epoch's number and its primary, but not its claim id.
  if (Epoch{heartbeat.epoch()} != epoch_ || heartbeat.claim_id() != ack.claim_id() || peer != primary_)
    return false;
  if (heartbeat.has_view()) state_.offer_view(heartbeat.view());
  primary_contact_time_ = now;
  write_refusal_ = heartbeat.has_write_refusal() ? std::optional(heartbeat.write_refusal()) : std::nullopt;
  goal_.target_lsn = std::max(goal_.target_lsn, Lsn{heartbeat.end_lsn()});
  retain_lsn_ = Lsn{heartbeat.retain_lsn()};
  flush_interval_ = std::min<Duration>(std::chrono::microseconds(heartbeat.flush_interval_us()),
                                       config_.replication.max_flush_interval);
  barrier_sequence_ = std::max(barrier_sequence_, heartbeat.barrier_sequence());
  // Only a heartbeat that names this process has an end LSN that covers what earlier processes acknowledged.
  if (heartbeat.standby_incarnation() == ack.incarnation()) {
    if (!catch_up_lsn_) catch_up_lsn_ = Lsn{heartbeat.end_lsn()};
    if (const Result<> limited = state_.limit_max_end_lsn(goal_.target_lsn); !limited)
      spdlog::warn("cannot lower max_end_lsn to {}: {}", goal_.target_lsn, limited.error().message);
    if (membership_.find_index(heartbeat.sources().source())) goal_.sources = heartbeat.sources();
    goal_.pull_lsn = std::max(goal_.pull_lsn, Lsn{heartbeat.pull_lsn()});
    goal_.min_rate = heartbeat.min_catch_up_rate();
    goal_.rate_limit = replication::compute_catch_up_limit(config_.replication.catch_up_rate, goal_.min_rate);
    if (heartbeat.catch_up_rate() != 0)
      goal_.rate_limit = std::min(goal_.rate_limit, heartbeat.catch_up_rate());
    if (heartbeat.is_awaited()) goal_.rate_limit = 0;
  } else {
    next_ack_time_ = now;  // The first Ack can have arrived before the primary knew of the epoch.
  }
  send_ack_if_due(now);
  return true;
}

void Standby::send_ack_if_due(TimePoint now) {
  // An acknowledgement covers a prefix, so it stops at damage. A flush can end between the two reads.
  const Lsn flushed_lsn = storage_.get_flushed_lsn();
  const Lsn verified_lsn = storage_.get_verified_lsn();
  const std::uint64_t received =
      (verified_lsn < flushed_lsn ? verified_lsn : storage_.get_end_lsn()).get_offset();
  const std::uint64_t flushed = verified_lsn.get_offset();
  const std::uint64_t replayed = std::min(flushed, storage_.get_replayed_lsn().get_offset());
  const View* const view = state_.get_saved_view();
  const std::uint64_t view_sequence = view == nullptr ? 0 : view->sequence();
  const bool acks_on_receive = ack_level_ == AckLevel::kReceived;
  replication::Ack& ack = *ack_message_.mutable_ack();
  const bool is_due = now >= next_ack_time_ || flushed > ack.flushed_lsn() ||
                      barrier_sequence_ > ack.barrier_sequence() || view_sequence > ack.view_sequence() ||
                      (acks_on_receive && received > ack.received_lsn()) ||
                      (acks_on_replay_ && replayed > ack.replayed_lsn());
  if (!is_due) return;
  // Otherwise: the log is rolled back past this LSN, the node keeps its token, and a recovery takes its
  // report as proof that the confirmed write does not exist.
  if (!is_mutated("page_omits_ack"))
    state_.get_boot_page().record_lsn(Lsn{acks_on_receive ? received : flushed});
  next_ack_time_ = now + config_.timeouts.heartbeat_interval;
  ack.set_unix_time_us(host_.get_unix_time_us());
  ack.set_view_sequence(view_sequence);
  ack.set_has_no_store(!storage_.has_store());
  ack.set_received_lsn(received);
  ack.set_flushed_lsn(flushed);
  ack.set_replayed_lsn(replayed);
  ack.set_barrier_sequence(barrier_sequence_);
  ack.set_log_start_lsn(storage_.get_start_lsn().get_offset());
  ack.set_limit_lsn(fetcher_.get_limit_lsn().get_offset());
  host_.send_message(primary_, ack_message_);
}

void Standby::set_condition(std::optional<std::uint64_t> checkpoint_bytes, bool has_disk_fault,
                            bool is_replay_blocked, const replication::Engine& engine, TimePoint now) {
  replication::Ack& ack = *ack_message_.mutable_ack();
  ack.clear_checkpoint_bytes();
  if (checkpoint_bytes) ack.set_checkpoint_bytes(*checkpoint_bytes);
  if (has_disk_fault != ack.has_disk_fault() || is_replay_blocked != ack.is_replay_blocked())
    next_ack_time_ = now;
  ack.set_has_disk_fault(has_disk_fault);
  ack.set_is_replay_blocked(is_replay_blocked);
  ack.set_arrived_bytes(engine.get_arrived_bytes());
  engine.get_scheduler().report_delays(ack, now);
}

void Standby::avoid_assigned_source(TimePoint now) {
  if (now >= source_retry_time_ && get_assigned_source() != primary_)
    source_retry_time_ = now + kSourceRetryDelay;
}

LogFetcher::Goal Standby::make_fetch_goal(bool is_assigned_source_connected, TimePoint now) const {
  LogFetcher::Goal goal = goal_;
  if (!goal.sources.is_deferred() && (!is_assigned_source_connected || now < source_retry_time_))
    goal.sources.set_source(primary_);
  return goal;
}

}  // namespace sitelog::consensus
