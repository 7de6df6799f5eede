#include "log/quarantined_log.h"

#include <algorithm>
#include <charconv>

#include "log/segment_file.h"

namespace sitelog::log {
namespace {

constexpr std::string_view kSuffixStart = ".damaged-at-";
constexpr int kMaxFailureCount = 2;                // For one frame.
constexpr std::size_t kMaxSingleFrameCount = 256;  // For one call.

}  // namespace

Result<QuarantinedLog> QuarantinedLog::open(env::FileSystem& file_system,
                                            const std::filesystem::path& directory) {
  const auto names = file_system.list_directory(directory);
  SITELOG_RETURN_IF_ERROR(names);
  QuarantinedLog log(file_system);
  for (const std::string& name : *names) {
    const std::size_t index = name.find(kSuffixStart);
    if (index == std::string::npos) continue;
    const auto segment = parse_segment_name(name.substr(0, index));
    const std::string_view number = std::string_view(name).substr(index + kSuffixStart.size());
    std::uint64_t damaged_offset = 0;
    if (!segment || std::from_chars(number.begin(), number.end(), damaged_offset).ec != std::errc{}) continue;
    Cut& cut = log.cuts_[name.substr(index)];
    cut.damaged_lsn = Lsn{damaged_offset};
    cut.paths.emplace(segment->start_lsn, directory / name);
  }
  return log;
}

std::vector<Frame> QuarantinedLog::read_next_frames(const Frame& last_frame, std::size_t max_bytes,
                                                    bool should_retry) {
  for (auto& [suffix, cut] : cuts_) {
    // Nothing follows in these files, and the copy of `last_frame` can share the damaged sector.
    if (last_frame.get_end_lsn() == cut.damaged_lsn) continue;
    std::vector<Frame> copies;
    if (!read_frames(cut, last_frame.get_lsn(), /*max_bytes=*/0, should_retry, copies)) return {};
    if (copies.empty() || copies.front().get_bytes().get_view() != last_frame.get_bytes().get_view())
      continue;
    std::vector<Frame> frames;
    const bool is_readable = read_frames(cut, last_frame.get_end_lsn(), max_bytes, should_retry, frames);
    const auto has_other_epoch = [&](const Frame& frame) {
      return frame.get_epoch() != last_frame.get_epoch();
    };
    frames.erase(std::ranges::find_if(frames, has_other_epoch), frames.end());
    if (!frames.empty() || !is_readable) return frames;
  }
  return {};
}

bool QuarantinedLog::read_frames(Cut& cut, Lsn lsn, std::size_t max_bytes, bool should_retry,
                                 std::vector<Frame>& frames) {
  const auto next_entry = cut.paths.upper_bound(lsn);
  if (next_entry == cut.paths.begin()) return true;
  const auto& [start_lsn, path] = *std::prev(next_entry);
  const auto file = file_system_.open_file(path, env::OpenMode::kRead, env::Caching::kDirect);
  if (!file) return true;
  const SegmentFile segment{*file, start_lsn, lsn <= cut.damaged_lsn ? cut.damaged_lsn : Lsn::max()};
  const bool is_batch = max_bytes > 0 && !cut.failed_segment_lsns.contains(start_lsn);
  for (Lsn next_lsn = lsn; next_lsn < segment.end_lsn && frames.size() < kMaxSingleFrameCount;) {
    const Lsn block_lsn = start_lsn + (next_lsn - start_lsn) / env::kBlockBytes * env::kBlockBytes;
    const auto entry = cut.failure_counts.find(block_lsn);
    if (!should_retry && entry != cut.failure_counts.end() && entry->second >= kMaxFailureCount) break;
    const auto batch = read_segment_frames(segment, next_lsn, is_batch ? max_bytes : 0);
    if (!batch) {
      cut.failed_segment_lsns.insert(start_lsn);
      if (!is_batch) ++cut.failure_counts[block_lsn];
      return false;
    }
    frames.insert(frames.end(), batch->frames.begin(), batch->frames.end());
    if (is_batch || batch->frames.empty()) break;
    next_lsn = frames.back().get_end_lsn();
    if (next_lsn - lsn >= max_bytes) break;
  }
  return true;
}

}  // namespace sitelog::log
