#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Raises the cluster's feature level to the highest of this release, which the active monitor refuses unless
// every member and monitor supports it. Succeeds without a change if the cluster has that level, and no
// process supports a higher one. Requires `state.membership`.
Result<Report> finalize_upgrade(const ClusterClient& client, const ClusterState& state, bool is_dry_run);

}  // namespace sitelog::admin
