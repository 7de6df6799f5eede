#include "node/storage/read_error_tracker.h"

#include <sstream>

#include "node/storage/hint_file.h"

namespace sitelog::node {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

}  // namespace

std::optional<std::string> ReadErrorTracker::add_error(const store::FileRange& range,
                                                       std::int64_t unix_time_ms) {
  const std::lock_guard lock(mutex_);
  // The probe is read on both sides, so that the start or the end of an outage does not look like a bad
  // sector.
  const auto is_only_bad_range = [&](const store::FileRange& candidate) {
    const store::FileRange probe{probe_path_, 0, 1};
    // A file that does not open proves neither.
    const auto has_outcome = [this](const store::FileRange& tested_range, bool is_readable) {
      const Result<bool> outcome = can_read(tested_range);
      return outcome && *outcome == is_readable;
    };
    return has_outcome(probe, true) && has_outcome(candidate, false) && has_outcome(probe, true);
  };
  std::istringstream fields(read_hint_file(file_system_, record_path_, kFormatVersion));
  store::FileRange first_range;
  std::int64_t first_time_ms = 0;
  if (fields >> first_range.path >> first_range.offset >> first_range.byte_count >> first_time_ms &&
      is_only_bad_range(first_range)) {
    if (std::abs(unix_time_ms - first_time_ms) < kConfirmationDelayMs) return std::nullopt;
    return fmt::format("{} bytes at offset {} of {} remain unreadable", first_range.byte_count,
                       first_range.offset, first_range.path.native());
  }
  if (is_only_bad_range(range)) {
    std::ostringstream record;
    record << range.path << ' ' << range.offset << ' ' << range.byte_count << ' ' << unix_time_ms << '\n';
    std::ignore = env::write_checksummed_file(file_system_, record_path_, kFormatVersion, record.str());
  }
  return std::nullopt;
}

Result<bool> ReadErrorTracker::can_read(const store::FileRange& range) const {
  return file_system_.open_file(range.path, env::OpenMode::kRead, env::Caching::kDirect)
      .map([&](const auto& file) { return file->read(range.offset, range.byte_count).has_value(); });
}

}  // namespace sitelog::node
