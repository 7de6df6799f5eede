#include "consensus/replica/log_clock.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

constexpr std::int64_t count_microseconds(Duration duration) {
  return duration / std::chrono::microseconds(1);
}

}  // namespace

void LogClock::record_standby_clock(std::size_t member_index, std::int64_t clock_us, TimePoint now) {
  // The bounds keep any message from causing an overflow.
  const std::int64_t offset_us =
      std::clamp<std::int64_t>(clock_us, 0, INT64_MAX / 2) - count_microseconds(now.time_since_epoch());
  std::optional<Samples>& samples = standbys_[member_index];
  if (!samples) {
    samples = {offset_us, offset_us, now};
  } else if (now - samples->window_start_time >= kSampleWindow) {
    // The previous window stays however old it is: a primary that resumes after a pause first reads the
    // acknowledgements that waited in its sockets, and would otherwise accept writes that are that late.
    samples = {offset_us, samples->max_offset_us, now};
  } else {
    samples->max_offset_us = std::max(samples->max_offset_us, offset_us);
  }
}

void LogClock::update_median(std::int64_t own_clock_us, TimePoint now) {
  TimePoint newest_time = TimePoint::min();
  for (const auto& samples : standbys_) {
    if (samples) newest_time = std::max(newest_time, samples->window_start_time);
  }
  offsets_us_.clear();
  for (const auto& samples : standbys_) {
    if (samples && newest_time - samples->window_start_time <= kMaxSampleAge)
      offsets_us_.push_back(std::max(samples->max_offset_us, samples->previous_max_offset_us));
  }
  std::ranges::sort(offsets_us_);
  if (is_ready_ || offsets_us_.empty()) return;
  // Otherwise: one of the first two clocks is a day behind, and the slower one wins. The epoch's first frame
  // then accepts the writes that expired during the failover.
  const std::int64_t skew_us =
      count_microseconds(now.time_since_epoch()) + offsets_us_.front() - own_clock_us;
  is_ready_ = offsets_us_.size() >= std::min<std::size_t>(2, standbys_.size() - 1) ||
              std::abs(skew_us) <= count_microseconds(kMaxSkew) || now - newest_time >= kThirdClockTimeout ||
              is_mutated("trust_two_clocks");
}

std::int64_t LogClock::advance_time(std::int64_t own_clock_us, TimePoint now) {
  SITELOG_CHECK(is_ready(), "standby_clock_count={}", offsets_us_.size());
  const std::int64_t steady_us = count_microseconds(now.time_since_epoch());
  const std::size_t count = offsets_us_.size();
  std::int64_t time_us = own_clock_us;
  // Of two middle clocks, each bound takes the one that restricts less, so that one wrong standby moves
  // neither. For a primary that is behind, offsets_us_[count / 2 - 1] is that one among all the clocks.
  if (count >= 2)
    time_us = std::max(time_us, steady_us + offsets_us_[count / 2 - 1] - count_microseconds(kMaxSkew));
  // Otherwise one frame from a primary whose clock is a year ahead would expire every write for that year.
  if (!is_mutated("trust_primary_clock"))
    time_us = std::min(time_us, steady_us + offsets_us_[count / 2] + count_microseconds(kMaxSkew));
  // Otherwise a write that got EXPIRED could be logged by a successor with a slower clock.
  log_time_us_ = is_mutated("decrease_log_time") ? time_us : std::max(log_time_us_, time_us);
  return log_time_us_;
}

}  // namespace sitelog::consensus
