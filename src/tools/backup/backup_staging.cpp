#include "tools/backup/backup_staging.h"

#include <map>

#include "archive/format/read_ahead.h"
#include "copy/copy_check.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

// The frames of a backup whose position is valid in `record` all have the epochs of its history.
std::map<path, std::uint64_t> list_verified_checksums(const Backup* backup,
                                                      const consensus::ClusterRecord& record) {
  std::map<path, std::uint64_t> checksums;
  if (backup != nullptr && backup->manifest.has_verified_content() && is_on_history(*backup, record)) {
    for (const BackupFile& file : backup->manifest.files()) checksums[file.path()] = file.checksum();
  }
  return checksums;
}

}  // namespace

// The copier replaces files and never modifies one, so backups can share them as hard links.
Result<> stage_files(const path& mirror_path, const path& staging_path, const Backup* previous,
                     BackupManifest& manifest) {
  const consensus::History history(manifest.record());
  const std::map<path, std::uint64_t> verified_checksums =
      list_verified_checksums(previous, manifest.record());
  const auto find_checksum = [&](const path& name) -> Result<std::uint64_t> {
    std::error_code ignored;
    if (verified_checksums.contains(name) &&
        std::filesystem::equivalent(mirror_path / name, previous->path / name, ignored))
      return verified_checksums.at(name);
    const FileInspection inspection = inspect_file(mirror_path / name);
    return inspection.check_content(history).map([&] { return inspection.checksum.value(); });
  };

  Result<> status;
  std::filesystem::remove_all(staging_path);
  for (const char* directory_name : kBackupSubdirectories) {
    get_or_throw(env::get_posix_file_system().create_directory(staging_path / directory_name));
    const std::vector<std::filesystem::directory_entry> entries(
        std::filesystem::directory_iterator(mirror_path / directory_name), {});
    archive::ReadAhead<Result<std::uint64_t>> checksums(
        entries, [&](const std::filesystem::directory_entry& entry) {
          return find_checksum(directory_name / entry.path().filename());
        });
    for (const std::filesystem::directory_entry& entry : entries) {
      const path name = directory_name / entry.path().filename();
      const Result<std::uint64_t> checksum = checksums.take_next().value();
      if (!checksum) {
        status = wrap_error(checksum.error(), "{} is damaged", entry.path().string());
        std::filesystem::remove(entry.path());
        continue;
      }
      std::filesystem::create_hard_link(entry.path(), staging_path / name);
      BackupFile& file = *manifest.add_files();
      file.set_path(name);
      file.set_byte_count(entry.file_size());
      file.set_checksum(*checksum);
    }
  }
  SITELOG_RETURN_IF_ERROR(status);
  // This verifies the store's MANIFEST, which every update of the mirror copies again.
  SITELOG_RETURN_IF_ERROR(replication::check_copy(replication::get_posix_copy_disk(), staging_path,
                                                  {Epoch{manifest.epoch()}, Lsn{manifest.lsn()}}));
  manifest.set_has_verified_content(true);
  return {};
}

}  // namespace sitelog::admin
