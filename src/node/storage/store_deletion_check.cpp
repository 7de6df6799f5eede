#include "node/storage/store_deletion_check.h"

#include "copy/copy_check.h"
#include "copy/missing_log.h"

namespace sitelog::node {

Result<replication::LsnRanges> find_log_gaps(env::FileSystem& file_system,
                                             const std::filesystem::path& log_directory, Lsn applied_lsn,
                                             replication::LsnRanges payload_ranges) {
  const auto segments = replication::list_named_ranges(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(segments);
  payload_ranges.push_back({applied_lsn, Lsn::max()});
  return replication::subtract_ranges(payload_ranges, *segments);
}

Result<> check_store_deletion(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                              const store::StorageState& state,
                              const std::set<std::filesystem::path>& unlisted_paths) {
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(log_directory));
  // A later batch may have copied payloads to a blob file, after which their segments were trimmed.
  const bool has_blob_file =
      std::ranges::count(unlisted_paths, ".blob", &std::filesystem::path::extension) != 0;
  LsnRanges payload_ranges = has_blob_file ? state.log_payload_ranges : LsnRanges{};
  // No batch copies payloads while some are missing, so no unlisted file has those. Otherwise: a crash during
  // a flush makes every node that lacks old payloads refuse its intact store. An unreadable list excuses no
  // gap.
  if (const Result<LsnRanges> missing_log = replication::load_missing_log(file_system, log_directory))
    payload_ranges = subtract_ranges(payload_ranges, *missing_log);
  const auto gaps = find_log_gaps(file_system, log_directory, state.position.lsn, std::move(payload_ranges));
  SITELOG_RETURN_IF_ERROR(gaps);
  if (gaps->empty()) return {};
  return make_error(
      ErrorCode::kCorruption,
      "MANIFEST ends at position {} and lacks {} files, such as {}, but the log has no data at LSN {}",
      format_position(state.position), unlisted_paths.size(), unlisted_paths.begin()->filename().native(),
      gaps->front().begin);
}

}  // namespace sitelog::node
