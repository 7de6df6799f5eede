#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace sitelog::node {

// Measures how long an event waits for the running pass of one event loop. No clock; not thread-safe.
class PassDelayMeter {
 public:
  // Returns the mean wait once for each interval.
  std::optional<Duration> record_pass(TimePoint start_time, TimePoint end_time);

 private:
  TimePoint interval_start_time_;
  unsigned pass_count_ = 0;
  double squared_seconds_sum_ = 0;  // Without the longest pass.
  double longest_seconds_ = 0;
};

// Decides how many of a group's threads serve sessions. A busy thread batches by itself, whereas each further
// one costs wake-ups, so the count rises only when requests wait. No clock. Thread-safe.
class ThreadScaler {
 public:
  ThreadScaler(unsigned min_count, unsigned max_count)
      : min_count_(min_count), max_count_(max_count), load_count_(min_count) {}

  // `delay` is a result of one thread's PassDelayMeter. Never blocks.
  void record_delay(Duration delay, std::size_t session_count, TimePoint now);
  // Uses several threads from now on, until the delays show that fewer suffice.
  void expect_backlog(TimePoint now);
  unsigned get_used_count(std::size_t session_count) const;

 private:
  void consider_decrease(TimePoint now);

  const unsigned min_count_;
  const unsigned max_count_;
  std::atomic<unsigned> load_count_;  // What the load alone requires.
  std::mutex mutex_;                  // Guards the members below, and changes of load_count_.
  TimePoint last_busy_time_;
  TimePoint last_increase_time_;
  TimePoint last_decrease_time_;
  unsigned backoff_factor_ = 1;
  Duration delay_sum_{};  // Since the last long delay, or the last decision on a decrease.
  unsigned delay_count_ = 0;
};

}  // namespace sitelog::node
