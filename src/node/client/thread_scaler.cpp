#include "node/client/thread_scaler.h"

#include <algorithm>
#include <utility>

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInterval = 10ms;
// One pass in which the thread lost its core must not count as load, so an interval's longest counts only up
// to this. The others count in full, and show a saturated thread however long its passes are.
constexpr Duration kMaxCountedPass = 1ms;
constexpr unsigned kMinPassCount = 3;
constexpr Duration kHighDelay = 200us;
constexpr Duration kLowDelay = 120us;
constexpr Duration kMaxPredictedDelay = 50us;  // The mean after a decrease.
// An increase moves sessions, and each of those first waits for its writes in flight.
constexpr Duration kIncreaseInterval = 30ms;
constexpr Duration kMinDecreaseInterval = 200ms;
constexpr unsigned kMaxBackoffFactor = 32;
constexpr Duration kBacklogDuration = 1s;   // In which the clients of a new primary reconnect.
constexpr Duration kTrialDuration = 200ms;  // An increase this soon after a decrease shows that it was wrong.
// A burst on this many sessions makes a pass of several milliseconds before any delay has been measured.
constexpr std::size_t kMaxThreadSessionCount = 512;
constexpr unsigned kMaxUnmeasuredCount = 6;  // Only measured delays bring more threads into use.

}  // namespace

std::optional<Duration> PassDelayMeter::record_pass(TimePoint start_time, TimePoint end_time) {
  const double seconds = to_seconds(end_time - start_time);
  const double shorter_seconds = std::min(seconds, longest_seconds_);
  squared_seconds_sum_ += shorter_seconds * shorter_seconds;
  longest_seconds_ = std::max(seconds, longest_seconds_);
  if (++pass_count_ < kMinPassCount || end_time < interval_start_time_ + kInterval) return std::nullopt;
  const double counted_seconds = std::min(longest_seconds_, to_seconds(kMaxCountedPass));
  const double delay_seconds = (squared_seconds_sum_ + counted_seconds * counted_seconds) /
                               (2 * to_seconds(end_time - interval_start_time_));
  *this = {};
  interval_start_time_ = end_time;
  return from_seconds(delay_seconds);
}

void ThreadScaler::record_delay(Duration delay, std::size_t session_count, TimePoint now) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  delay_sum_ += delay;
  ++delay_count_;
  if (delay >= kLowDelay) {
    last_busy_time_ = std::max(last_busy_time_, now);
    delay_sum_ = {};
    delay_count_ = 0;
  }
  // After a decrease that held, the next one needs no backoff.
  const unsigned interval_count = last_decrease_time_ > last_increase_time_ ? 1 : backoff_factor_;
  if (delay >= kHighDelay && now >= last_increase_time_ + kIncreaseInterval) {
    if (last_decrease_time_ > last_increase_time_) {
      const bool was_wrong = now < last_decrease_time_ + kTrialDuration;
      backoff_factor_ = was_wrong ? std::min(2 * backoff_factor_, kMaxBackoffFactor) : 1;
    }
    load_count_ = std::min(max_count_, get_used_count(session_count) + 1);
    last_increase_time_ = now;
  } else if (load_count_ > min_count_ &&
             now >= std::max(last_busy_time_, last_decrease_time_) + interval_count * kMinDecreaseInterval) {
    consider_decrease(now);
  }
}

// A decrease moves sessions too, so it needs a wide margin. See journal/decisions/io-thread-costs.md.
void ThreadScaler::consider_decrease(TimePoint now) {
  const unsigned count = load_count_;
  if (delay_sum_ / delay_count_ * count / (count - 1) < kMaxPredictedDelay) {
    --load_count_;
    last_decrease_time_ = now;
  } else {
    last_busy_time_ = now;
  }
  delay_sum_ = {};
  delay_count_ = 0;
}

void ThreadScaler::expect_backlog(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  load_count_ = std::clamp(kMaxUnmeasuredCount, load_count_.load(), max_count_);
  last_busy_time_ = now + kBacklogDuration;
  last_increase_time_ = now;
  backoff_factor_ = 1;
}

unsigned ThreadScaler::get_used_count(std::size_t session_count) const {
  const auto session_thread_count = static_cast<unsigned>(1 + session_count / kMaxThreadSessionCount);
  return std::clamp(std::min(session_thread_count, kMaxUnmeasuredCount), load_count_.load(), max_count_);
}

}  // namespace sitelog::node
