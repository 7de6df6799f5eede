// The part of the status report that shows how the log reaches the standbys.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Sets the JSON keys "copies" and "paths", and appends their tables to the text.
void add_topology_tables(const ClusterState& state, Report& report);

}  // namespace sitelog::admin
