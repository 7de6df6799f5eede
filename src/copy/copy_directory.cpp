#include "copy/copy_directory.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "copy/copy_check.h"
#include "copy/damaged_frames.h"
#include "copy/file_writer.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

constexpr std::uint32_t kProgressFormatVersion = 1;

// Durably removes the files of `directory`, in the order of their names, unless `should_keep` returns true.
Result<> remove_files(env::FileSystem& file_system, const std::filesystem::path& directory,
                      const std::function<Result<bool>(const std::string& name)>& should_keep) {
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(directory));
  auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  std::ranges::sort(*names);
  for (const std::string& name : *names) {
    const Result<bool> is_kept = should_keep(name);
    SITELOG_RETURN_IF_ERROR(is_kept);
    if (!*is_kept) SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / name));
  }
  return file_system.sync_directory(directory);
}

Result<> load_segments(env::FileSystem& file_system, CopyDirectory& copy) {
  return remove_files(file_system, copy.path / "log", [&](const std::string& text) -> Result<bool> {
    const auto name = log::parse_segment_name(text);
    if (!name) return false;
    const auto status = file_system.get_file_status(copy.path / "log" / text);
    SITELOG_RETURN_IF_ERROR(status);
    const store::LsnRange segment{name->start_lsn, name->start_lsn + status->byte_count};
    if (status->byte_count == 0 || (name->end_lsn && name->end_lsn != segment.end)) return false;
    // A power loss can undo the removal of a segment whose range was then copied with other boundaries.
    if (!copy.segments.empty() && segment.begin < copy.segments.back().end) return false;
    // The mirror of an earlier release has names without an end.
    if (!name->end_lsn)
      SITELOG_RETURN_IF_ERROR(
          file_system.rename_file(copy.path / "log" / text, copy.get_segment_path(segment)));
    copy.segments.push_back(segment);
    return true;
  });
}

}  // namespace

std::filesystem::path CopyDirectory::get_segment_path(store::LsnRange segment) const {
  return path / "log" / log::format_segment_name({segment.begin, segment.end});
}

Result<CopyProgress> read_progress(env::FileSystem& file_system, const std::filesystem::path& path) {
  const auto content = env::read_checksummed_file(file_system, path / "progress", kProgressFormatVersion);
  SITELOG_RETURN_IF_ERROR(content);
  CopyProgress progress;
  if (*content && progress.ParseFromString(**content)) return progress;
  return make_error(ErrorCode::kNotFound, "{} has no valid progress file", path.native());
}

Result<> write_progress(env::FileSystem& file_system, const std::filesystem::path& path,
                        const CopyProgress& progress) {
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(path));
  return env::write_checksummed_file(file_system, path / "progress", kProgressFormatVersion,
                                     progress.SerializeAsString());
}

Result<CopyDirectory> load_copy(const CopyDisk& disk, const std::filesystem::path& path,
                                const HistoryId& history_id, bool keeps_log) {
  env::FileSystem& file_system = disk.file_system;
  const Result<CopyProgress> progress = read_progress(file_system, path);
  if (!progress && progress.error().code == ErrorCode::kIo) return tl::unexpected(progress.error());
  CopyDirectory copy{path};
  if (progress && progress->history_id() == history_id && progress->keeps_log() == keeps_log) {
    copy.progress = *progress;
  } else {
    for (const char* name : {"store", "log"})
      SITELOG_RETURN_IF_ERROR(
          remove_files(file_system, path / name, [](const std::string&) { return false; }));
    *copy.progress.mutable_history_id() = history_id;
    copy.progress.set_keeps_log(keeps_log);
    SITELOG_RETURN_IF_ERROR(write_progress(file_system, path, copy.progress));
  }
  SITELOG_RETURN_IF_ERROR(load_segments(file_system, copy));
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(path / "store"));
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(path / "store"));
  for (int index = 0; index < copy.get_manifest().files_size(); ++index) {
    const CheckpointFile& file = copy.get_manifest().files(index);
    const auto status = file_system.get_file_status(path / file.path());
    if (!status && status.error().code != ErrorCode::kNotFound) return tl::unexpected(status.error());
    if (!status || status->byte_count != file.byte_count())
      copy.missing_files[index] = std::min(file.byte_count(), find_resume_offset(disk, path / file.path()));
  }
  return copy;
}

// The progress file comes last: it then describes no file of the old checkpoint, and a full disk has room for
// it.
Result<CopyDirectory> change_checkpoint(const CopyDisk& disk, const CopyDirectory& old_copy,
                                        const CopyProgress& progress) {
  const CheckpointManifest& manifest = progress.manifest();
  const LsnRanges required_log = parse_ranges(manifest.log_ranges()).value_or(LsnRanges{});
  const LsnRanges damaged_log = list_damaged_frames(old_copy.get_manifest());
  SITELOG_RETURN_IF_ERROR(remove_files(disk.file_system, old_copy.path / "log", [&](const std::string& text) {
    const auto name = log::parse_segment_name(text);
    return name && name->end_lsn && overlaps_range(required_log, {name->start_lsn, *name->end_lsn}) &&
           !overlaps_range(damaged_log, {name->start_lsn, *name->end_lsn}) &&
           *name->end_lsn <= required_log.back().end;
  }));

  std::set<std::string> old_files;
  for (const CheckpointFile& file : old_copy.get_manifest().files())
    old_files.insert(file.SerializeAsString());
  std::set<std::string> kept_paths;
  for (const CheckpointFile& file : manifest.files()) {
    if (manifest.store_id() == old_copy.get_manifest().store_id() && file.is_immutable() &&
        old_files.contains(file.SerializeAsString())) {
      kept_paths.insert(file.path());
    }
  }
  SITELOG_RETURN_IF_ERROR(
      remove_files(disk.file_system, old_copy.path / "store",
                   [&](const std::string& name) { return kept_paths.contains("store/" + name); }));
  SITELOG_RETURN_IF_ERROR(write_progress(disk.file_system, old_copy.path, progress));
  return load_copy(disk, old_copy.path, progress.history_id(), progress.keeps_log());
}

Result<> finish_copy(const CopyDisk& disk, const CopyDirectory& copy, Lsn end_lsn, const log::Log* old_log,
                     const store::Storage* old_store) {
  env::FileSystem& file_system = disk.file_system;
  const auto unreadable_paths = import_damaged_frames(file_system, copy, old_log, old_store);
  SITELOG_RETURN_IF_ERROR(unreadable_paths);
  CopyDirectory listing{copy.path};
  SITELOG_RETURN_IF_ERROR(load_segments(file_system, listing));
  for (const std::filesystem::path& path : *unreadable_paths) {  // The read error may end.
    const Result<bool> exists = file_system.has_file(path);
    SITELOG_RETURN_IF_ERROR(exists);
    if (!*exists) continue;
    spdlog::error("keeping {} with the suffix .unreadable: no member has an intact copy of it",
                  path.native());
    SITELOG_RETURN_IF_ERROR(
        file_system.link_file(path, copy.path / "log" / path.filename().concat(".unreadable")));
    SITELOG_RETURN_IF_ERROR(file_system.sync_directory(copy.path / "log"));
  }
  // If the log just below `end_lsn` is trimmed or damaged, only an empty segment can state the end.
  const LsnRanges damaged_log = list_damaged_frames(copy.get_manifest());
  const bool keeps_log = copy.progress.keeps_log();
  if (!keeps_log && (copy.segments.empty() || copy.segments.back().end < end_lsn ||
                     (!damaged_log.empty() && damaged_log.back().end == end_lsn))) {
    const auto file = file_system.open_file(copy.path / "log" / log::format_segment_name({end_lsn}),
                                            env::OpenMode::kCreate, env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(file);
    SITELOG_RETURN_IF_ERROR((*file)->try_sync());
    SITELOG_RETURN_IF_ERROR(file_system.sync_directory(copy.path / "log"));
  }
  if (const LsnRanges deferred_log = list_deferred_log(copy.get_manifest()); !deferred_log.empty())
    SITELOG_RETURN_IF_ERROR(save_missing_log(file_system, copy.path / "log", deferred_log));
  const Position position = get_position(copy.get_manifest());
  Result<> checked = keeps_log ? check_store_copy(disk, copy.path / "store", position).map([](const auto&) {})
                               : check_copy(disk, copy.path, position);
  if (!checked && checked.error().code == ErrorCode::kCorruption) {
    CopyProgress progress = copy.progress;
    progress.clear_manifest();
    SITELOG_RETURN_IF_ERROR(write_progress(file_system, copy.path, progress));
  }
  return checked;
}

}  // namespace sitelog::replication
