// What the primary reports of the archives.
#pragma once

#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Returns null unless a primary is in service and has a trim record.
const consensus::ArchiveStatus* find_archive_status(const ClusterState& state);

// `sitelog archive status`. It is a success if the log is archived without a problem.
Report report_archive_status(const ClusterState& state, const config::Config& config);

// Adds the field "archive" to the `json` of `sitelog status`, and rows unless the cluster has no archive.
void add_archive_summary(const ClusterState& state, const config::Config& config, Json& json,
                         std::vector<TableRow>& rows);

}  // namespace sitelog::admin
