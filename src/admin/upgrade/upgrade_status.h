// The releases that a cluster's processes run, and the next step of a rolling upgrade.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"
#include "base/feature_level.h"

namespace sitelog::admin {

struct ProcessRelease {
  // In the order in which the processes are upgraded.
  enum class Role : std::uint8_t { kStandbyMonitor, kActiveMonitor, kStandby, kPrimary, kGateway };

  std::string name;
  Role role{};
  std::optional<Release> release;  // Unset if the process is unreachable.
};

struct UpgradeStatus {
  enum class Phase : std::uint8_t { kComplete, kUpgrading, kReadyToFinalize };

  FeatureLevel level{};
  Release target;                         // The newest among the processes and this program.
  std::vector<ProcessRelease> processes;  // Ordered by role.
  Phase phase{};
  std::string next_step;     // Empty if the phase is kComplete.
  std::string next_process;  // The process that `next_step` replaces, if any.
};

// Returns the gateways that have links to the serving primary, or none if it does not answer.
std::vector<node::LinkedGateway> fetch_gateways(const ClusterClient& client, const ClusterState& state);

// Requires `state.membership`.
UpgradeStatus assess_upgrade(const ClusterState& state, const config::Config& config);

// The text of both mentions commands without --config.
Report report_upgrade(const UpgradeStatus& status);
std::vector<TableRow> format_upgrade_rows(const UpgradeStatus& status);

}  // namespace sitelog::admin
