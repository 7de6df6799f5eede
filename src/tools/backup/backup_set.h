// A directory of backups of one cluster. The functions throw on failure.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/lsn_ranges.h"
#include "base/result.h"
#include "base/types.h"
#include "tools/backup/backup_manifest.pb.h"

namespace sitelog::admin {

inline constexpr std::array kBackupSubdirectories{"store", "log"};
inline constexpr std::string_view kStagingName = "incomplete";

struct Backup {
  Position get_position() const { return {Epoch{manifest.epoch()}, Lsn{manifest.lsn()}}; }

  std::filesystem::path path;
  BackupManifest manifest;
};

// Whether the position of `backup` is valid in the history of `record`.
bool is_on_history(const Backup& backup, const consensus::ClusterRecord& record);

// Returns the range of each segment of `backup` that is not empty.
LsnRanges list_backup_segments(const Backup& backup);

// Returns the entries of `directory`, except the lost+found of a new file system.
std::vector<std::filesystem::path> list_volume_entries(const std::filesystem::path& directory);

// Whether `entry` is named like a backup.
bool has_backup_name(const std::filesystem::directory_entry& entry);
// Returns the time in the name of a backup, unless it was renamed.
std::optional<std::int64_t> parse_backup_time_ms(const std::filesystem::path& path);

// A backup whose position and files are unknown, because its manifest is missing or cannot be read.
struct UnreadableBackup {
  std::filesystem::path path;
  Error error;
};

struct BackupSet {
  std::vector<Backup> backups;  // In the order of sort_backups.
  std::vector<UnreadableBackup> unreadable_backups;
};

Result<Backup> load_backup(const std::filesystem::path& path);
BackupSet load_backups(const std::filesystem::path& directory);

// By position, and then by time.
void sort_backups(std::vector<Backup>& backups);

// Returns the backup with the highest position that the latest record in `backups` has not voided, or null if
// there is no backup. `backups` is sorted. If check_single_history fails, it takes the last backup's history.
const Backup* find_newest_backup(const std::vector<Backup>& backups);

// Fails, and names the choices, if the records in `backups` diverge and no confirmed epoch decides.
Result<> check_single_history(const std::vector<Backup>& backups);

// Returns `backups` without those of a history that has another epoch with the number of `target.epoch`. The
// current history is preferred. Fails, and names the choices, if `target` remains ambiguous.
Result<std::vector<Backup>> select_history(const std::vector<Backup>& backups, Position target);

// Durably replaces the manifest of the backup at `path`.
void write_manifest(const std::filesystem::path& path, const BackupManifest& manifest);

// Durably turns the files under `staging_path` into a backup beside it, and returns that backup. Its
// name sorts after all others, even if the clock was set back.
Backup publish_backup(const std::filesystem::path& staging_path, BackupManifest manifest);

// A restore starts from the store of `base`, or from an empty one, and replays the log of `log_source`.
struct RestorePlan {
  const Backup* base = nullptr;
  const Backup* log_source = nullptr;
};

// Chooses the plan that replays least, among the result of select_history. Does not check that a transaction
// ends at `target`.
Result<RestorePlan> plan_restore(const std::vector<Backup>& backups, Position target);

// Returns the positions for which plan_restore succeeds, such as "0-0 to 2-4096" and "3-9000".
std::vector<std::string> list_restorable_ranges(const std::vector<Backup>& backups);

}  // namespace sitelog::admin
