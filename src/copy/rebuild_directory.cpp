#include "copy/rebuild_directory.h"

#include <spdlog/spdlog.h>

#include "copy/copy_check.h"
#include "copy/copy_directory.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::string_view kCommittedName = "rebuilt";
constexpr std::string_view kDiscardedName = "rebuild-discarded";

// Does nothing if `old_path` does not exist.
Result<> move_directory(env::FileSystem& file_system, const path& old_path, const path& new_path) {
  if (Result<> renamed = file_system.rename_directory(old_path, new_path); !renamed)
    return renamed.error().code == ErrorCode::kNotFound ? Result<>{} : renamed;
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(new_path.parent_path()));
  return file_system.sync_directory(old_path.parent_path());
}

// Moves the segments of a copy that keeps the log into `log_directory`, and removes the copy's `log/`. A
// segment that overlaps the log is left out: the next open finds any gap that remains.
Result<> merge_segments(env::FileSystem& file_system, const path& copy_directory, const path& log_directory) {
  if (file_system.has_file(copy_directory / "log") == false) return {};
  const auto names = log::list_segment_names(file_system, copy_directory / "log");
  SITELOG_RETURN_IF_ERROR(names);
  const auto kept_ranges = list_named_ranges(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(kept_ranges);
  for (const log::SegmentName& name : *names) {
    if (!name.end_lsn || overlaps_range(*kept_ranges, {name.start_lsn, *name.end_lsn})) continue;
    const std::string text = log::format_segment_name(name);
    SITELOG_RETURN_IF_ERROR(file_system.rename_file(copy_directory / "log" / text, log_directory / text));
  }
  // A rename is durable only once both directories are synced. Otherwise a power loss removes the segments,
  // and the new store has no payloads.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(log_directory));
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(copy_directory / "log"));
  SITELOG_RETURN_IF_ERROR(file_system.remove_directory(copy_directory / "log"));
  return file_system.sync_directory(copy_directory);
}

// Checks a committed copy whose installation has not begun to replace anything.
Result<> prepare_installation(const CopyDisk& disk, const path& copy_directory, const path& data_directory) {
  const Result<CopyProgress> progress = read_progress(disk.file_system, copy_directory);
  SITELOG_RETURN_IF_ERROR(progress);
  const Position position = get_position(progress->manifest());
  if (!progress->keeps_log()) return check_copy(disk, copy_directory, position);
  SITELOG_RETURN_IF_ERROR(check_store_copy(disk, copy_directory / "store", position));
  if (const LsnRanges deferred_log = list_deferred_log(progress->manifest()); !deferred_log.empty()) {
    const path log_directory = data_directory / "log";
    const LsnRanges missing_log = load_missing_log(disk.file_system, log_directory).value_or(LsnRanges{});
    SITELOG_RETURN_IF_ERROR(
        save_missing_log(disk.file_system, log_directory, unite_ranges(missing_log, deferred_log)));
  }
  // This precedes the store, so that no crash lets the partial `log/` replace the node's own.
  return merge_segments(disk.file_system, copy_directory, data_directory / "log");
}

}  // namespace

bool commit_rebuild(env::FileSystem& file_system, const path& data_directory) {
  if (!file_system.rename_directory(data_directory / kRebuildName, data_directory / kCommittedName))
    return false;
  get_or_throw(file_system.sync_directory(data_directory));
  return true;
}

bool discard_rebuild(env::FileSystem& file_system, const path& data_directory) {
  return move_directory(file_system, data_directory / kRebuildName, data_directory / kDiscardedName)
      .has_value();
}

void remove_discarded_data(env::FileSystem& file_system, const path& data_directory) {
  for (const std::string_view name : {kDiscardedName, kReplacedName}) {
    if (const Result<> removed = file_system.remove_directory(data_directory / name); !removed)
      spdlog::warn("{}", removed.error().message);
  }
}

Result<Lsn> install_rebuilt_data(const CopyDisk& disk, const path& data_directory) {
  env::FileSystem& file_system = disk.file_system;
  const path committed_path = data_directory / kCommittedName;
  const path replaced_path = data_directory / kReplacedName;
  if (const Result<bool> exists = file_system.has_file(committed_path); exists != true)
    return exists.map([](bool) { return Lsn{}; });
  // A replacement of the store may find none to replace.
  const bool keeps_log = read_progress(file_system, committed_path).value_or(CopyProgress{}).keeps_log();
  if (file_system.has_file(committed_path / "store") == true &&
      (keeps_log || file_system.has_file(data_directory / "store") == true)) {
    if (const Result<> checked = prepare_installation(disk, committed_path, data_directory); !checked) {
      spdlog::error("keeping the old data, because the rebuilt copy is unusable: {}",
                    checked.error().message);
      return move_directory(file_system, committed_path, data_directory / kRebuildName).map([] {
        return Lsn{};
      });
    }
    if (file_system.has_file(data_directory / "store") == true)
      SITELOG_RETURN_IF_ERROR(file_system.remove_directory(replaced_path));
  }
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(replaced_path));
  for (const char* name : {"store", "log"}) {
    const Result<bool> is_pending = file_system.has_file(committed_path / name);
    SITELOG_RETURN_IF_ERROR(is_pending);
    if (!*is_pending) continue;
    SITELOG_RETURN_IF_ERROR(move_directory(file_system, data_directory / name, replaced_path / name));
    SITELOG_RETURN_IF_ERROR(move_directory(file_system, committed_path / name, data_directory / name));
  }
  SITELOG_RETURN_IF_ERROR(file_system.remove_directory(committed_path));
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(data_directory));
  spdlog::info("replaced the {} by a verified copy", keeps_log ? "store" : "log and the store");
  const auto names = log::list_segment_names(file_system, data_directory / "log");
  return !keeps_log && names && !names->empty() ? names->back().start_lsn : Lsn{};
}

}  // namespace sitelog::replication
