#pragma once

#include "archive/store/object_store.h"
#include "tools/backup/restored_node.h"

namespace sitelog::admin {

struct ArchiveRestoreOptions {
  std::string branch;                   // May be empty if there is only one.
  std::optional<std::int64_t> time_us;  // Without it and without a position, the cut is the archive's end.
  bool is_dry_run = false;              // Only finds and describes the cut.
};

// Like restore_backup, but from the archive alone. Contacts no process but the locations' servers.
Report restore_archive(const config::Config& config, const archive::Locations& locations,
                       const RestoreTarget& target, const ArchiveRestoreOptions& options);

}  // namespace sitelog::admin
