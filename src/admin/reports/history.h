#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Lists every epoch. Requires `state.membership`.
Result<Report> report_history(const ClusterState& state);

// report_history, which is no success and has a warning unless confirm_history succeeds.
Result<Report> run_history(const ClusterClient& client, const ClusterState& state);

}  // namespace sitelog::admin
