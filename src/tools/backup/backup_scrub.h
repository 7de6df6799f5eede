// Finds damage in a backup directory.
#pragma once

#include <filesystem>
#include <vector>

#include "tools/backup/backup_set.h"

namespace sitelog::admin {

struct DamagedFile {
  std::filesystem::path get_path() const { return backup_path / file.path(); }

  std::filesystem::path backup_path;
  BackupFile file;
  // `file.checksum` is that of the damaged content, which a release before 0.3.0 could record.
  bool has_invalid_checksum = false;
  std::string read_error;  // If it is set, the file may be intact.
};

// Describes the file `name` of a backup, whose check has failed with `error`.
DamagedFile make_damaged_file(const std::filesystem::path& backup_path, const std::string& name,
                              const Error& error);

// Reads each distinct file of `backups`, and returns the damaged ones. Removes those from the mirror, so that
// the next copy replaces them. Throws on failure.
std::vector<DamagedFile> scrub_backups(const std::vector<Backup>& backups,
                                       const std::filesystem::path& mirror_path);

}  // namespace sitelog::admin
