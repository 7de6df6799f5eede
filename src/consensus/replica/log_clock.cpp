#include "consensus/replica/log_clock.h"

#include <algorithm>

#include "base/check.h"
#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

constexpr std::int64_t count_microseconds(Duration duration) {
  return duration / std::chrono::microseconds(1);
}

constexpr std::int64_t kMaxSkewUs = count_microseconds(LogClock::kMaxSkew);
constexpr std::int64_t kMaxClockUs = INT64_MAX / 2;

}  // namespace

void LogClock::record_standby_clock(std::size_t member_index, std::int64_t clock_us, TimePoint now) {
  // The bounds keep any message from causing an overflow.
  const std::int64_t offset_us =
      std::clamp<std::int64_t>(clock_us, 0, kMaxClockUs) - count_microseconds(now.time_since_epoch());
  std::optional<Samples>& samples = members_[member_index].samples;
  if (!samples) {
    samples = {offset_us, offset_us, now};
    new_clock_time_ = now;
  } else if (now - samples->window_start_time >= kSampleWindow) {
    // The previous window stays however old it is: a primary that resumes after a pause first reads the
    // acknowledgements that waited in its sockets, and would otherwise accept writes that are that late.
    samples = {offset_us, samples->max_offset_us, now};
  } else {
    samples->max_offset_us = std::max(samples->max_offset_us, offset_us);
  }
}

void LogClock::update_median(std::int64_t own_clock_us, bool can_commit, TimePoint now) {
  if (!can_commit) outage_time_ = now;
  TimePoint newest_time = TimePoint::min();
  for (const Member& member : members_) {
    if (member.samples) newest_time = std::max(newest_time, member.samples->window_start_time);
  }
  offsets_us_.clear();
  std::size_t down_count = 0;
  for (auto& [samples, is_down] : members_) {
    // Otherwise: a partition leaves the primary with its own site's wrong clocks, and they are the majority
    // when the first standby of the other site returns.
    if (samples && newest_time - std::max(samples->window_start_time, outage_time_) > kMaxSampleAge)
      samples.reset();
    if (samples) offsets_us_.push_back(std::max(samples->max_offset_us, samples->previous_max_offset_us));
    if (!samples && is_down) ++down_count;
  }
  std::ranges::sort(offsets_us_);
  if (is_ready_ || offsets_us_.empty()) return;
  // Otherwise: the first reports come from one site, whose clocks are a day ahead or behind. The epoch's
  // first frame then expires every reservation, or accepts the writes that expired during the failover.
  const std::int64_t own_offset_us = own_clock_us - count_microseconds(now.time_since_epoch());
  const bool do_clocks_agree =
      offsets_us_.front() >= own_offset_us - kMaxSkewUs && offsets_us_.back() <= own_offset_us + kMaxSkewUs;
  const bool are_reports_complete =
      (do_clocks_agree && offsets_us_.size() + down_count >= get_standby_count()) ||
      now - new_clock_time_ >= kReportTimeout;
  is_ready_ = is_median_determined(own_offset_us) || (can_commit && are_reports_complete) ||
              is_mutated("trust_two_clocks");
}

// Compares the two extremes: all unreported clocks are behind the reported ones, or all are ahead.
bool LogClock::is_median_determined(std::int64_t own_offset_us) const {
  const std::size_t standby_count = get_standby_count();
  const auto compute_offset_us = [&](std::int64_t unreported_offset_us) {
    std::vector<std::int64_t> offsets_us = offsets_us_;
    offsets_us.resize(standby_count, unreported_offset_us);
    std::ranges::sort(offsets_us);
    return std::clamp(own_offset_us, offsets_us[(standby_count - 1) / 2] - kMaxSkewUs,
                      offsets_us[standby_count / 2] + kMaxSkewUs);
  };
  const std::int64_t min_offset_us = compute_offset_us(-kMaxClockUs);
  return compute_offset_us(kMaxClockUs) <= min_offset_us + count_microseconds(kMaxUncertainty);
}

// Otherwise: one site's hosts return one by one after a power cut, and meanwhile the other site's wrong
// clocks are most of those that answer.
std::int64_t LogClock::find_supported_offset_us(std::int64_t own_offset_us) const {
  const std::size_t support_count = (members_.size() + 1) / 2;
  if (offsets_us_.size() < support_count) return std::min(own_offset_us, offsets_us_.front());
  // The primary's clock can replace the slowest of that many standbys.
  const std::size_t index = offsets_us_.size() - support_count;
  const std::int64_t next_offset_us = support_count > 1 ? offsets_us_[index + 1] : kMaxClockUs;
  return std::clamp(own_offset_us, offsets_us_[index], next_offset_us);
}

std::int64_t LogClock::advance_time(std::int64_t own_clock_us, TimePoint now) {
  SITELOG_CHECK(is_ready(), "standby_clock_count={}", offsets_us_.size());
  const std::int64_t steady_us = count_microseconds(now.time_since_epoch());
  const std::size_t count = offsets_us_.size();
  std::int64_t time_us = own_clock_us;
  // For a primary that is behind, offsets_us_[count / 2 - 1] is the slower middle one of the clocks that
  // count. The next one needs a majority of all standbys, so that a dead standby lets no minority advance log
  // time.
  if (count >= 2) {
    const std::size_t majority_count = get_standby_count() / 2 + 1;
    const std::size_t index = std::max(count / 2 - 1, count - std::min(count, majority_count));
    time_us = std::max(time_us, steady_us + offsets_us_[index] - kMaxSkewUs);
  }
  // Otherwise one frame from a primary whose clock is a year ahead would expire every write for that year.
  if (!is_mutated("trust_primary_clock")) {
    const std::int64_t max_offset_us =
        std::min(offsets_us_[count / 2], find_supported_offset_us(own_clock_us - steady_us));
    time_us = std::min(time_us, steady_us + max_offset_us + kMaxSkewUs);
  }
  // Otherwise a write that got EXPIRED could be logged by a successor with a slower clock.
  log_time_us_ = is_mutated("decrease_log_time") ? time_us : std::max(log_time_us_, time_us);
  return log_time_us_;
}

}  // namespace sitelog::consensus
