// The part of a restore that is the same for backups and for the archive.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "admin/report.h"
#include "config/config.h"
#include "consensus/record.pb.h"
#include "tools/backup/log_replay.h"

namespace sitelog::admin {

// What the operator asks for.
struct RestoreTarget {
  std::string node_name;
  std::optional<Position> position;
  std::set<std::string> stated_sites;
};

// The backup or checkpoint from which the replay starts.
struct RestoreBase {
  std::filesystem::path path;
  Lsn lsn;
};

struct RestoreSource {
  Position position;
  const consensus::ClusterRecord& record;  // Its history has `position`.
  const consensus::ClusterRecord& newest_record;
  std::uint64_t max_fence_epoch = 0;  // Of all known records.
  // Fills `store/` and `log/` with verified files, or returns nothing to start from an empty store.
  std::function<std::optional<RestoreBase>(const std::filesystem::path& data_directory)> copy_base;
  FrameSource read_frames;
  ArchivedLogLister list_archived_log;  // Null for backups.
};

// Fills the node's empty data directory, as the first member of a new cluster with the members and rules of
// `file_config`. Contacts no process. Throws on failure, and then leaves the data directory empty.
Report create_restored_node(const config::Config& file_config, const RestoreTarget& target,
                            const RestoreSource& source);

}  // namespace sitelog::admin
