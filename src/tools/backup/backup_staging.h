#pragma once

#include <filesystem>

#include "tools/backup/backup_set.h"

namespace sitelog::admin {

// Links the files of `mirror_path` into `staging_path`, and adds them to `manifest`, which has its position
// and record. A checksum comes from content that is verified now, or that was verified for `previous`, which
// may be null. Returns an error if the mirror is damaged, and then has removed the damaged files from it.
// Throws on any other failure.
Result<> stage_files(const std::filesystem::path& mirror_path, const std::filesystem::path& staging_path,
                     const Backup* previous, BackupManifest& manifest);

}  // namespace sitelog::admin
