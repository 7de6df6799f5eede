#include "tools/backup/backup_scrub.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>
#include <optional>
#include <set>

#include "archive/format/object_download.h"
#include "copy/copy_check.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;
using FileId = std::pair<dev_t, ino_t>;

// All missing or inaccessible files have the same id.
FileId find_file_id(const path& file_path) {
  struct stat status {};
  return stat(file_path.c_str(), &status) == 0 ? FileId{status.st_dev, status.st_ino} : FileId{};
}

// For these files, a matching checksum proves that the content is intact.
std::set<FileId> list_verified_files(const std::vector<Backup>& backups) {
  std::set<FileId> ids;
  for (const Backup& backup : backups) {
    if (!backup.manifest.has_verified_content()) continue;
    for (const BackupFile& file : backup.manifest.files())
      ids.insert(find_file_id(backup.path / file.path()));
  }
  return ids;
}

}  // namespace

DamagedFile make_damaged_file(const path& backup_path, const std::string& name, const Error& error) {
  DamagedFile damaged{.backup_path = backup_path,
                      .read_error = archive::is_missing_or_damaged(error) ? "" : error.message};
  damaged.file.set_path(name);
  return damaged;
}

std::vector<DamagedFile> scrub_backups(const std::vector<Backup>& backups, const path& mirror_path) {
  const std::set<FileId> verified_ids = list_verified_files(backups);
  std::map<FileId, FileInspection> inspections;
  std::map<FileId, std::string> problems;
  std::vector<DamagedFile> damaged_files;
  for (const Backup& backup : backups) {
    const consensus::History history(backup.manifest.record());
    const std::size_t previous_count = damaged_files.size();
    for (const BackupFile& file : backup.manifest.files()) {
      const path file_path = backup.path / file.path();
      const FileId id = find_file_id(file_path);
      if (id == FileId{} || !inspections.contains(id))
        inspections[id] = verified_ids.contains(id) ? scan_file(file_path) : inspect_file(file_path);
      const Result<> checked = inspections[id].check_content(history, file.checksum());
      if (checked) continue;
      problems[id] = checked.error().message;
      DamagedFile& damaged =
          damaged_files.emplace_back(make_damaged_file(backup.path, file.path(), checked.error()));
      damaged.file = file;
      damaged.has_invalid_checksum = inspections[id].checksum == file.checksum();
    }
    if (backup.manifest.has_verified_content() || damaged_files.size() != previous_count) continue;
    const auto state = replication::check_store_copy(replication::get_posix_copy_disk(),
                                                     backup.path / "store", backup.get_position());
    if (state) continue;
    spdlog::warn("{}", state.error().message);
    damaged_files.push_back(make_damaged_file(backup.path, "store", state.error()));
  }
  for (const char* name : kBackupSubdirectories) {
    if (!exists(mirror_path / name)) continue;
    for (const auto& entry : std::filesystem::directory_iterator(mirror_path / name)) {
      const auto problem = problems.find(find_file_id(entry.path()));
      if (problem == problems.end()) continue;
      spdlog::warn("copying {} again, because its check failed: {}", entry.path().string(), problem->second);
      std::filesystem::remove(entry.path());
    }
  }
  return damaged_files;
}

}  // namespace sitelog::admin
