#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Lists every epoch. Requires `state.membership`.
Result<Report> report_history(const ClusterState& state);

}  // namespace sitelog::admin
