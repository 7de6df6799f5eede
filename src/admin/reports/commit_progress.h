// The parts of the status report that describe the primary's commits at one instant.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// An array with an entry for each clause of the effective rule; empty without a primary.
Json report_clauses(const ClusterState& state);

// Whether commits that the rule allows are waiting for a successor.
bool is_guard_holding_commits(const ClusterState& state);

// Null without a primary.
Json report_write_load(const ClusterState& state);

// An array with the parts that add up to the mean time of recent commits; empty without any.
Json report_commit_breakdown(const ClusterState& state);

// The text of report_write_load and report_commit_breakdown.
void add_latency_rows(const ClusterState& state, std::vector<TableRow>& rows);

}  // namespace sitelog::admin
