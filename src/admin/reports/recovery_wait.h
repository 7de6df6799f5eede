// Presents the monitor's RecoveryWait: why no node can be promoted, and the command that ends the wait.
#pragma once

#include <string>

#include "admin/report.h"
#include "consensus/operations.pb.h"

namespace sitelog::admin {

// Null unless `view` has a wait.
Json report_recovery_wait(const consensus::ClusterView& view);

// Returns the text of `next_command` for a wait that only a forced promotion ends.
std::string advise_forced_promotion(const consensus::ClusterView& view);

}  // namespace sitelog::admin
