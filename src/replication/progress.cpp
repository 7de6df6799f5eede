#include "replication/progress.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::replication {
namespace {

using enum Progress::State;

std::uint64_t round_up_to_mib(std::uint64_t byte_count) { return (byte_count + kMiB - 1) / kMiB; }

std::string describe_time_left(std::uint64_t byte_count, const DrainRateMeter& meter) {
  const std::uint64_t rate = meter.get_bytes_per_second();
  return rate == 0 ? "" : fmt::format(", about {} s left", byte_count / rate + 1);
}

}  // namespace

ProgressTable::ProgressTable(const config::Config& config, std::span<const rule::Member> members,
                             std::size_t primary_index, NodeSet initial_voters, Lsn start_lsn, TimePoint now)
    : config_(config),
      members_(members),
      primary_index_(primary_index),
      rows_(members.size()),
      acked_lsns_(members.size()),
      acked_barriers_(members.size()) {
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (!contains(initial_voters, index)) continue;
    rows_[index].ack_time = now;
    rows_[index].assumed_lsn = start_lsn;
  }
  update_health(start_lsn, start_lsn, now);
}

void ProgressTable::record_ack(std::size_t index, const Ack& ack, TimePoint now) {
  Progress& standby = rows_[index];
  rule::AckedLsns& acked = acked_lsns_[index];
  if (ack.incarnation() != standby.incarnation || ack.token() != standby.token) {
    // A restarted standby can hold less than it acknowledged before.
    standby = {.incarnation = ack.incarnation(),
               .token = ack.token(),
               .state = std::min(standby.state, kStalled),
               .unhealthy_timer = standby.unhealthy_timer};
    acked = acked_barriers_[index] = {};
  }
  standby.directory_id = ack.directory_id();
  standby.view_sequence = std::max(standby.view_sequence, ack.view_sequence());
  acked.received_lsn = std::max(acked.received_lsn, Lsn{ack.received_lsn()});
  acked.flushed_lsn = std::max(acked.flushed_lsn, Lsn{ack.flushed_lsn()});
  acked.replayed_lsn = std::max(acked.replayed_lsn, Lsn{ack.replayed_lsn()});
  const Lsn barrier = std::max(acked_barriers_[index].received_lsn, Lsn{ack.barrier_sequence()});
  acked_barriers_[index] = {barrier, barrier, barrier};
  standby.log_start_lsn = Lsn{ack.log_start_lsn()};
  standby.limit_lsn = std::max(standby.limit_lsn, Lsn{ack.limit_lsn()});
  standby.path_delays.clear();
  for (const std::uint32_t delay_us : ack.path_delays_us())
    standby.path_delays.emplace_back(std::chrono::microseconds(delay_us));
  standby.has_disk_fault = ack.has_disk_fault();
  standby.is_replay_blocked = ack.is_replay_blocked();
  standby.has_no_store = ack.has_no_store();
  standby.is_backfilling = ack.is_backfilling();
  standby.checkpoint_bytes =
      ack.has_checkpoint_bytes() ? std::optional(ack.checkpoint_bytes()) : std::nullopt;
  if (ack.arrived_bytes() != standby.arrived_bytes) standby.arrival_time = now;
  standby.arrived_bytes = ack.arrived_bytes();
  standby.ack_time = now;
  acknowledging_ |= make_node_set(index);
}

void ProgressTable::skip_pause(Duration duration) {
  paused_duration_ += duration;
  for (Progress& standby : rows_) {
    if (standby.ack_time) *standby.ack_time += duration;
    standby.unhealthy_timer.skip_pause(duration);
  }
}

Lsn ProgressTable::get_lsn_at_own_level(std::size_t index) const {
  const rule::AckedLsns& acked = acked_lsns_[index];
  if (members_[index].ack_level == AckLevel::kReceived) return acked.received_lsn;
  return members_[index].ack_level == AckLevel::kFlushed ? acked.flushed_lsn : acked.replayed_lsn;
}

void ProgressTable::update_health(Lsn end_lsn, Lsn commit_lsn, TimePoint now) {
  commits_.record_commit(commit_lsn, now);
  const Duration silence_limit = config_.timeouts.heartbeat_interval * kMissedHeartbeatLimit;
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (index == primary_index_) continue;
    Progress& standby = rows_[index];
    const Lsn lsn = std::max(get_lsn_at_own_level(index), standby.assumed_lsn);
    standby.backlog_bytes = end_lsn - lsn;
    standby.stall_detector.update(lsn, end_lsn, now - paused_duration_);
    standby.drain_rate.update(standby.backlog_bytes, now);
    standby.rebuild_stall_detector.update(standby.checkpoint_bytes, now - paused_duration_);
    standby.rebuild_rate.update(standby.checkpoint_bytes.value_or(0), now);
    // The standby itself tells a stalled replay from one that waits for a commit to free its tail.
    const bool awaits_commit = members_[index].ack_level == AckLevel::kReplayed && lsn > commit_lsn &&
                               lsn < acked_lsns_[index].received_lsn && !standby.is_replay_blocked &&
                               !is_mutated("exclude_standby_that_awaits_commit");
    if (!standby.ack_time || now - *standby.ack_time >= silence_limit || standby.is_refusing) {
      standby.state = kUnreachable;
    } else if ((standby.stall_detector.is_stalled() && !awaits_commit) || standby.has_disk_fault) {
      standby.state = kStalled;
    } else if (is_lagging(lsn)) {
      standby.state = kLagging;
    } else {
      standby.state = has_caught_up(lsn) ? kCaughtUp : kWithinLagLimit;
    }
    standby.unhealthy_timer.update(standby.state <= kLagging, now);
  }
}

bool ProgressTable::is_within(Lsn lsn, std::uint64_t max_lag_bytes, Duration max_delay) const {
  return commits_.get_commit_lsn() - lsn <= max_lag_bytes || lsn >= commits_.get_commit_lsn(max_delay);
}

bool ProgressTable::is_lagging(Lsn lsn) const {
  return !is_within(lsn, config_.replication.max_voter_lag_bytes, kMaxCurrentDelay);
}

bool ProgressTable::has_caught_up(Lsn lsn) const {
  const config::ReplicationConfig& replication = config_.replication;
  return is_within(lsn, std::min(replication.window_bytes, replication.max_voter_lag_bytes) / 2,
                   kMaxCurrentDelay / 2);
}

NodeSet ProgressTable::select_by_state(Progress::State min_state) const {
  return filter_nodes(rule::make_full_node_set(rows_.size()),
                      [&](std::size_t index) { return rows_[index].state >= min_state; });
}

NodeSet ProgressTable::get_receiving(TimePoint now) const {
  return get_alive() | filter_nodes(get_reachable(), [&](std::size_t index) {
           const Progress& standby = rows_[index];
           return !standby.has_disk_fault && standby.arrived_bytes != 0 &&
                  now - standby.arrival_time < kStallTimeout && !standby.checkpoint_bytes &&
                  get_lsn_at_own_level(index) == acked_lsns_[index].received_lsn &&
                  !standby.stall_detector.is_stalled(kLinkStallTimeout);
         });
}

NodeSet ProgressTable::get_alive_within(std::uint64_t max_backlog_bytes) const {
  return filter_nodes(get_alive(),
                      [&](std::size_t index) { return rows_[index].backlog_bytes <= max_backlog_bytes; });
}

std::string ProgressTable::describe_standby(std::size_t index) const {
  const Progress& standby = rows_[index];
  const std::string& name = members_[index].name;
  if (standby.state == kUnreachable) return fmt::format("{} is unreachable", name);
  if (standby.has_disk_fault) return fmt::format("{} is stalled by a disk fault", name);
  if (const auto byte_count = standby.checkpoint_bytes) {
    return fmt::format("{} is {}rebuilding with {} MiB to go{}", name,
                       standby.rebuild_stall_detector.is_stalled() ? "stalled while " : "",
                       round_up_to_mib(*byte_count), describe_time_left(*byte_count, standby.rebuild_rate));
  }
  const std::uint64_t backlog_mib = round_up_to_mib(standby.backlog_bytes);
  if (standby.state == kStalled) return fmt::format("{} is stalled {} MiB behind", name, backlog_mib);
  return fmt::format("{} is {} MiB behind{}", name, backlog_mib,
                     describe_time_left(standby.backlog_bytes, standby.drain_rate));
}

}  // namespace sitelog::replication
