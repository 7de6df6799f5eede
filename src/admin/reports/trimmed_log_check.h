// The part of `sitelog verify` that no node can answer: whether the archive has the log that all have
// trimmed.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Looks for that log's objects in the locations of the client's file, for up to `timeout`, and extends
// `report`. That then fails unless all are found, or `allows_lost_log` is set. It reads only their headers.
void add_trimmed_log_check(const ClusterClient& client, Duration timeout, bool allows_lost_log,
                           Report& report);

}  // namespace sitelog::admin
