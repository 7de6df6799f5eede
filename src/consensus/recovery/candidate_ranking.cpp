#include "consensus/recovery/candidate_ranking.h"

#include <algorithm>
#include <optional>

#include "base/mutation.h"
#include "consensus/health/node_health.h"

namespace sitelog::consensus {

using rule::contains;
using rule::NodeSet;

namespace {

constexpr std::uint64_t kStarvingWaitPermille = 500;

}  // namespace

CandidateRanking::CandidateRanking(const RecoveryContext& context, const NodeReports& reports,
                                   const Membership& membership, Lsn end_lsn, bool is_configuration_change)
    : context_(context),
      reports_(reports),
      membership_(membership),
      members_(membership, reports),
      end_lsn_(end_lsn),
      is_configuration_change_(is_configuration_change),
      connections_(membership.size()),
      current_nodes_(find_current_nodes()),
      fast_nodes_(find_fast_nodes()) {
  for (std::size_t index = 0; index < membership.size(); ++index) {
    const NodeReport* report = members_.find_report(index);
    if (report == nullptr) continue;
    connections_[index] = {find_silent_nodes(membership, *report->status, context.max_connection_silence),
                           find_connected_nodes(membership, *report->status, context.max_connection_silence)};
    // Otherwise: the primary's host loses large packets, and its heartbeats keep it the best candidate.
    if (is_mutated("count_blocked_path")) continue;
    connections_[index].connected_nodes &=
        ~membership.find_nodes(report->status->replication().blocked_peers());
  }
}

Result<std::size_t> CandidateRanking::choose_primary(const std::string& requested_primary) const {
  if (!requested_primary.empty()) {
    const auto index = membership_.find_index(requested_primary);
    const NodeReport* report = index ? members_.find_report(*index) : nullptr;
    if (report == nullptr) return make_error("node {} is not a reachable member", requested_primary);
    if (report->condition.has_fault(NodeFault::kNoStore))
      return make_error("the store of node {} does not open; wait until it is replaced", requested_primary);
    return *index;
  }
  std::optional<std::size_t> best_index;
  Rank best_rank;
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    const NodeReport* report = members_.find_report(index);
    if (report == nullptr || report->condition.has_fault(NodeFault::kNoStore)) continue;
    const Rank rank = rank_candidate(index);
    if (best_index && rank <= best_rank) continue;
    best_index = index;
    best_rank = rank;
  }
  if (best_index) return *best_index;
  if (members_.get_reporters() == 0) return make_error("no member is reachable");
  return make_error("no reachable member has a store that opens");
}

NodeSet CandidateRanking::get_ready_nodes(std::size_t primary_index) const {
  const NodeSet connected_nodes =
      connections_[primary_index].connected_nodes | rule::make_node_set(primary_index);
  return connected_nodes & current_nodes_ & membership_.select_nodes([&](std::size_t index) {
    const NodeReport* report = members_.find_report(index);
    return report != nullptr && !report->condition.has_fault(NodeFault::kDiskFault) &&
           !contains(connections_[index].silent_nodes, primary_index);
  });
}

bool CandidateRanking::can_commit(std::size_t primary_index, NodeSet nodes) const {
  return contains(nodes, primary_index) &&
         can_acknowledge(membership_.get_rule(), primary_index, nodes, reports_);
}

bool CandidateRanking::can_commit_with_old_primary(std::size_t primary_index, NodeSet nodes) const {
  const std::string& name = context_.record.primary();
  const auto old_index = membership_.find_index(name);
  return old_index && context_.peers.find_node(name) == nullptr &&
         contains(connections_[primary_index].connected_nodes, *old_index) &&
         can_commit(primary_index, nodes | rule::make_node_set(*old_index));
}

NodeSet CandidateRanking::find_current_nodes() const {
  const Lsn commit_lsn = std::min(end_lsn_, context_.known_commit_lsn);
  return membership_.select_nodes([&](std::size_t index) {
    const NodeReport* report = members_.find_report(index);
    return report != nullptr &&
           (commit_lsn - report->verified_lsn <= context_.config.replication.max_voter_lag_bytes ||
            context_.is_within_lag_limit(membership_[index].name, report->verified_lsn));
  });
}

// Returns the reporters that are not clearly slower than the fastest one.
NodeSet CandidateRanking::find_fast_nodes() const {
  std::optional<Duration> best_delay;
  for (const auto& [name, report] : reports_) {
    const Duration delay = estimate_tail_delay(report.status->health());
    if (report.status->health().flush_us() != 0) best_delay = std::min(best_delay.value_or(delay), delay);
  }
  return members_.select_reporters([&](const NodeReport& report) {
    // Hosts that begin to starve together get that verdict up to half a second apart, but their medians
    // show it earlier. Otherwise a starved primary is replaced by a node that is just as starved.
    NodeHealth health = report.status->health();
    if (health.cpu().wait_permille() >= kStarvingWaitPermille) health.mutable_cpu()->set_is_starved(true);
    return !is_clearly_slower(estimate_tail_delay(health), best_delay.value_or(Duration{}));
  });
}

CandidateRanking::Rank CandidateRanking::rank_candidate(std::size_t index) const {
  const NodeReport& report = *members_.find_report(index);
  const NodeStatus& status = *report.status;
  const NodeSet ready_nodes = get_ready_nodes(index);
  const config::ReplicationConfig& replication = context_.config.replication;
  const std::uint64_t replay_backlog_bytes = end_lsn_ - Lsn{status.replayed_lsn()};
  const bool is_ready = contains(ready_nodes, index) && !is_replay_blocked(report.condition) &&
                        replay_backlog_bytes <= 2 * replication.max_replay_lag_bytes;
  const bool can_serve = status.is_replay_paused() || !status.is_replay_stalled();
  // A change of the configuration that needs a blocked replay is refused, instead of moving the primary.
  const bool has_commit_set =
      is_configuration_change_
          ? contains(ready_nodes, index) && membership_.get_rule().is_satisfied(index, ready_nodes)
          : can_serve && can_commit(index, ready_nodes);
  // The pauses of a first start say nothing about a host.
  const NodeSet fast_nodes = (context_.record.epoch() == 0 ? 0 : fast_nodes_) & ready_nodes;
  const bool is_primary_process = status.incarnation() == context_.record.primary_incarnation();
  return {
      .has_no_known_loss = !report.condition.has_fault(NodeFault::kDataLoss) || context_.record.epoch() == 0,
      .has_commit_set = has_commit_set,
      .has_commit_set_with_old_primary =
          has_commit_set || (is_ready && can_commit_with_old_primary(index, ready_nodes)),
      .is_ready = is_ready,
      .needs_no_copy =
          context_.prefers_holders && can_commit(index, ready_nodes & members_.get_holders(end_lsn_)),
      .has_intact_store = is_primary_process || !report.condition.has_unusable_store(),
      .has_loaded_store = is_primary_process || !status.is_store_loading() || context_.record.epoch() == 0,
      .is_old_primary = membership_[index].name == context_.record.primary(),
      .has_all_payloads = status.log_health().backfill().missing_payload_bytes() == 0,
      .has_fast_commit_set =
          contains(fast_nodes, index) && membership_.get_rule().is_satisfied(index, fast_nodes),
      .is_in_preferred_site = membership_[index].site == membership_.get_configuration().preferred_site(),
      .has_no_blocked_path =
          status.replication().blocked_peers().empty() || is_mutated("promote_blocked_forwarder"),
      .is_fast = contains(fast_nodes, index),
      .has_short_replay = replay_backlog_bytes <= replication.window_bytes,
      .priority = membership_.get_member(index).priority(),
      .verified_lsn = report.verified_lsn};
}

}  // namespace sitelog::consensus
