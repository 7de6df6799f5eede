#include "node/storage/store_deletion_check.h"

#include "log/segment_file.h"
#include "replication/copy/lsn_ranges.h"

namespace sitelog::node {

Result<> check_store_deletion(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                              const store::StorageState& state,
                              const std::set<std::filesystem::path>& unlisted_paths) {
  SITELOG_RETURN_IF_ERROR(file_system.create_directory(log_directory));
  const auto names = log::list_segment_names(file_system, log_directory);
  SITELOG_RETURN_IF_ERROR(names);
  replication::LsnRanges segments;
  for (auto name = names->begin(); name != names->end(); ++name) {
    const bool is_last = std::next(name) == names->end();
    segments.push_back(
        {name->start_lsn, is_last ? Lsn::max() : name->end_lsn.value_or(std::next(name)->start_lsn)});
  }
  // A later batch may have copied payloads to a blob file, after which their segments were trimmed.
  const bool has_blob_file =
      std::ranges::count(unlisted_paths, ".blob", &std::filesystem::path::extension) != 0;
  replication::LsnRanges required_ranges =
      has_blob_file ? state.log_payload_ranges : replication::LsnRanges{};
  required_ranges.push_back({state.position.lsn, Lsn::max()});
  const replication::LsnRanges gaps = replication::subtract_ranges(required_ranges, segments);
  if (gaps.empty()) return {};
  return make_error(
      ErrorCode::kCorruption,
      "MANIFEST ends at position {} and lacks {} files, such as {}, but the log has no data at LSN {}",
      format_position(state.position), unlisted_paths.size(), unlisted_paths.begin()->filename().native(),
      gaps.front().begin);
}

}  // namespace sitelog::node
