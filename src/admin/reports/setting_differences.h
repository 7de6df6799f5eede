// Compares the configuration files of the running processes with each other and with the cluster record.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// An array with an entry for each key that differs: `key`, `record_value` (null for a shared setting, which
// each process takes from its own file), `file_values` (the processes by value) and `message`.
Json report_setting_differences(const ClusterState& state);

}  // namespace sitelog::admin
