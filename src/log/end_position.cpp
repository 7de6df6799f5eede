#include "log/end_position.h"

#include <algorithm>
#include <iterator>
#include <map>

#include "log/bad_block_reader.h"
#include "log/segment_file.h"
#include "log/spare_segments.h"
#include "log/tail_diagnosis.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kScanBatchBytes = 4 * kMiB;
// For one read. Each failed read of a real disk can take seconds.
constexpr std::size_t kMaxBadBlockCount = 8;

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

// An unreadable block of the result reads as damaged data.
Result<SegmentFile> open_damaged_segment(env::FileSystem& file_system, const std::filesystem::path& path,
                                         Lsn start_lsn) {
  const BadBlockReader reader(file_system, path.parent_path() / "owner", /*loss_approval=*/nullptr,
                              kMaxBadBlockCount);
  return file_system.open_file(path, env::OpenMode::kRead, env::Caching::kDirect).map([&](const auto& file) {
    return SegmentFile{reader.wrap_file(file), start_lsn, Lsn::max()};
  });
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

// Each write overwrites the previous marker, so no write was flushed after one whose marker remains.
std::optional<Lsn> read_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory) {
  const auto paths = list_segment_paths(file_system, directory);
  if (!paths || paths->empty()) return std::nullopt;
  const auto& [start_lsn, path] = *paths->rbegin();
  const Lsn end_lsn = open_damaged_segment(file_system, path, start_lsn)
                          .and_then([](const SegmentFile& segment) {
                            return find_marked_end_lsn(segment, segment.start_lsn);
                          })
                          .value_or(Lsn{});
  return end_lsn == Lsn{} ? std::nullopt : std::optional(end_lsn);
}

Position read_intact_end_position(env::FileSystem& file_system, const std::filesystem::path& directory,
                                  Lsn applied_lsn) {
  const auto names = list_segment_names(file_system, directory).value_or(std::vector<SegmentName>{});
  auto name = std::ranges::upper_bound(names, applied_lsn, {}, &SegmentName::start_lsn);
  if (name == names.begin()) return {};
  Position end_position;
  const auto visit_frame = [&](const Frame& frame) {
    end_position = {frame.get_epoch(), frame.get_end_lsn()};
    return true;
  };
  for (Lsn lsn = (--name)->start_lsn; name != names.end() && name->start_lsn == lsn; ++name) {
    const auto scan = open_damaged_segment(file_system, directory / format_segment_name(*name), lsn)
                          .and_then([&](const SegmentFile& segment) {
                            return scan_segment(segment, lsn, kScanBatchBytes, visit_frame);
                          });
    if (!scan) break;
    lsn = scan->end_lsn;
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
  const auto segment = open_damaged_segment(file_system, path, start_lsn);
  SITELOG_RETURN_IF_ERROR(segment);
  auto batch = read_segment_frames(*segment, lsn, max_bytes);
  SITELOG_RETURN_IF_ERROR(batch);
  if (batch->frames.empty()) return make_error("no valid frame at lsn={}: {}", lsn, batch->failure);
  return std::move(batch->frames);
}

}  // namespace sitelog::log
