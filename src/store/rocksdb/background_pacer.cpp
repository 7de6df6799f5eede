#include "store/rocksdb/background_pacer.h"

#include <algorithm>
#include <cmath>

namespace sitelog::store {
namespace {

constexpr double kAveragingSeconds = 4;
// A job that was descheduled or waited for the disk may make up for this much time.
constexpr Duration kMaxCatchUpDuration = std::chrono::milliseconds(50);

}  // namespace

Duration BackgroundPacer::Job::add_progress(std::uint64_t byte_count, TimePoint now) {
  if (now - start_time_ >= kMaxPacedDuration) return {};
  resume_time_ = std::max(resume_time_, now - kMaxCatchUpDuration) +
                 pacer_->compute_min_duration(space_, byte_count, now);
  return std::max<Duration>(resume_time_ - now, {});
}

void BackgroundPacer::record_write(KeySpace space, std::uint64_t byte_count, TimePoint now) {
  const std::lock_guard lock(mutex_);
  SpaceState& state = spaces_[static_cast<std::size_t>(space)];
  state.bytes_per_second =
      state.compute_write_rate(now) + static_cast<double>(byte_count) / kAveragingSeconds;
  state.write_time = now;
}

void BackgroundPacer::set_paced(KeySpace space, bool is_paced) {
  const std::lock_guard lock(mutex_);
  spaces_[static_cast<std::size_t>(space)].is_paced = is_paced;
}

double BackgroundPacer::SpaceState::compute_write_rate(TimePoint now) const {
  return bytes_per_second * std::exp(-to_seconds(now - write_time) / kAveragingSeconds);
}

Duration BackgroundPacer::compute_min_duration(KeySpace space, std::uint64_t byte_count,
                                               TimePoint now) const {
  const std::lock_guard lock(mutex_);
  const SpaceState& state = spaces_[static_cast<std::size_t>(space)];
  if (!state.is_paced) return {};
  return from_seconds(static_cast<double>(byte_count) /
                      std::max(kMinBytesPerSecond, kWriteRateMultiple * state.compute_write_rate(now)));
}

}  // namespace sitelog::store
