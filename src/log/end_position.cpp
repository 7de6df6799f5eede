#include "log/end_position.h"

#include <iterator>
#include <map>

#include "log/segment_file.h"
#include "log/spare_segments.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kScanBatchBytes = 4 * kMiB;

using SegmentPaths = std::map<Lsn, std::filesystem::path>;  // By start LSN.

// Includes the spares that hold frames, because a power loss can undo their renames.
Result<SegmentPaths> list_segment_paths(env::FileSystem& file_system,
                                        const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  if (!names && names.error().code == ErrorCode::kNotFound) return SegmentPaths{};
  SITELOG_RETURN_IF_ERROR(names);
  SegmentPaths paths;
  for (const std::string& name : *names) {
    if (const auto segment = parse_segment_name(name)) paths.emplace(segment->start_lsn, directory / name);
    if (!name.starts_with(SpareSegments::kNamePrefix)) continue;
    const auto header = file_system.open_file(directory / name, env::OpenMode::kRead, env::Caching::kDirect)
                            .and_then([](const auto& file) { return file->read(0, kFramePrefixBytes); });
    SITELOG_RETURN_IF_ERROR(header);
    if (const auto extent = parse_frame_extent(header->get_view())) paths[extent->lsn] = directory / name;
  }
  return paths;
}

}  // namespace

Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory) {
  const auto paths = list_segment_paths(file_system, directory);
  SITELOG_RETURN_IF_ERROR(paths);
  Position end_position;
  for (auto entry = paths->rbegin(); entry != paths->rend() && end_position == Position{}; ++entry) {
    const auto& [start_lsn, path] = *entry;
    const auto file = file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
    SITELOG_RETURN_IF_ERROR(file);
    SITELOG_RETURN_IF_ERROR(
        scan_segment({*file, start_lsn, Lsn::max()}, start_lsn, kScanBatchBytes, [&](const Frame& frame) {
          end_position = {frame.get_epoch(), frame.get_end_lsn()};
          return true;
        }));
  }
  return end_position;
}

Result<std::vector<Frame>> read_unopened_frames(env::FileSystem& file_system,
                                                const std::filesystem::path& directory, Lsn lsn,
                                                std::size_t max_bytes) {
  const auto paths = list_segment_paths(file_system, directory);
  SITELOG_RETURN_IF_ERROR(paths);
  const auto next_entry = paths->upper_bound(lsn);
  if (next_entry == paths->begin()) return make_error("no segment has lsn={}", lsn);
  const auto& [start_lsn, path] = *std::prev(next_entry);
  const auto file = file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  SITELOG_RETURN_IF_ERROR(file);
  auto batch = read_segment_frames({*file, start_lsn, Lsn::max()}, lsn, max_bytes);
  SITELOG_RETURN_IF_ERROR(batch);
  if (batch->frames.empty()) return make_error("no valid frame at lsn={}: {}", lsn, batch->failure);
  return std::move(batch->frames);
}

}  // namespace sitelog::log
