#include "node/repair/scrub_progress.h"

#include <spdlog/spdlog.h>

#include <sstream>
#include <utility>

#include "node/storage/hint_file.h"

namespace sitelog::node {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::int64_t kSaveIntervalMs = 10'000;

}  // namespace

ScrubProgress::ScrubProgress(env::FileSystem& file_system, std::filesystem::path path, Duration pass_interval)
    : file_system_(file_system),
      path_(std::move(path)),
      pass_interval_ms_(std::chrono::duration_cast<std::chrono::milliseconds>(pass_interval).count()) {
  std::istringstream(read_hint_file(file_system, path_, kFormatVersion)) >> pass_time_ms_ >>
      completed_pass_time_ms_ >> next_position_ >> end_position_;
}

ScrubProgress::~ScrubProgress() {
  if (pass_time_ms_ != completed_pass_time_ms_) save_position();
}

bool ScrubProgress::has_work(std::int64_t unix_time_ms) const {
  // The absolute value keeps a clock that was set back from suspending the passes.
  return pass_time_ms_ != completed_pass_time_ms_ ||
         std::abs(unix_time_ms - pass_time_ms_) >= pass_interval_ms_;
}

bool ScrubProgress::continue_pass(std::int64_t unix_time_ms, std::uint64_t end_position) {
  if (!has_work(unix_time_ms)) return false;
  if (pass_time_ms_ != completed_pass_time_ms_) return true;
  pass_time_ms_ = unix_time_ms;
  next_position_ = 0;
  end_position_ = end_position;
  return true;
}

void ScrubProgress::advance_pass(std::int64_t unix_time_ms, std::uint64_t next_position) {
  next_position_ = next_position;
  const bool is_complete = next_position_ >= end_position_;
  if (is_complete) completed_pass_time_ms_ = pass_time_ms_;
  if (is_complete || std::abs(unix_time_ms - save_time_ms_) >= kSaveIntervalMs) {
    save_time_ms_ = unix_time_ms;
    save_position();
  }
}

void ScrubProgress::save_position() const {
  const std::string text =
      fmt::format("{} {} {} {}\n", pass_time_ms_, completed_pass_time_ms_, next_position_, end_position_);
  if (const auto saved = env::write_checksummed_file(file_system_, path_, kFormatVersion, text); !saved)
    spdlog::warn("cannot save {}: {}", path_.string(), saved.error().message);
}

}  // namespace sitelog::node
