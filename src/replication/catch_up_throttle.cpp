#include "replication/catch_up_throttle.h"

#include <algorithm>

#include "config/config.h"

namespace sitelog::replication {
namespace {

constexpr Duration kSampleInterval = std::chrono::microseconds(500);
constexpr std::size_t kMaxTimedFrameCount = 1024;
constexpr Duration kInterval = 100ms;

// The minimum rate is this multiple of the log's rate, plus this many bytes per second.
constexpr double kMinRateOverLogRate = 1.25;
constexpr double kMinGainRate = 8 * kMiB;
// Each pass of a rebuild copies the log that was written during the previous one, so this halves their sizes.
constexpr double kMinRebuildRateOverLogRate = 2;
constexpr double kMinBackfillRate = 1 * kMiB;

// The changes in one interval. A small increase exceeds a bottleneck by little before its queue is noticed.
constexpr double kStartGrowthFactor = 1.25;  // Until the first decrease.
constexpr double kIncreaseFraction = 0.025;  // Of `max_rate`.
constexpr double kMinDecreaseFactor = 0.5;
constexpr double kMaxDecreaseFactor = 0.95;
constexpr double kBaselineLatencyStepFraction = 0.02;

// The live load is an overload if the delay was too long at the minimum rate in this many of the last
// intervals. A share of a third would also count the catch-up's own queue; see
// journal/decisions/standby-lag.md.
constexpr std::size_t kMinOverloadIntervalCount = 20;
constexpr std::size_t kOverloadWindowIntervalCount = 40;
// After this long, the catch-up yields again to find out whether the overload remains.
constexpr Duration kOverloadDuration = 5s;

}  // namespace

// Otherwise: at 300,000 transfers/s the log outgrows the default rate, so a standby that once falls behind
// the window never returns, and its lag ends in flow control.
std::uint64_t compute_catch_up_limit(std::uint64_t configured_rate, std::uint64_t min_rate) {
  return min_rate > config::ReplicationConfig{}.catch_up_rate ? std::max(configured_rate, min_rate)
                                                              : configured_rate;
}

void CatchUpThrottle::record_append(Lsn end_lsn, TimePoint now) {
  if (now < next_sample_time_ || timed_frames_.size() == kMaxTimedFrameCount) return;
  next_sample_time_ = now + kSampleInterval;
  timed_frames_.push_back({end_lsn, now});
}

void CatchUpThrottle::record_commit(Lsn commit_lsn, TimePoint now) {
  for (; !timed_frames_.empty() && timed_frames_.front().end_lsn <= commit_lsn; timed_frames_.pop_front())
    delays_.push_back(now - timed_frames_.front().append_time);
}

std::optional<Duration> CatchUpThrottle::take_interval_delay(TimePoint now) {
  std::optional<Duration> delay;
  if (!delays_.empty()) {
    // The tail also has causes that a lower rate does not remove, and a shared queue raises the median too.
    const auto median = delays_.begin() + std::ssize(delays_) / 2;
    std::ranges::nth_element(delays_, median);
    delay = *median;
    delays_.clear();
  }
  // An overdue frame counts before it commits, because a stall gives no other sample.
  const Duration pending_delay = timed_frames_.empty() ? Duration{} : now - timed_frames_.front().append_time;
  return pending_delay >= kInterval / 2 ? std::max(delay.value_or(Duration{}), pending_delay) : delay;
}

// Follows the median of the intervals, but drops at once after a long delay.
void CatchUpThrottle::update_baseline_latency(Duration delay, bool has_other_cause) {
  Duration baseline_latency = baseline_latency_.value_or(delay);
  const auto step = std::chrono::duration_cast<Duration>(baseline_latency * kBaselineLatencyStepFraction);
  if (has_other_cause) baseline_latency = std::clamp(delay, baseline_latency - step, baseline_latency + step);
  baseline_latency_ = std::min(baseline_latency, delay + tolerated_delay_);
}

// The delay of an overload varies by far more than the tolerance, so the usual delay never settles at it.
void CatchUpThrottle::detect_overload(Duration delay, bool is_at_min_rate, TimePoint now) {
  if (excess_delays_.size() == kOverloadWindowIntervalCount) excess_delays_.pop_front();
  excess_delays_.push_back(is_at_min_rate && delay > get_max_delay(now) ? delay : Duration{});
  std::vector<Duration> delays(excess_delays_.begin(), excess_delays_.end());
  std::erase(delays, Duration{});
  if (delays.size() < kMinOverloadIntervalCount) return;
  std::ranges::sort(delays);
  overload_delay_ = delays[delays.size() * 3 / 4];
  overload_end_time_ = now + kOverloadDuration;
  excess_delays_.clear();
  has_yielded_ = false;
}

Duration CatchUpThrottle::get_max_delay(TimePoint now) const {
  const Duration overload_delay = now < overload_end_time_ ? overload_delay_ : Duration{};
  return std::max(baseline_latency_.value_or(Duration{}), overload_delay) + tolerated_delay_;
}

bool CatchUpThrottle::update(Demand demand, Lsn end_lsn, TimePoint now) {
  log_rate_.update(static_cast<double>(end_lsn.get_offset()), now);
  const std::uint64_t old_rate = get_rate();
  demand_ = demand;
  const bool is_paced = demand != Demand::kNone && demand != Demand::kAwaited;
  if (!is_paced) {
    rate_ = 0;
    has_yielded_ = false;
  }
  if (now < interval_end_time_) return get_rate() < old_rate;
  interval_end_time_ = now + kInterval - kTickInterval / 2;  // A tick can be early.

  const std::optional<Duration> delay = take_interval_delay(now);
  if (delay && demand != Demand::kAwaited) {
    // A delay that remains at the minimum rate has another cause than the catch-up.
    const bool is_at_min_rate = rate_ <= get_min_rate();
    update_baseline_latency(*delay, is_at_min_rate || now < overload_end_time_);
    detect_overload(*delay, is_at_min_rate, now);
  }
  if (!is_paced) return get_rate() < old_rate;

  const double rate = static_cast<double>(get_rate());
  const Duration max_delay = get_max_delay(now);
  if (delay > max_delay) {
    rate_ =
        rate * std::clamp(to_seconds(max_delay) / to_seconds(*delay), kMinDecreaseFactor, kMaxDecreaseFactor);
    has_yielded_ = true;
  } else {
    rate_ =
        std::max(rate + max_rate_ * kIncreaseFraction, has_yielded_ && delay ? 0 : rate * kStartGrowthFactor);
  }
  return get_rate() < old_rate;
}

double CatchUpThrottle::get_min_rate() const {
  if (demand_ == Demand::kBackfill) return kMinBackfillRate;
  const double factor = demand_ == Demand::kPacedRebuild ? kMinRebuildRateOverLogRate : kMinRateOverLogRate;
  return static_cast<double>(log_rate_.get_bytes_per_second()) * factor + kMinGainRate;
}

std::uint64_t CatchUpThrottle::get_rate() const {
  const auto min_rate = static_cast<std::uint64_t>(get_min_rate());
  return std::min(compute_catch_up_limit(static_cast<std::uint64_t>(max_rate_), min_rate),
                  std::max(static_cast<std::uint64_t>(rate_), min_rate));
}

}  // namespace sitelog::replication
