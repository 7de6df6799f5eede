#include "consensus/health/ack_forecast.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

namespace sitelog::consensus {
namespace {

using std::chrono::milliseconds;

// The rule selects the highest LSN, so a shorter delay maps to a higher one, and no delay at all to 0.
Lsn convert_to_lsn(std::optional<Duration> delay) {
  return delay ? Lsn{Lsn::max().get_offset() - static_cast<std::uint64_t>(delay->count())} : Lsn{};
}

}  // namespace

void AckDelays::apply_faults(bool has_disk_fault, bool is_replay_blocked) {
  if (has_disk_fault) *this = {};
  if (is_replay_blocked) replayed.reset();
}

void AckDelays::apply_faults(const NodeStatus& status) {
  apply_faults(!status.disk_fault().empty(), status.is_replay_paused() || status.is_replay_stalled());
}

const AckedLog& get_acked_log(const PrimaryStatus& primary, std::string_view name) {
  const auto log = std::ranges::find(primary.acked_logs(), name, &AckedLog::node);
  return log == primary.acked_logs().end() ? AckedLog::default_instance() : *log;
}

AckDelays read_ack_delays(const AckedLog& log) {
  AckDelays delays;
  if (log.has_received_delay_ms()) delays.received = milliseconds(log.received_delay_ms());
  if (log.has_flushed_delay_ms()) delays.flushed = milliseconds(log.flushed_delay_ms());
  if (log.has_replayed_delay_ms()) delays.replayed = milliseconds(log.replayed_delay_ms());
  return delays;
}

void write_ack_delays(const AckDelays& delays, AckedLog& log) {
  if (delays.received) log.set_received_delay_ms(to_milliseconds(*delays.received));
  if (delays.flushed) log.set_flushed_delay_ms(to_milliseconds(*delays.flushed));
  if (delays.replayed) log.set_replayed_delay_ms(to_milliseconds(*delays.replayed));
}

AckForecast::AckForecast(rule::Rule rule, std::size_t primary_index, std::vector<AckDelays> delays,
                         Duration max_delay)
    : rule_(std::move(rule)),
      primary_index_(primary_index),
      delays_(std::move(delays)),
      max_delay_(max_delay) {}

std::optional<Duration> AckForecast::estimate_stall(rule::NodeSet standbys) const {
  std::vector<rule::AckedLsns> lsns;
  lsns.reserve(delays_.size());
  for (const AckDelays& delays : delays_) {
    lsns.push_back(
        {convert_to_lsn(delays.received), convert_to_lsn(delays.flushed), convert_to_lsn(delays.replayed)});
  }
  const Lsn lsn = rule_.compute_quorum_lsn(primary_index_, standbys, lsns);
  if (lsn == Lsn{}) return std::nullopt;
  return Duration(Lsn::max() - lsn);
}

bool AckForecast::can_commit(rule::NodeSet standbys) const { return is_ready(estimate_stall(standbys)); }

std::optional<AckLevel> AckForecast::find_ready_level(std::size_t index) const {
  const AckDelays& delays = delays_[index];
  if (is_ready(delays.flushed)) return is_ready(delays.replayed) ? AckLevel::kReplayed : AckLevel::kFlushed;
  return is_ready(delays.received) ? std::optional(AckLevel::kReceived) : std::nullopt;
}

rule::Rule AckForecast::make_ready_rule() const {
  std::vector<std::optional<AckLevel>> levels(delays_.size());
  for (std::size_t index = 0; index < levels.size(); ++index) levels[index] = find_ready_level(index);
  return rule_.limit_levels(levels);
}

rule::NodeSet AckForecast::find_ready_nodes() const {
  rule::NodeSet nodes = 0;
  for (std::size_t index = 0; index < delays_.size(); ++index) {
    if (index != primary_index_ && find_ready_level(index) >= rule_.get_max_level(primary_index_, index))
      nodes |= rule::make_node_set(index);
  }
  return nodes;
}

std::string AckForecast::describe_unmet_clauses(rule::NodeSet standbys) const {
  const std::string clauses = make_ready_rule().describe_unmet_clauses(primary_index_, standbys);
  const rule::NodeSet unready_nodes = standbys & ~find_ready_nodes() & ~rule::make_node_set(primary_index_);
  if (clauses.empty() || unready_nodes == 0) return clauses;
  std::vector<std::string> problems;
  for (std::size_t index = 0; index < delays_.size(); ++index) {
    if (rule::contains(unready_nodes, index)) problems.push_back(describe_standby(index));
  }
  return fmt::format("{}: {}", clauses, fmt::join(problems, "; "));
}

std::string AckForecast::describe_standby(std::size_t index) const {
  const std::string& name = rule_.get_members()[index].name;
  const AckDelays& delays = delays_[index];
  if (!delays.flushed) return name + " is stalled or has a disk fault";
  const bool needs_replay = rule_.get_max_level(primary_index_, index) == AckLevel::kReplayed;
  if (needs_replay && !delays.replayed) return name + " is not replaying";
  const Duration delay = std::max(*delays.flushed, needs_replay ? *delays.replayed : Duration{});
  if (delay == kUnmeasuredAckDelay) return name + " is catching up";
  return fmt::format("{} needs about {} s to catch up", name,
                     std::chrono::ceil<std::chrono::seconds>(delay).count());
}

}  // namespace sitelog::consensus
