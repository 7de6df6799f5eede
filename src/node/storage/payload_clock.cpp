#include "node/storage/payload_clock.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>
#include <utility>

#include "node/storage/hint_file.h"

namespace sitelog::node {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t kFormatVersion = 2;
// Sampling delays an expiry by at most this fraction of the retention period.
constexpr std::int64_t kSamplesPerRetention = 64;
// A crash forgets at most this much of the running time.
constexpr Duration kSaveInterval = std::chrono::minutes(1);

}  // namespace

PayloadClock::PayloadClock(env::FileSystem& file_system, std::filesystem::path path, TimePoint now,
                           Lsn commit_lsn)
    : file_system_(file_system), path_(std::move(path)), save_time_(now), now_(now) {
  std::istringstream lines(read_hint_file(file_system, path_, kFormatVersion));
  std::int64_t age_ms = 0;
  std::uint64_t offset = 0;
  while (Lsn{offset} < commit_lsn && lines >> age_ms >> offset)
    samples_.push_back({now - milliseconds(age_ms), std::min(Lsn{offset}, commit_lsn)});
  save_samples();
}

void PayloadClock::advance_time(TimePoint now, Lsn applied_lsn) {
  add_sample({now, applied_lsn});
  if (now - save_time_ >= kSaveInterval) save_samples();
}

void PayloadClock::add_sample(Sample sample) {
  const std::lock_guard lock(mutex_);
  now_ = sample.time;
  if (!samples_.empty() && sample.lsn <= samples_.back().lsn) return;
  samples_.push_back(sample);
  std::size_t kept_count = 1;
  for (std::size_t index = 1; index < samples_.size(); ++index) {
    const TimePoint next_time = index + 1 < samples_.size() ? samples_[index + 1].time : now_;
    if (next_time - samples_[kept_count - 1].time >= (now_ - next_time) / kSamplesPerRetention)
      samples_[kept_count++] = samples_[index];
  }
  samples_.resize(kept_count);
}

Lsn PayloadClock::find_expiry_lsn(Duration retention) const {
  const std::lock_guard lock(mutex_);
  const auto first_retained = std::ranges::partition_point(
      samples_, [&](const Sample& sample) { return now_ - sample.time >= retention; });
  return first_retained == samples_.begin() ? Lsn{} : std::prev(first_retained)->lsn;
}

void PayloadClock::save_samples() {
  save_time_ = now_;
  std::string text;
  for (const Sample& sample : samples_)
    text += fmt::format("{} {}\n", std::chrono::floor<milliseconds>(now_ - sample.time).count(), sample.lsn);
  if (const auto saved = env::write_checksummed_file(file_system_, path_, kFormatVersion, text); !saved) {
    spdlog::warn("cannot save {}: {}", path_.string(), saved.error().message);
  }
}

}  // namespace sitelog::node
