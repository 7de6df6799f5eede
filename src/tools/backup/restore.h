#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "admin/report.h"
#include "base/types.h"
#include "config/config.h"

namespace sitelog::admin {

struct RestoreOptions {
  std::filesystem::path directory;
  std::string node_name;
  std::optional<Position> position;  // Defaults to the newest backup's.
  std::set<std::string> stated_sites;
};

// Fills the node's empty data directory, as the first member of a new cluster with the members and rules of
// `config`. Contacts no process. Throws on failure, and then leaves the data directory empty.
Report restore_backup(const config::Config& config, const RestoreOptions& options);

}  // namespace sitelog::admin
