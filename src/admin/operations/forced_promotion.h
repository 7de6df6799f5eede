// What the operator's host checks before a forced promotion, because the active monitor cannot see it.
//
// A forced promotion gives up only the log of the nodes that the operator names as destroyed. This host
// refuses a named node that anything hears. The monitor refuses an unnamed one that it does not hear, and
// that may hold more. So a running node that only this host reaches must be stopped or reconnected first.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// What this host or one monitor knows about one node.
struct NodeObservation {
  std::string observer;
  consensus::NodeView node;
};

// Requires `state.membership`.
Result<consensus::Operation> make_forced_promotion(const ClusterState& state, const std::string& name,
                                                   const std::set<std::string>& destroyed_nodes);

// Asks each member and each monitor repeatedly, because a node that restarts has a closed port for a moment.
std::vector<NodeObservation> observe_nodes(const ClusterClient& client, const ClusterState& state);

// Fails if one of the `destroyed_nodes` of `operation` is heard, or if a primary confirms writes. That
// includes a contact within `silence_timeout`, unless the connection has since been closed or refused.
Result<> check_observations(const std::vector<NodeObservation>& observations,
                            const consensus::Operation& operation, Duration silence_timeout);

// Returns the highest LSN on the history of `record` that `observations` show to be committed. The nodes of a
// partitioned site can know of commits that the active monitor has not seen.
Lsn find_observed_commit_lsn(const std::vector<NodeObservation>& observations,
                             const consensus::ClusterRecord& record);

// Returns the members that answered this host, but that the monitor of `state` does not reach.
std::set<std::string> list_hidden_nodes(const std::vector<NodeObservation>& observations,
                                        const ClusterState& state);

void add_data_loss(const consensus::OperationResult& result, Report& report);

}  // namespace sitelog::admin
