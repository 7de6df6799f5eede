#pragma once

#include <filesystem>
#include <string>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

struct BackupOptions {
  std::filesystem::path directory;
  std::string source;                       // Empty chooses a standby.
  std::optional<std::uint64_t> rate_limit;  // Bytes per second; 0 is no limit. Defaults to `catch_up_rate`.
};

// Adds a backup with every write that was confirmed before the call. Throws on failure.
Report create_backup(const ClusterClient& client, const ClusterState& state, const BackupOptions& options);

}  // namespace sitelog::admin
