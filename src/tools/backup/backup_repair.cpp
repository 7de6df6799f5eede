#include "tools/backup/backup_repair.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "log/segments/segment_set.h"
#include "tools/backup/file_inspection.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;

constexpr std::uint64_t kCopyBytes = 4 * kMiB;

void replace_with_link(const path& source_path, const path& target_path) {
  env::FileSystem& file_system = env::get_posix_file_system();
  get_or_throw(file_system.create_directory(target_path.parent_path()));
  std::filesystem::remove(target_path);
  std::filesystem::create_hard_link(source_path, target_path);
  get_or_throw(file_system.sync_directory(target_path.parent_path()));
}

// Returns false if the segments in `log_directory` lack a part of `range`.
bool copy_log_range(const path& log_directory, store::LsnRange range, const path& target_path) {
  env::FileSystem& file_system = env::get_posix_file_system();
  const auto names = get_or_throw(log::list_segment_names(file_system, log_directory));
  if (names.empty()) return false;
  log::SegmentSet segments(file_system, log_directory, names, /*max_open_count=*/1);
  const auto target =
      get_or_throw(file_system.open_file(target_path, env::OpenMode::kCreate, env::Caching::kBuffered));
  for (Lsn lsn = range.begin; lsn < range.end;) {
    const auto bytes = segments.open_segment(lsn).and_then([&](const log::SegmentFile& segment) {
      return segment.file->read(lsn - segment.start_lsn, std::min(kCopyBytes, range.end - lsn));
    });
    if (!bytes || bytes->empty()) return false;
    get_or_throw(target->write(lsn - range.begin, bytes->get_view()));
    lsn = lsn + bytes->size();
  }
  get_or_throw(target->try_sync());
  return true;
}

}  // namespace

bool BackupRepairer::repair_file(const DamagedFile& damaged) {
  // Earlier releases named a segment differently.
  const auto source = std::ranges::find_if(intact_.manifest.files(), [&](const BackupFile& file) {
    return file.byte_count() == damaged.file.byte_count() && file.checksum() == damaged.file.checksum();
  });
  if (source != intact_.manifest.files().end() && !damaged.has_invalid_checksum) {
    replace_with_link(intact_.path / source->path(), damaged.get_path());
    return true;
  }
  const auto name = log::parse_segment_name(damaged.get_path().filename().native());
  return name && repair_segment(damaged, {name->start_lsn, name->start_lsn + damaged.file.byte_count()});
}

// The intact log can have other segment boundaries, and be of another history.
bool BackupRepairer::repair_segment(const DamagedFile& damaged, store::LsnRange range) {
  Result<Backup> backup = load_backup(damaged.backup_path);
  if (!backup) return false;
  const path staging_path = intact_.path.parent_path() / kStagingName;
  const absl::Cleanup remove_staging = [&] {
    std::ignore = env::get_posix_file_system().remove_directory(staging_path);
  };
  path source_path = repaired_segments_[{range.begin, range.end}];
  if (source_path.empty()) {
    get_or_throw(env::get_posix_file_system().create_directory(staging_path));
    source_path = staging_path / damaged.get_path().filename();
    if (!copy_log_range(intact_.path / "log", range, source_path)) return false;
  }
  const FileInspection inspection = scan_file(source_path);
  if (!inspection.check_content(consensus::History(backup->manifest.record()))) return false;
  if (inspection.checksum != damaged.file.checksum()) {
    if (!damaged.has_invalid_checksum) return false;
    // The manifest comes first: after a crash, the next repair then finds a checksum that it can match.
    for (BackupFile& file : *backup->manifest.mutable_files()) {
      if (file.path() == damaged.file.path()) file.set_checksum(inspection.checksum.value());
    }
    write_manifest(backup->path, backup->manifest);
  }
  replace_with_link(source_path, damaged.get_path());
  repaired_segments_[{range.begin, range.end}] = damaged.get_path();
  return true;
}

}  // namespace sitelog::admin
