#include "tools/backup/backup_scrub.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <map>
#include <optional>
#include <set>

#include "copy/copy_check.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;
using FileId = std::pair<dev_t, ino_t>;

// All missing files have the same id.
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

bool can_open_store(const Backup& backup) {
  return replication::check_store_copy(replication::get_posix_copy_disk(), backup.path / "store",
                                       backup.get_position())
      .or_else([](const Error& error) { spdlog::warn("{}", error.message); })
      .has_value();
}

}  // namespace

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
      if (!inspections.contains(id))
        inspections[id] = verified_ids.contains(id) ? scan_file(file_path) : inspect_file(file_path);
      const Result<> checked = inspections[id].check_content(history, file.checksum());
      if (checked) continue;
      problems[id] = checked.error().message;
      damaged_files.push_back({backup.path, file, inspections[id].checksum == file.checksum()});
    }
    if (!backup.manifest.has_verified_content() && damaged_files.size() == previous_count &&
        !can_open_store(backup))
      damaged_files.emplace_back(backup.path).file.set_path("store");
  }
  for (const char* name : kBackupSubdirectories) {
    if (!exists(mirror_path / name)) continue;
    for (const auto& entry : std::filesystem::directory_iterator(mirror_path / name)) {
      const auto problem = problems.find(find_file_id(entry.path()));
      if (problem == problems.end()) continue;
      spdlog::warn("copying {} again, because it is damaged: {}", entry.path().string(), problem->second);
      std::filesystem::remove(entry.path());
    }
  }
  return damaged_files;
}

}  // namespace sitelog::admin
