// Reports that follow from one ClusterState. None performs I/O.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Succeeds if the cluster is writable. `config_path` completes the suggested command.
Report report_status(const ClusterState& state, const config::Config& config,
                     const std::filesystem::path& config_path);

// Succeeds if writes would continue without the nodes `names`. Requires `state.membership`.
Result<Report> report_can_stop(const ClusterState& state, const std::vector<std::string>& names);

}  // namespace sitelog::admin
