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

struct SegmentListing {
  SegmentPaths paths;
  std::optional<Error> spare_error;  // A spare that is unreadable or damaged may hold later frames.
};

// Includes the spares that hold frames, because a power loss can undo their renames.
Result<SegmentListing> list_segments(env::FileSystem& file_system, const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  if (!names && names.error().code == ErrorCode::kNotFound) return SegmentListing{};
  SITELOG_RETURN_IF_ERROR(names);
  SegmentListing listing;
  for (const std::string& name : *names) {
    if (const auto segment = parse_segment_name(name))
      listing.paths.emplace(segment->start_lsn, directory / name);
    if (!name.starts_with(SpareSegments::kNamePrefix)) continue;
    const auto header = file_system.open_file(directory / name, env::OpenMode::kRead, env::Caching::kDirect)
                            .and_then([](const auto& file) { return file->read(0, kFramePrefixBytes); });
    if (header && header->get_view().find_first_not_of('\0') == std::string_view::npos) continue;
    const auto extent =
        header.and_then([](const SharedBytes& bytes) { return parse_frame_extent(bytes.get_view()); });
    if (extent) listing.paths[extent->lsn] = directory / name;
    if (!extent) listing.spare_error = extent.error();
  }
  return listing;
}

// Fails unless the result includes every file with frames.
Result<SegmentPaths> list_segment_paths(env::FileSystem& file_system,
                                        const std::filesystem::path& directory) {
  auto listing = list_segments(file_system, directory);
  SITELOG_RETURN_IF_ERROR(listing);
  if (listing->spare_error) return tl::unexpected(*listing->spare_error);
  return std::move(listing->paths);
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

std::optional<Lsn> read_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory,
                                    Lsn valid_end_lsn) {
  const auto paths = list_segment_paths(file_system, directory);
  if (!paths) return std::nullopt;
  if (paths->empty()) return valid_end_lsn;
  const auto& [start_lsn, path] = *paths->rbegin();
  const Lsn end_lsn = std::max(valid_end_lsn, start_lsn);
  const auto diagnosis =
      open_damaged_segment(file_system, path, start_lsn).and_then([&](const SegmentFile& segment) {
        return diagnose_segment_end(segment, ScanResult{end_lsn}, LogOptions{}.max_write_bytes);
      });
  if (diagnosis && diagnosis->ambiguous_end_lsn) return std::nullopt;
  if (diagnosis && diagnosis->condition <= LogCondition::kTornTail) return end_lsn;
  return read_max_end_lsn(file_system, directory);
}

Position read_intact_end_position(env::FileSystem& file_system, const std::filesystem::path& directory,
                                  Lsn applied_lsn) {
  const SegmentPaths paths = list_segments(file_system, directory).value_or(SegmentListing{}).paths;
  auto entry = paths.upper_bound(applied_lsn);
  if (entry == paths.begin()) return {};
  Position end_position{Epoch{}, (--entry)->first};
  const auto visit_frame = [&](const Frame& frame) {
    end_position = {frame.get_epoch(), frame.get_end_lsn()};
    return true;
  };
  for (; entry != paths.end() && entry->first == end_position.lsn; ++entry) {
    auto segment = open_damaged_segment(file_system, entry->second, entry->first);
    if (segment && std::next(entry) != paths.end()) segment->end_lsn = std::next(entry)->first;
    if (!segment || !scan_segment(*segment, entry->first, kScanBatchBytes, visit_frame)) break;
  }
  return end_position;
}

Lsn find_recent_start_lsn(env::FileSystem& file_system, const std::filesystem::path& directory,
                          std::uint64_t min_bytes) {
  const auto names = list_segment_names(file_system, directory).value_or(std::vector<SegmentName>{});
  Lsn start_lsn = names.empty() ? Lsn{} : names.back().start_lsn;
  for (std::size_t index = names.size(); index > 1; --index) {
    const SegmentName& name = names[index - 2];
    if (name.end_lsn.value_or(start_lsn) != start_lsn || names.back().start_lsn - start_lsn >= min_bytes)
      break;
    start_lsn = name.start_lsn;
  }
  return start_lsn;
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
