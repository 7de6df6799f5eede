#pragma once

#include <filesystem>
#include <stdexcept>

#include "tools/backup/backup_set.h"

namespace sitelog::admin {

// A restore that fails with this error can succeed from other backups.
class DamagedFileError : public std::runtime_error {
 public:
  DamagedFileError(const std::filesystem::path& backup_path, const std::filesystem::path& name,
                   const Error& error)
      : std::runtime_error(fmt::format("{} is damaged: {}", (backup_path / name).string(), error.message)),
        backup_path_(backup_path),
        name_(name) {}

  // Whether `backup` has the damaged file, or a hard link to it.
  bool affects_backup(const Backup& backup) const {
    std::error_code ignored;
    return backup.path == backup_path_ ||
           std::filesystem::equivalent(backup.path / name_, backup_path_ / name_, ignored);
  }

 private:
  std::filesystem::path backup_path_;
  std::filesystem::path name_;
};

}  // namespace sitelog::admin
