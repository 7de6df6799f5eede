#include "copy/rebuild_directory.h"

#include <spdlog/spdlog.h>

#include "base/system.h"
#include "copy/copy_check.h"
#include "copy/copy_directory.h"
#include "copy/damaged_frames.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"
#include "log/segments/log_directory.h"
#include "store/model/log_deletion.h"
#include "store/rocksdb/file_verification.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::string_view kCommittedName = "rebuilt";
constexpr std::string_view kDiscardedName = "rebuild-discarded";
constexpr std::string_view kKeepMarkerName = "has-last-payloads";  // In `replaced/`.

// Does nothing if `old_path` does not exist.
Result<> move_directory(env::FileSystem& file_system, const path& old_path, const path& new_path) {
  if (Result<> renamed = file_system.rename_directory(old_path, new_path); !renamed)
    return renamed.error().code == ErrorCode::kNotFound ? Result<>{} : renamed;
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(new_path.parent_path()));
  return file_system.sync_directory(old_path.parent_path());
}

// Lists as missing the log of `manifest` that is not in `available_log`.
Result<> add_missing_log(env::FileSystem& file_system, const CheckpointManifest& manifest,
                         const LsnRanges& available_log, const path& log_directory) {
  const Result<LsnRanges> accompanying_log = parse_ranges(manifest.log_ranges());
  SITELOG_RETURN_IF_ERROR(accompanying_log);
  const LsnRanges source_log = unite_ranges(unite_ranges(*accompanying_log, list_damaged_frames(manifest)),
                                            list_deferred_log(manifest));
  const LsnRanges missing_log =
      intersect_ranges(subtract_ranges(source_log, available_log), {{Lsn{}, Lsn{manifest.lsn()}}});
  if (missing_log.empty()) return {};
  // `missing_log` is complete for the new store. The old list matters only if the installation is abandoned.
  const Result<LsnRanges> old_log = load_missing_log(file_system, log_directory);
  if (!old_log) spdlog::warn("replacing the list of missing payloads: {}", old_log.error().message);
  return save_missing_log(file_system, log_directory,
                          old_log ? unite_ranges(*old_log, missing_log) : missing_log);
}

// Moves the segments of a copy that keeps the log into `log_directory`, and removes the copy's `log/`. A
// segment that overlaps the log is left out, and the rest of its range is listed as missing.
Result<> merge_segments(env::FileSystem& file_system, const CheckpointManifest& manifest,
                        const path& copy_directory, const path& log_directory) {
  const Result<bool> has_segments = file_system.has_file(copy_directory / "log");
  SITELOG_RETURN_IF_ERROR(has_segments);
  if (!*has_segments) return {};
  const auto names = log::list_segment_names(file_system, copy_directory / "log");
  SITELOG_RETURN_IF_ERROR(names);
  const auto kept_ranges = list_named_ranges(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(kept_ranges);
  LsnRanges merged_ranges;
  for (const log::SegmentName& name : *names) {
    if (name.end_lsn && !overlaps_range(*kept_ranges, {name.start_lsn, *name.end_lsn}))
      merged_ranges.push_back({name.start_lsn, *name.end_lsn});
  }
  SITELOG_RETURN_IF_ERROR(
      add_missing_log(file_system, manifest, unite_ranges(*kept_ranges, merged_ranges), log_directory));
  for (const LsnRange range : merged_ranges) {
    const std::string text = log::format_segment_name({range.begin, range.end});
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(copy_directory / "log" / text, log_directory / text));
  }
  // A rename is durable only once both directories are synced. Otherwise a power loss removes the segments,
  // and the new store has no payloads.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(log_directory));
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(copy_directory / "log"));
  SITELOG_RETURN_IF_ERROR(file_system.remove_directory(copy_directory / "log"));
  return file_system.sync_directory(copy_directory);
}

// Invariant: the node's store or log is replaced only by a copy that this function has accepted. It can be
// repeated at every step of an interrupted installation. `is_store_pending` is false once the store has
// moved.
Result<> prepare_installation(const CopyDisk& disk, const path& copy_directory, const path& data_directory,
                              bool is_store_pending) {
  const Result<CopyProgress> progress = read_progress(disk.file_system, copy_directory);
  if (!is_store_pending) {
    // Only the log of a whole rebuild has the mark, and it must follow its store even without `progress`.
    if (progress ? !progress->keeps_log()
                 : log::LogDirectory(disk.file_system, copy_directory / "log").is_marked_as_copy())
      return {};
    return make_error(ErrorCode::kCorruption, "{} has a partial log and no store", copy_directory.native());
  }
  SITELOG_RETURN_IF_ERROR(progress);
  const Position position = get_position(progress->manifest());
  if (!progress->keeps_log()) return check_copy(disk, copy_directory, position);
  SITELOG_RETURN_IF_ERROR(check_store_copy(disk, copy_directory / "store", position));
  // This precedes the store, so that no crash lets the partial `log/` replace the node's own.
  return merge_segments(disk.file_system, progress->manifest(), copy_directory, data_directory / "log");
}

// Whether the old store can have payloads for which the new one relies on the archive. Otherwise: the archive
// is lost, the members with payloads in the log have trimmed them, and a rebuild deletes the last blob files.
Result<bool> may_hold_last_payloads(const CopyDisk& disk, const path& data_directory) {
  if (!store::may_have_payload_files(disk.file_system, data_directory / "store")) return false;
  const path copy_directory = data_directory / kCommittedName;
  const Result<store::StorageState> state = disk.inspect_store(copy_directory / "store");
  SITELOG_RETURN_IF_ERROR(state);
  const Result<bool> has_new_log = disk.file_system.has_file(copy_directory / "log");
  SITELOG_RETURN_IF_ERROR(has_new_log);
  const auto segments =
      list_named_ranges(disk.file_system, (*has_new_log ? copy_directory : data_directory) / "log");
  SITELOG_RETURN_IF_ERROR(segments);
  const LsnRanges uncopied_log = store::list_undeletable_log(*state, {.copied_log = *segments});
  return overlaps_range(intersect_ranges(uncopied_log, state->archive.ranges),
                        {state->payload_expiry_lsn, Lsn::max()});
}

// Deletes `replaced/`, unless it is marked.
Result<> remove_replaced_data(env::FileSystem& file_system, const path& data_directory) {
  const path replaced_path = data_directory / kReplacedName;
  const Result<bool> is_marked = file_system.has_file(replaced_path / kKeepMarkerName);
  SITELOG_RETURN_IF_ERROR(is_marked);
  if (!*is_marked) return file_system.remove_directory(replaced_path);
  const path aside_path = data_directory / fmt::format("aside-{}", get_unix_time_ms());
  spdlog::warn(
      "moving the old store to {}, because the new one has some of its payloads only in the archive; "
      "delete it once `sitelog archive verify` passes",
      aside_path.native());
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(aside_path));
  return move_directory(file_system, replaced_path, aside_path / kReplacedName);
}

// Creates an empty `replaced/` for the old store and log.
Result<> create_replaced_directory(const CopyDisk& disk, const path& data_directory) {
  const path replaced_path = data_directory / kReplacedName;
  const Result<bool> is_marked = disk.file_system.has_file(replaced_path / kKeepMarkerName);
  const Result<bool> has_store = disk.file_system.has_file(replaced_path / "store");
  const Result<bool> should_mark = may_hold_last_payloads(disk, data_directory);
  for (const Result<bool>& result : {is_marked, has_store, should_mark}) SITELOG_RETURN_IF_ERROR(result);
  // A crash has interrupted the move of the old store, which on a volume goes file by file.
  if (*is_marked && !*has_store) return {};
  SITELOG_RETURN_IF_ERROR(remove_replaced_data(disk.file_system, data_directory));
  SITELOG_RETURN_IF_ERROR(disk.file_system.create_directory(replaced_path));
  if (!*should_mark) return {};
  SITELOG_RETURN_IF_ERROR(disk.file_system.open_file(replaced_path / kKeepMarkerName, env::OpenMode::kCreate,
                                                     env::Caching::kBuffered));
  return disk.file_system.sync_directory(replaced_path);
}

// An interrupted installation can already have moved the old store.
Result<> abandon_installation(env::FileSystem& file_system, const path& data_directory, bool has_old_store) {
  if (!has_old_store) {
    SITELOG_RETURN_IF_ERROR(
        move_directory(file_system, data_directory / kReplacedName / "store", data_directory / "store"));
  }
  return move_directory(file_system, data_directory / kCommittedName, data_directory / kRebuildName);
}

// Returns whether the copy had a directory `name`.
Result<bool> install_directory(env::FileSystem& file_system, const path& data_directory, const char* name) {
  const path copy_path = data_directory / kCommittedName / name;
  Result<bool> is_pending = file_system.has_file(copy_path);
  if (!is_pending || !*is_pending) return is_pending;
  SITELOG_RETURN_IF_ERROR(
      move_directory(file_system, data_directory / name, data_directory / kReplacedName / name));
  return move_directory(file_system, copy_path, data_directory / name).map([] { return true; });
}

}  // namespace

bool commit_rebuild(env::FileSystem& file_system, const path& data_directory) {
  if (const Result<> renamed =
          file_system.rename_directory(data_directory / kRebuildName, data_directory / kCommittedName);
      !renamed) {
    spdlog::warn("cannot commit the copy yet: {}", renamed.error().message);
    return false;
  }
  get_or_throw(file_system.sync_directory(data_directory));
  return true;
}

bool discard_rebuild(env::FileSystem& file_system, const path& data_directory) {
  return move_directory(file_system, data_directory / kRebuildName, data_directory / kDiscardedName)
      .has_value();
}

void remove_discarded_data(env::FileSystem& file_system, const path& data_directory) {
  for (const Result<>& removed : {file_system.remove_directory(data_directory / kDiscardedName),
                                  remove_replaced_data(file_system, data_directory)}) {
    if (!removed) spdlog::warn("{}", removed.error().message);
  }
}

Result<Lsn> install_rebuilt_data(const CopyDisk& disk, const path& data_directory) {
  env::FileSystem& file_system = disk.file_system;
  const path committed_path = data_directory / kCommittedName;
  const path replaced_path = data_directory / kReplacedName;
  const Result<bool> is_committed = file_system.has_file(committed_path);
  SITELOG_RETURN_IF_ERROR(is_committed);
  if (!*is_committed) return Lsn{};
  const Result<bool> is_store_pending = file_system.has_file(committed_path / "store");
  const Result<bool> is_log_pending = file_system.has_file(committed_path / "log");
  const Result<bool> has_old_store = file_system.has_file(data_directory / "store");
  for (const Result<bool>& exists : {is_store_pending, is_log_pending, has_old_store})
    SITELOG_RETURN_IF_ERROR(exists);

  if (*is_store_pending || *is_log_pending) {
    if (const Result<> checked =
            prepare_installation(disk, committed_path, data_directory, *is_store_pending);
        !checked) {
      spdlog::error("keeping the old data, because the rebuilt copy is unusable: {}",
                    checked.error().message);
      return abandon_installation(file_system, data_directory, *has_old_store).map([] { return Lsn{}; });
    }
  }
  SITELOG_RETURN_IF_ERROR(*is_store_pending && *has_old_store
                              ? create_replaced_directory(disk, data_directory)
                              : file_system.create_directory(replaced_path));
  SITELOG_RETURN_IF_ERROR(install_directory(file_system, data_directory, "store"));
  const Result<bool> has_new_log = install_directory(file_system, data_directory, "log");
  SITELOG_RETURN_IF_ERROR(has_new_log);
  // An interrupted call can have moved the log.
  const Result<CopyProgress> progress = read_progress(file_system, committed_path);
  const bool was_log_replaced = progress ? !progress->keeps_log() : *has_new_log;
  SITELOG_RETURN_IF_ERROR(file_system.remove_directory(committed_path));
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(data_directory));
  spdlog::info("replaced the {} by a verified copy", was_log_replaced ? "log and the store" : "store");
  if (!*has_new_log) return Lsn{};
  return log::list_segment_names(file_system, data_directory / "log").map([](const auto& names) {
    return names.empty() ? Lsn{} : names.back().start_lsn;
  });
}

}  // namespace sitelog::replication
