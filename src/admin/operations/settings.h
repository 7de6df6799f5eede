// sitelog settings show and set. Everything requires `state.membership`.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

Report report_settings(const ClusterState& state);

// Each of `assignments` is KEY=VALUE.
Result<consensus::Operation> make_settings_change(const ClusterState& state,
                                                  const std::vector<std::string>& assignments);

// If `operation` shortens the retention of payloads, asks the primary what that erases.
Result<std::optional<Report>> preview_erasure(const ClusterClient& client, const ClusterState& state,
                                              const consensus::Operation& operation);

}  // namespace sitelog::admin
