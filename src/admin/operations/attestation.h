#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Tells every running member that its disk was neither restored nor cloned. Needs no monitor. The report is a
// success if a member accepted that, and none refused. Requires `state.membership`.
Result<Report> attest_members(const ClusterClient& client, const ClusterState& state);

}  // namespace sitelog::admin
