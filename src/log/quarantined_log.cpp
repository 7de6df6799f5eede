#include "log/quarantined_log.h"

#include <algorithm>

#include "log/bad_block_reader.h"
#include "log/segment_file.h"

namespace sitelog::log {
namespace {

constexpr std::size_t kMaxBadBlockCount = 8;  // For one read.

}  // namespace

Result<QuarantinedLog> QuarantinedLog::open(env::FileSystem& file_system,
                                            const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  QuarantinedLog log(file_system);
  for (const std::string& name : *names) {
    const std::size_t index = name.find(".damaged-at-");
    if (index == std::string::npos) continue;
    if (const auto segment = parse_segment_name(name.substr(0, index)))
      log.cuts_[name.substr(index)].emplace(segment->start_lsn, directory / name);
  }
  return log;
}

std::vector<Frame> QuarantinedLog::read_next_frames(const Frame& last_frame, std::size_t max_bytes) const {
  for (const auto& [suffix, paths] : cuts_) {
    const std::vector<Frame> copies = read_frames(paths, last_frame.get_lsn(), /*max_bytes=*/0);
    if (copies.empty() || copies.front().get_bytes().get_view() != last_frame.get_bytes().get_view())
      continue;
    std::vector<Frame> frames = read_frames(paths, last_frame.get_end_lsn(), max_bytes);
    const auto has_other_epoch = [&](const Frame& frame) {
      return frame.get_epoch() != last_frame.get_epoch();
    };
    frames.erase(std::ranges::find_if(frames, has_other_epoch), frames.end());
    if (!frames.empty()) return frames;
  }
  return {};
}

std::vector<Frame> QuarantinedLog::read_frames(const SegmentPaths& paths, Lsn lsn,
                                               std::size_t max_bytes) const {
  const auto next_entry = paths.upper_bound(lsn);
  if (next_entry == paths.begin()) return {};
  const auto& [start_lsn, path] = *std::prev(next_entry);
  const auto file = file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  if (!file) return {};
  const BadBlockReader reader(file_system_, path.parent_path() / "owner", /*loss_approval=*/nullptr,
                              kMaxBadBlockCount);
  auto batch = read_segment_frames({reader.wrap_file(*file), start_lsn, Lsn::max()}, lsn, max_bytes);
  return batch ? std::move(batch->frames) : std::vector<Frame>{};
}

}  // namespace sitelog::log
