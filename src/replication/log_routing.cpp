#include "replication/log_routing.h"

namespace sitelog::replication {

NodeSet LogRouting::update(const ProgressTable& standbys, NodeSet voters, Lsn start_lsn, Lsn end_lsn,
                           TimePoint now) {
  const ProgressSnapshot& snapshot = snapshot_ = make_snapshot(standbys, voters, start_lsn, end_lsn);
  selector_.update(rule_.get_members(), snapshot, now);
  NodeSet changed = 0;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    if (!contains(standbys.get_reachable() & standbys.get_acknowledging(), index)) continue;
    const Route route =
        contains(snapshot.receivers, index) ? selector_.get_route(index) : Route{primary_index_};
    if (route != routes_[index]) changed |= make_node_set(index);
    routes_[index] = route;
  }

  const NodeSet copying = filter_nodes(standbys.get_reachable(), [&](std::size_t index) {
    return !snapshot.members[index].has_disk_fault &&
           (routes_[index].is_deferred ||
            (routes_[index].needs_checkpoint && !standbys[index].rebuild_stall_detector.is_stalled()));
  });
  progressing_ = standbys.get_alive() | copying;
  // Unless the rule needs them too, a relay's followers leave its disk and its network to it.
  const NodeSet followers = filter_nodes(standbys.get_acknowledging(),
                                         [&](std::size_t index) { return routes_[index].is_relayed; });
  const bool needs_followers = !rule_.is_satisfied(primary_index_, progressing_ & ~followers);
  const NodeSet awaited = needs_followers ? snapshot.awaited : snapshot.awaited & ~followers;
  changed |= (awaited ^ awaited_) & standbys.get_acknowledging();
  awaited_ = awaited;
  return changed;
}

ProgressSnapshot LogRouting::make_snapshot(const ProgressTable& standbys, NodeSet voters, Lsn start_lsn,
                                           Lsn end_lsn) const {
  ProgressSnapshot snapshot{.members = std::vector<ProgressSnapshot::Member>(routes_.size()),
                            .target_lsn = end_lsn,
                            .primary_index = primary_index_,
                            .holders = make_node_set(primary_index_),
                            .awaited = find_useful_standbys(standbys)};
  snapshot.members[primary_index_] = {.start_lsn = start_lsn, .end_lsn = end_lsn};
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    if (!contains(standbys.get_reachable() & standbys.get_acknowledging(), index)) continue;
    const Lsn received_lsn = standbys.get_acked_lsns()[index].received_lsn;
    snapshot.members[index] = {.start_lsn = standbys[index].log_start_lsn,
                               .end_lsn = received_lsn,
                               .has_disk_fault = standbys[index].has_disk_fault,
                               .checkpoint_bytes = standbys[index].checkpoint_bytes};
    const bool has_peer_source = routes_[index].source != primary_index_;
    const bool is_lagging =
        has_peer_source ? !standbys.has_caught_up(received_lsn) : standbys.is_lagging(received_lsn);
    // A voter of a new cluster has no log either, until its first acknowledgement of a frame arrives.
    const bool is_empty =
        !contains(voters, index) && should_start_from_checkpoint(received_lsn, end_lsn, config_);
    if (is_lagging || received_lsn < start_lsn || is_empty) {
      snapshot.receivers |= make_node_set(index);
    } else if (!has_peer_source && contains(standbys.get_healthy(), index)) {
      // Only a standby that follows the primary directly is a holder, so sources never form a cycle.
      snapshot.holders |= make_node_set(index);
    }
  }
  return snapshot;
}

// Returns the standbys that are part of a minimal set whose catch-up would meet the rule.
NodeSet LogRouting::find_useful_standbys(const ProgressTable& standbys) const {
  const auto is_satisfied = [&](NodeSet nodes) { return rule_.is_satisfied(primary_index_, nodes); };
  const NodeSet current = standbys.get_alive_within(config_.window_bytes);
  if (is_satisfied(current)) return 0;
  const NodeSet lagging = filter_nodes(standbys.get_reachable() & ~current,
                                       [&](std::size_t index) { return !standbys[index].has_disk_fault; });
  return filter_nodes(lagging, [&](std::size_t index) {
    NodeSet nodes = current | lagging;
    for (std::size_t other = 0; other < routes_.size(); ++other) {
      const NodeSet remaining = nodes & ~(lagging & make_node_set(other));
      if (other != index && remaining != nodes && is_satisfied(remaining)) nodes = remaining;
    }
    return !is_satisfied(nodes & ~make_node_set(index));
  });
}

}  // namespace sitelog::replication
