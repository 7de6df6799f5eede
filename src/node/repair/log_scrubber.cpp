#include "node/repair/log_scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>
#include <utility>

namespace sitelog::node {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::int64_t kSaveIntervalMs = 10'000;
// Bounds the time for which a flush can queue behind a read.
constexpr std::uint64_t kMaxReadBytes = 256 * kKiB;

}  // namespace

LogScrubber::LogScrubber(log::Log& log, log::FileSystem& file_system, std::filesystem::path path,
                         Duration pass_interval)
    : log_(log),
      file_system_(file_system),
      path_(std::move(path)),
      pass_interval_ms_(std::chrono::duration_cast<std::chrono::milliseconds>(pass_interval).count()) {
  std::istringstream fields(
      log::read_checksummed_file(file_system, path_, kFormatVersion).value_or("").value_or(""));
  std::uint64_t next_offset = 0;
  std::uint64_t end_offset = 0;
  fields >> pass_time_ms_ >> completed_pass_time_ms_ >> next_offset >> end_offset;
  next_lsn_ = Lsn{next_offset};
  pass_end_lsn_ = Lsn{end_offset};
}

LogScrubber::~LogScrubber() {
  if (pass_time_ms_ != completed_pass_time_ms_) save_position();
}

void LogScrubber::scrub_log(std::int64_t unix_time_ms, Lsn commit_lsn, std::uint64_t byte_count) {
  if (pass_time_ms_ == completed_pass_time_ms_) {
    // The absolute value keeps a clock that was set back from suspending the passes.
    if (std::abs(unix_time_ms - pass_time_ms_) < pass_interval_ms_) return;
    pass_time_ms_ = unix_time_ms;
    next_lsn_ = {};
    pass_end_lsn_ = commit_lsn;
  }
  byte_budget_ = std::min<std::int64_t>(byte_budget_, 0) + static_cast<std::int64_t>(byte_count);
  while (byte_budget_ > 0 && next_lsn_ < pass_end_lsn_) {
    byte_budget_ -= static_cast<std::int64_t>(
        verify_next_frames(std::min(kMaxReadBytes, static_cast<std::uint64_t>(byte_budget_))));
  }
  const bool is_complete = next_lsn_ >= pass_end_lsn_;
  if (is_complete) completed_pass_time_ms_ = pass_time_ms_;
  if (is_complete || std::abs(unix_time_ms - save_time_ms_) >= kSaveIntervalMs) {
    save_time_ms_ = unix_time_ms;
    save_position();
  }
}

std::uint64_t LogScrubber::verify_next_frames(std::uint64_t byte_count) {
  const std::optional<log::SegmentInfo> segment = log_.find_segment_from(next_lsn_);
  if (!segment) {
    next_lsn_ = pass_end_lsn_;
    return 0;
  }
  const Lsn from_lsn = std::max(next_lsn_, segment->start_lsn);
  const Result<Lsn> verified_lsn = log_.verify_frames(from_lsn, byte_count);
  if (!verified_lsn) log_.report_damage(from_lsn);  // The repair verifies the rest of the segment.
  next_lsn_ = verified_lsn.value_or(segment->end_lsn);
  return next_lsn_ - from_lsn;
}

void LogScrubber::save_position() const {
  const std::string text =
      fmt::format("{} {} {} {}\n", pass_time_ms_, completed_pass_time_ms_, next_lsn_, pass_end_lsn_);
  if (const auto saved = log::write_checksummed_file(file_system_, path_, kFormatVersion, text); !saved)
    spdlog::warn("cannot save {}: {}", path_.string(), saved.error().message);
}

}  // namespace sitelog::node
