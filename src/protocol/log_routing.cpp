#include "protocol/log_routing.h"

#include <bit>
#include <optional>

namespace sitelog::protocol {

rule::NodeSet LogRouting::update(const StandbyTable& standbys, Lsn primary_start_lsn) {
  rule::NodeSet changed = 0;
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    if (!rule::contains(standbys.get_acknowledging(), index)) continue;
    const std::size_t source = choose_source(standbys, index, primary_start_lsn);
    if (source != sources_[index]) changed |= rule::make_node_set(index);
    sources_[index] = source;
  }
  awaited_ = find_awaited(standbys);
  return changed;
}

std::size_t LogRouting::choose_source(const StandbyTable& standbys, std::size_t index,
                                      Lsn primary_start_lsn) const {
  const Lsn needed_lsn = standbys.get_acked_lsns()[index].received_lsn;
  const rule::NodeSet site_nodes = membership_.get_site_nodes(membership_[index].site);
  // Only a standby that follows the primary directly is a source, so sources never form a cycle.
  const rule::NodeSet current_peers =
      standbys.get_healthy() & standbys.get_acknowledging() & ~rule::make_node_set(index) &
      membership_.select_nodes([&](std::size_t peer) { return sources_[peer] == primary_index_; });
  const rule::NodeSet retaining_peers = current_peers & membership_.select_nodes([&](std::size_t peer) {
    return standbys.get_log_start_lsn(peer) <= needed_lsn;
  });
  const auto pick = [&](rule::NodeSet peers) -> std::optional<std::size_t> {
    if (peers == 0) return std::nullopt;
    return rule::contains(peers, sources_[index]) ? sources_[index]
                                                  : static_cast<std::size_t>(std::countr_zero(peers));
  };

  // It returns to the primary at a much smaller lag than it left at, so that it does not alternate.
  const bool has_peer_source = sources_[index] != primary_index_;
  const bool is_lagging = standbys.get_lag_bytes(index) >
                          (has_peer_source ? config_.window_bytes / 2 : config_.max_voter_lag_bytes);
  const bool is_relayed = config_.relay && !rule::contains(site_nodes, primary_index_);
  if (is_lagging) {
    if (const auto peer = pick(retaining_peers & site_nodes)) return *peer;
  } else if (is_relayed) {
    if (const auto peer = pick(retaining_peers & site_nodes & (rule::make_node_set(index) - 1))) return *peer;
  }
  if (primary_start_lsn <= needed_lsn) return primary_index_;
  // If no node retains that log, the source is the one to rebuild from.
  return pick(retaining_peers).value_or(pick(current_peers & site_nodes).value_or(primary_index_));
}

rule::NodeSet LogRouting::find_awaited(const StandbyTable& standbys) const {
  const rule::Rule& rule = membership_.get_rule();
  const rule::NodeSet current = standbys.get_alive_within(config_.window_bytes);
  if (rule.is_satisfied(primary_index_, current)) return 0;
  return membership_.select_nodes([&](std::size_t index) {
    const rule::NodeSet node = rule::make_node_set(index);
    return rule.is_satisfied(primary_index_, current | node) ||
           !rule.is_satisfied(primary_index_, standbys.get_alive() & ~node);
  });
}

}  // namespace sitelog::protocol
