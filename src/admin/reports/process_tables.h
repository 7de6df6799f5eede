// The parts of the status report that describe each node and monitor.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Each appends a table to the report's text, and sets the JSON key "nodes" or "monitors".
void add_node_table(const ClusterState& state, const config::Config& config, Report& report);
void add_monitor_table(const ClusterState& state, const config::Config& config, Report& report);
void add_gateway_table(const ClusterState& state, Report& report);

}  // namespace sitelog::admin
