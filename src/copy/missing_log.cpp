#include "copy/missing_log.h"

#include <spdlog/spdlog.h>

#include "base/mutation.h"
#include "copy/file_writer.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;

constexpr std::string_view kFileName = "missing-payloads";
constexpr std::uint32_t kFormatVersion = 1;

Result<> remove_files_with_suffix(env::FileSystem& file_system, const path& directory,
                                  std::string_view suffix) {
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.ends_with(suffix)) SITELOG_RETURN_IF_ERROR(file_system.remove_file(directory / name));
  }
  return {};
}

}  // namespace

Result<> remove_file_if_present(env::FileSystem& file_system, const path& file_path) {
  const Result<> removed = file_system.remove_file(file_path);
  return !removed && removed.error().code == ErrorCode::kNotFound ? Result<>{} : removed;
}

Result<LsnRanges> load_missing_log(env::FileSystem& file_system, const path& log_directory) {
  const auto content = env::read_checksummed_file(file_system, log_directory / kFileName, kFormatVersion);
  SITELOG_RETURN_IF_ERROR(content);
  if (!*content) return LsnRanges{};
  MissingLog missing_log;
  if (missing_log.ParseFromString(**content)) return parse_ranges(missing_log.ranges());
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
  SITELOG_RETURN_IF_ERROR(
      remove_files_with_suffix(file_system, log_directory, std::string(".log") + kPartialExtension));
  // A crash of the process can have come between the rename of a segment and its sync. Otherwise the next
  // save omits that segment, and a power loss then removes it.
  SITELOG_RETURN_IF_ERROR(file_system.sync_directory(log_directory));
  // No backfill starts, so nothing else removes the file, and it would hide the later loss of a segment.
  return log.get_missing_ranges().empty() ? save_missing_log(file_system, log_directory, {}) : Result<>{};
}

}  // namespace sitelog::replication
