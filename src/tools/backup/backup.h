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
  // Saves reading the whole directory. Off, because the new backup would share a damaged file unnoticed. Turn
  // it on for frequent backups between verified ones. See journal/decisions/backup-and-restore.md.
  bool should_skip_verification = false;
  // Needs no primary, and does not wait for the source to catch up. Off, because the backup may then lack
  // confirmed writes. Turn it on to save what is left during an outage. See
  // journal/decisions/complete-copies.md.
  bool allows_stale = false;
  // Copies the frames that no member can repair as they are. Off, because an earlier backup may have the last
  // intact copy. Turn it on once those frames are given up. See journal/decisions/lost-payloads.md.
  bool allows_damaged_log = false;
};

// Adds a backup with every write that was confirmed before the call, and repairs earlier ones from it.
// The report fails if one of those stays damaged. Throws if no backup was added.
Report create_backup(const ClusterClient& client, const ClusterState& state, const BackupOptions& options);

}  // namespace sitelog::admin
