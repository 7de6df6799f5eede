#include "consensus/replica/flow_control.h"

#include <algorithm>
#include <limits>
#include <optional>

namespace sitelog::consensus {
namespace {

// A load below the admitted rate saves up to this much of it, so the backlog of a failover is not paced.
constexpr Duration kCreditDuration = 1s;

}  // namespace

FlowControl::FlowControl(const config::ReplicationConfig& config, const Membership& membership,
                         std::size_t primary_index)
    : config_(config),
      membership_(membership),
      primary_index_(primary_index),
      spare_limit_(config.max_spare_lag_bytes, config.guaranteed_rate),
      replay_limit_(config.max_replay_lag_bytes, config.guaranteed_rate),
      bucket_(config.guaranteed_rate, kCreditDuration) {}

std::uint64_t FlowControl::compute_spare_lag(const replication::ProgressTable& standbys,
                                             rule::NodeSet receiving, Lsn commit_lsn) const {
  const rule::Rule& rule = membership_.get_rule();
  std::uint64_t lag_bytes = 0;
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    const rule::NodeSet survivors = receiving & ~rule::make_node_set(index);
    if (survivors == receiving || !rule.is_satisfied(primary_index_, survivors)) continue;
    lag_bytes = std::max(lag_bytes, commit_lsn - rule.compute_quorum_lsn(primary_index_, survivors,
                                                                         standbys.get_acked_lsns()));
  }
  return lag_bytes;
}

std::uint64_t FlowControl::compute_remote_replay_lag(const replication::ProgressTable& standbys,
                                                     rule::NodeSet receiving, Lsn commit_lsn) const {
  const rule::NodeSet remote = receiving & ~membership_.get_site_nodes(membership_[primary_index_].site);
  std::optional<Lsn> best_lsn;
  for (std::size_t index = 0; index < membership_.size(); ++index) {
    if (rule::contains(remote, index) && !standbys[index].has_no_store)
      best_lsn = std::max(best_lsn.value_or(Lsn{}), standbys.get_acked_lsns()[index].replayed_lsn);
  }
  return commit_lsn - best_lsn.value_or(commit_lsn);
}

void FlowControl::update(const replication::ProgressTable& standbys, Lsn commit_lsn, TimePoint now) {
  const rule::NodeSet receiving = standbys.get_receiving(now) & standbys.get_acknowledging();
  spare_limit_.record_lag(compute_spare_lag(standbys, receiving, commit_lsn), commit_lsn, now);
  replay_limit_.record_lag(compute_remote_replay_lag(standbys, receiving, commit_lsn), commit_lsn, now);
  is_limiting_ = config_.flow_control && (spare_limit_.is_exceeded() || replay_limit_.is_exceeded());
  bucket_.set_rate(std::min(spare_limit_.get_admitted_rate(), replay_limit_.get_admitted_rate()));
}

std::uint64_t FlowControl::get_write_budget(TimePoint now) {
  return is_limiting_ ? bucket_.get_available_bytes(now) : std::numeric_limits<std::uint64_t>::max();
}

void FlowControl::record_append(std::uint64_t byte_count, TimePoint now) {
  // A burst spends the credit before the limit applies, but incurs no debt.
  bucket_.consume_tokens(is_limiting_ ? byte_count : std::min(byte_count, bucket_.get_available_bytes(now)));
}

}  // namespace sitelog::consensus
