// The operator's changes of the archive, and what a forced promotion means for it.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Returns once the primary has committed `command`. `result_text` describes its effect.
Result<Report> run_archive_command(const ClusterClient& client, const ClusterState& state,
                                   const consensus::ArchiveCommand& command, const std::string& result_text);

// Adds the archived transactions of `record`'s history beyond `start_lsn`, where a forced promotion
// continues. It takes a bounded time, and does nothing if `config` has no archive.
void add_discarded_archive_commits(const config::Config& config, const consensus::ClusterRecord& record,
                                   Lsn start_lsn, Report& report);

}  // namespace sitelog::admin
