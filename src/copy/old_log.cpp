#include "copy/old_log.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "copy/damaged_frames.h"
#include "copy/missing_log.h"
#include "log/segments/log_directory.h"
#include "store/model/log_deletion.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::size_t kBatchBytes = 1 * kMiB;

// Returns the segments of `log` with its faulty range, each cut at the end of its file. Omits those whose
// file is missing.
Result<std::vector<log::SegmentInfo>> list_stored_segments(env::FileSystem& file_system,
                                                           const log::Log& log) {
  std::vector<log::SegmentInfo> segments;
  for (auto segment = log.find_stored_segment_from(Lsn{}); segment;
       segment = log.find_stored_segment_from(segment->end_lsn)) {
    const Result<env::FileStatus> status = file_system.get_file_status(segment->path);
    if (!status && status.error().code == ErrorCode::kNotFound) continue;
    SITELOG_RETURN_IF_ERROR(status);
    // A verified segment keeps its end, which is a frame boundary.
    const Lsn file_end_lsn = std::max(segment->start_lsn + status->byte_count, log.get_flushed_lsn());
    segments.push_back({segment->start_lsn, std::min(segment->end_lsn, file_end_lsn), segment->path});
  }
  return segments;
}

struct FaultyRangeScan {
  Lsn end_lsn;  // Of the last intact frame. A damaged frame before it has known boundaries, and is not void.
  LsnRanges damaged_log;
};

FaultyRangeScan scan_faulty_range(const log::Log& log, std::span<const log::SegmentInfo> segments,
                                  Lsn max_lsn, const log::Log::FramePredicate& is_on_history) {
  FaultyRangeScan scan{log.get_flushed_lsn()};
  if (is_mutated("discard_old_faulty_range")) return scan;
  for (const log::SegmentInfo& segment : segments) {
    const Lsn end_lsn = std::min(segment.end_lsn, max_lsn);
    for (Lsn lsn = std::max(scan.end_lsn, segment.start_lsn); lsn < end_lsn;) {
      const std::vector<log::Frame> frames = log.read_intact_frames(lsn, kBatchBytes, is_on_history);
      if (frames.empty()) {
        lsn = find_frame_end(log, segment, lsn, end_lsn);
        continue;
      }
      if (scan.end_lsn < lsn) scan.damaged_log.push_back({scan.end_lsn, lsn});
      scan.end_lsn = lsn = frames.back().get_end_lsn();
    }
  }
  return scan;
}

// An earlier attempt can have left `new_path`.
Result<> replace_by_link(env::FileSystem& file_system, const path& old_path, const path& new_path) {
  SITELOG_RETURN_IF_ERROR(remove_file_if_present(file_system, new_path));
  return file_system.link_file(old_path, new_path);
}

Result<> keep_segment_part(env::FileSystem& file_system, const CopyDirectory& copy, const log::Log& old_log,
                           const log::SegmentInfo& segment, LsnRange part, bool has_side_files) {
  const path part_path = copy.get_segment_path(part);
  // A side file can hold the frames for which the segment has only zeros.
  if (part.begin == segment.start_lsn && (!has_side_files || part.end <= old_log.get_flushed_lsn()))
    return replace_by_link(file_system, segment.path, part_path);
  SITELOG_RETURN_IF_ERROR(remove_file_if_present(file_system, part_path));
  return copy_stored_range(file_system, old_log, part, part_path);
}

// The files beside the segments that hold log: those of an earlier rebuild, and of a faulty range.
Result<> keep_other_files(env::FileSystem& file_system, const path& old_directory,
                          const path& new_directory) {
  const auto names = file_system.list_directory(old_directory);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.ends_with(kUnverifiedExtension) && name.find(".log.unreadable") == std::string::npos) continue;
    const Result<bool> is_kept = file_system.has_file(new_directory / name);
    SITELOG_RETURN_IF_ERROR(is_kept);
    if (!*is_kept) SITELOG_RETURN_IF_ERROR(file_system.link_file(old_directory / name, new_directory / name));
  }
  return {};
}

}  // namespace

// Otherwise: the complete site is lost during a backfill, one of its nodes returns with an old disk, and its
// rebuild from an incomplete member deletes the last copy of the payloads.
Result<> keep_old_log(const CopyDisk& disk, const CopyDirectory& copy, Lsn end_lsn, log::Log& old_log,
                      const path& old_directory, const log::Log::FramePredicate& is_on_history) {
  if (old_log.get_max_end_lsn() == Lsn{} || is_mutated("discard_old_segments")) return {};
  env::FileSystem& file_system = disk.file_system;
  const path directory = copy.path / "log";
  const Result<store::StorageState> state = disk.inspect_store(copy.path / "store");
  SITELOG_RETURN_IF_ERROR(state);
  // The damaged frames of the copy already include this node's own bytes.
  const LsnRanges copied_log = unite_ranges(copy.segments, list_damaged_frames(copy.get_manifest()));
  const LsnRanges undeletable_log = store::list_undeletable_log(*state, {.copied_log = copied_log});
  const LsnRanges deferred_log = list_deferred_log(copy.get_manifest());
  const LsnRanges useful_log = unite_ranges(undeletable_log, deferred_log);

  const log::Log::Pin pin = old_log.pin_segments();
  const auto segments = list_stored_segments(file_system, old_log);
  SITELOG_RETURN_IF_ERROR(segments);
  const Lsn checkpoint_lsn = state->position.lsn;
  const FaultyRangeScan scan = scan_faulty_range(old_log, *segments, checkpoint_lsn, is_on_history);
  const Lsn bounded_lsn = std::min(scan.end_lsn, checkpoint_lsn);
  const auto side_files = log::LogDirectory(file_system, old_directory).list_side_files();
  SITELOG_RETURN_IF_ERROR(side_files);
  SITELOG_RETURN_IF_ERROR(keep_other_files(file_system, old_directory, directory));

  for (const log::SegmentInfo& segment : *segments) {
    // The end of a file that damage has shortened is no frame boundary.
    const Lsn segment_end_lsn = old_log.find_stored_segment_from(segment.start_lsn).value_or(segment).end_lsn;
    const LsnRanges uncopied_log = subtract_ranges({{segment.start_lsn, segment_end_lsn}}, copied_log);
    for (const LsnRange part : intersect_ranges(uncopied_log, {{Lsn{}, bounded_lsn}})) {
      if (!overlaps_range(useful_log, part)) continue;
      SITELOG_RETURN_IF_ERROR(
          keep_segment_part(file_system, copy, old_log, segment, part, !side_files->empty()));
      if (overlaps_range(scan.damaged_log, part))
        SITELOG_RETURN_IF_ERROR(record_damaged_frames(file_system, part, copy.path / "store"));
    }
    const LsnRange unbounded_range{std::max(segment.start_lsn, bounded_lsn),
                                   std::min(segment.end_lsn, checkpoint_lsn)};
    if (unbounded_range.begin < unbounded_range.end && overlaps_range(undeletable_log, unbounded_range)) {
      const path kept_path = directory / segment.path.filename().concat(kUnverifiedExtension);
      spdlog::warn("keeping the unverified log from lsn={} as {}, because the copy lacks it",
                   unbounded_range.begin, kept_path.filename().native());
      SITELOG_RETURN_IF_ERROR(replace_by_link(file_system, segment.path, kept_path));
    }
    // The new log continues the faulty range from such a file.
    if (segment.end_lsn > end_lsn && old_log.has_faulty_range() && !is_mutated("discard_old_faulty_range")) {
      SITELOG_RETURN_IF_ERROR(
          log::LogDirectory(file_system, directory).add_side_file(segment.path, segment.start_lsn));
    }
  }
  return file_system.sync_directory(directory);
}

}  // namespace sitelog::replication
