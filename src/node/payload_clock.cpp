#include "node/payload_clock.h"

#include <spdlog/spdlog.h>

#include <sstream>
#include <utility>

namespace sitelog::node {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// A payload outlives the retention period by at most this fraction of it.
constexpr std::int64_t kSamplesPerRetention = 64;

}  // namespace

PayloadClock::PayloadClock(log::FileSystem& file_system, std::filesystem::path path, Duration retention,
                           Lsn applied_lsn)
    : file_system_(file_system),
      path_(std::move(path)),
      retention_ms_(std::chrono::duration_cast<std::chrono::milliseconds>(retention).count()) {
  std::istringstream lines(
      log::read_checksummed_file(file_system, path_, kFormatVersion).value_or("").value_or(""));
  std::int64_t unix_time_ms = 0;
  std::uint64_t offset = 0;
  while (lines >> unix_time_ms >> offset && Lsn{offset} <= applied_lsn)
    samples_.push_back({unix_time_ms, Lsn{offset}});
  save_samples();
}

Lsn PayloadClock::advance(std::int64_t unix_time_ms, Lsn applied_lsn) {
  const std::int64_t cutoff_ms = unix_time_ms - retention_ms_;
  while (samples_.size() > 1 && samples_[1].unix_time_ms <= cutoff_ms) samples_.pop_front();
  const bool is_sample_due =
      samples_.empty() || (applied_lsn > samples_.back().lsn && unix_time_ms - samples_.back().unix_time_ms >=
                                                                    retention_ms_ / kSamplesPerRetention);
  if (is_sample_due) {
    samples_.push_back({unix_time_ms, applied_lsn});
    save_samples();
  }
  return samples_.front().unix_time_ms <= cutoff_ms ? samples_.front().lsn : Lsn{};
}

void PayloadClock::save_samples() const {
  std::string text;
  for (const Sample& sample : samples_) text += fmt::format("{} {}\n", sample.unix_time_ms, sample.lsn);
  if (const auto saved = log::write_checksummed_file(file_system_, path_, kFormatVersion, text); !saved) {
    spdlog::warn("cannot save {}: {}", path_.string(), saved.error().message);
  }
}

}  // namespace sitelog::node
