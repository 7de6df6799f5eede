#include "copy/copy_check.h"

#include "copy/missing_log.h"
#include "log/segment_file.h"

namespace sitelog::replication {

Result<store::StorageState> check_store_copy(const CopyDisk& disk,
                                             const std::filesystem::path& store_directory,
                                             Position expected_position) {
  Result<store::StorageState> state = disk.inspect_store(store_directory);
  if (!state || state->position == expected_position) return state;
  return make_error(ErrorCode::kCorruption, "the store in {} opens at position {}, expected {}",
                    store_directory.native(), format_position(state->position),
                    format_position(expected_position));
}

Result<> check_copy(const CopyDisk& disk, const std::filesystem::path& directory,
                    Position expected_position) {
  const auto state = check_store_copy(disk, directory / "store", expected_position);
  SITELOG_RETURN_IF_ERROR(state);
  const auto names = log::list_segment_names(disk.file_system, directory / "log");
  SITELOG_RETURN_IF_ERROR(names);
  LsnRanges segments;
  Lsn end_lsn;
  for (const log::SegmentName& name : *names) {
    const auto status = disk.file_system.get_file_status(directory / "log" / log::format_segment_name(name));
    SITELOG_RETURN_IF_ERROR(status);
    // Only a segment that was kept from the old log has preallocated space, and its name states its end.
    end_lsn = std::min(name.start_lsn + status->byte_count, name.end_lsn.value_or(Lsn::max()));
    if (name.start_lsn < end_lsn) segments.push_back({name.start_lsn, end_lsn});
  }
  const Result<LsnRanges> missing_log = load_missing_log(disk.file_system, directory / "log");
  SITELOG_RETURN_IF_ERROR(missing_log);
  const LsnRanges gaps = subtract_ranges(state->log_payload_ranges, unite_ranges(segments, *missing_log));
  if (!gaps.empty()) return tl::unexpected(make_missing_payload_error(gaps.front()));
  if (end_lsn < expected_position.lsn ||
      !subtract_ranges({{expected_position.lsn, end_lsn}}, segments).empty()) {
    return make_error(ErrorCode::kCorruption,
                      "the log in {} is not contiguous from lsn={} to its end at lsn={}", directory.native(),
                      expected_position.lsn, end_lsn);
  }
  return {};
}

Result<LsnRanges> list_named_ranges(env::FileSystem& file_system,
                                    const std::filesystem::path& log_directory) {
  const auto names = log::list_segment_names(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(names);
  LsnRanges segments;
  for (auto name = names->begin(); name != names->end(); ++name) {
    const bool is_last = std::next(name) == names->end();
    segments.push_back(
        {name->start_lsn, is_last ? Lsn::max() : name->end_lsn.value_or(std::next(name)->start_lsn)});
  }
  return segments;
}

Error make_missing_payload_error(store::LsnRange gap) {
  return {fmt::format("a segment with payloads between LSN {} and LSN {} is missing", gap.begin, gap.end),
          ErrorCode::kCorruption};
}

}  // namespace sitelog::replication
