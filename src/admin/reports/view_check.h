// Checks a monitor's view against what this host sees, before `status` or `doctor` reports it.
#pragma once

#include <functional>
#include <vector>

#include "admin/cluster_state.h"
#include "consensus/recovery/monitor_host.h"

namespace sitelog::admin {

// Whether the record of some node is outside the history of the newest record in `nodes`.
bool has_conflicting_histories(const std::vector<consensus::NodeState>& nodes);

// Takes the primary from `nodes` if the monitor does not reach it. Turns `view.last_resort` into
// `view.next_command` only if `nodes` and etcd confirm the need for it.
void check_view(const std::vector<consensus::NodeState>& nodes,
                const std::function<Result<consensus::EtcdSnapshot>()>& read_etcd,
                consensus::ClusterView& view);

// fetch_cluster_state, followed by check_view if the view gives a reason for it. Sets `unknown_reason`.
Result<ClusterState> fetch_checked_state(const ClusterClient& client);

// Asks the unreachable nodes that are connected to other nodes, and returns their errors by name. A node that
// cannot open its data is one, and answers with the cause.
std::map<std::string, std::string> fetch_node_errors(const ClusterClient& client, const ClusterState& state);

}  // namespace sitelog::admin
