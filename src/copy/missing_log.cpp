#include "copy/missing_log.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "copy/damaged_frames.h"
#include "copy/file_writer.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::string_view kFileName = "missing-payloads";
constexpr std::uint32_t kFormatVersion = 1;

Result<> remove_file_if_present(env::FileSystem& file_system, const path& file_path) {
  const Result<> removed = file_system.remove_file(file_path);
  return !removed && removed.error().code == ErrorCode::kNotFound ? Result<>{} : removed;
}

}  // namespace

Result<LsnRanges> load_missing_log(env::FileSystem& file_system, const path& log_directory) {
  const auto content = env::read_checksummed_file(file_system, log_directory / kFileName, kFormatVersion);
  SITELOG_RETURN_IF_ERROR(content);
  MissingLog missing_log;
  if (missing_log.ParseFromString(content->value_or(""))) return parse_ranges(missing_log.ranges());
  return make_error(ErrorCode::kCorruption, "{} is malformed", (log_directory / kFileName).native());
}

Result<> save_missing_log(env::FileSystem& file_system, const path& log_directory, const LsnRanges& ranges) {
  if (ranges.empty()) {
    SITELOG_RETURN_IF_ERROR(remove_file_if_present(file_system, log_directory / kFileName));
    return file_system.sync_directory(log_directory);
  }
  MissingLog missing_log;
  *missing_log.mutable_ranges() = encode_ranges(ranges);
  return env::write_checksummed_file(file_system, log_directory / kFileName, kFormatVersion,
                                     missing_log.SerializeAsString());
}

Result<> open_missing_log(env::FileSystem& file_system, const path& log_directory, log::Log& log) {
  const Result<LsnRanges> ranges = load_missing_log(file_system, log_directory);
  if (!ranges) spdlog::error("the payloads that are missing count as damage: {}", ranges.error().message);
  if (!ranges || ranges->empty() || is_mutated("forget_missing_log")) return {};
  log.set_missing_ranges(*ranges);
  const auto names = file_system.list_directory(log_directory);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.ends_with(std::string(".log") + kPartialExtension))
      SITELOG_RETURN_IF_ERROR(file_system.remove_file(log_directory / name));
  }
  // A crash of the process can have come between the rename of a segment and its sync. Otherwise the next
  // save omits that segment, and a power loss then removes it.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(log_directory));
  // No backfill starts, so nothing else removes the file, and it would hide the later loss of a segment.
  return log.get_missing_ranges().empty() ? save_missing_log(file_system, log_directory, {}) : Result<>{};
}

// Otherwise: the complete site is lost during a backfill, one of its nodes returns with an old disk, and its
// rebuild from an incomplete member deletes the last copy of the payloads.
Result<> keep_old_segments(env::FileSystem& file_system, const CopyDirectory& copy, log::Log& old_log) {
  if (is_mutated("discard_old_segments")) return {};
  const log::Log::Pin pin = old_log.pin_segments();
  const LsnRanges deferred_log = list_deferred_log(copy.get_manifest());
  const LsnRanges copied_log = unite_ranges(copy.segments, list_damaged_frames(copy.get_manifest()));
  for (const log::SegmentInfo& segment : old_log.list_segments()) {
    if (segment.start_lsn >= segment.end_lsn || file_system.has_file(segment.path) == false) continue;
    for (const LsnRange part : subtract_ranges({{segment.start_lsn, segment.end_lsn}}, copied_log)) {
      if (!overlaps_range(deferred_log, part)) continue;
      const path part_path = copy.get_segment_path(part);
      SITELOG_RETURN_IF_ERROR(remove_file_if_present(file_system, part_path));  // Of an earlier attempt.
      SITELOG_RETURN_IF_ERROR(part.begin == segment.start_lsn
                                  ? file_system.link_file(segment.path, part_path)
                                  : copy_stored_range(file_system, old_log, part, part_path));
    }
  }
  return file_system.sync_directory(copy.path / "log");
}

}  // namespace sitelog::replication
