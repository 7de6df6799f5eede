#pragma once

#include <atomic>
#include <map>
#include <string>

#include "tools/bench/histogram.h"

namespace sitelog::bench {

struct LoadTimes {
  TimePoint start;
  TimePoint measurement_start;  // The end of the warm-up.
  TimePoint end;                // Of the schedule.
  TimePoint deadline;           // For the last reply.
};

// The replies since the last progress report.
struct IntervalStatistics {
  Histogram latency;
  Histogram read_latency;
  std::uint64_t retry_count = 0;
  // These two are values at the end of the interval.
  std::uint64_t backlog_count = 0;
  std::uint64_t connection_count = 0;

  void add_statistics(const IntervalStatistics& other);
};

struct LoadStatistics {
  // These cover the requests that were scheduled after the warm-up.
  Histogram latency;
  Histogram read_latency;
  Histogram send_lag;
  TimePoint last_confirmation_time;
  Lsn first_lsn = Lsn::max();
  Lsn last_lsn;

  std::uint64_t unsent_count = 0;
  std::map<std::string, std::uint64_t> retry_counts;

  void add_statistics(const LoadStatistics& other);
};

// The longest time in which no thread received a confirmation. Thread-safe.
class GapTracker {
 public:
  void reset_start_time(TimePoint start_time) { last_time_ = start_time; }
  void record_time(TimePoint time);
  Duration get_max_gap() const { return max_gap_; }
  TimePoint get_max_gap_end_time() const { return max_gap_end_time_; }
  // Returns the longest gap that has ended since the previous call.
  Duration take_recent_max_gap() { return recent_max_gap_.exchange({}); }

 private:
  std::atomic<TimePoint> last_time_{TimePoint::max()};
  std::atomic<Duration> max_gap_{};
  std::atomic<Duration> recent_max_gap_{};
  std::atomic<TimePoint> max_gap_end_time_;
};

}  // namespace sitelog::bench
