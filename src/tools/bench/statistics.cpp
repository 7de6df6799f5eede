#include "tools/bench/statistics.h"

#include <algorithm>

namespace sitelog::bench {
namespace {

// Returns the previous value.
template <class Value>
Value fetch_max(std::atomic<Value>& maximum, Value value) {
  Value previous = maximum.load();
  while (previous < value && !maximum.compare_exchange_weak(previous, value)) {
  }
  return previous;
}

}  // namespace

void IntervalStatistics::add_statistics(const IntervalStatistics& other) {
  latency.add_histogram(other.latency);
  read_latency.add_histogram(other.read_latency);
  backlog_count += other.backlog_count;
  connection_count += other.connection_count;
  retry_count += other.retry_count;
}

void LoadStatistics::add_statistics(const LoadStatistics& other) {
  latency.add_histogram(other.latency);
  read_latency.add_histogram(other.read_latency);
  send_lag.add_histogram(other.send_lag);
  last_confirmation_time = std::max(last_confirmation_time, other.last_confirmation_time);
  first_lsn = std::min(first_lsn, other.first_lsn);
  last_lsn = std::max(last_lsn, other.last_lsn);
  unsent_count += other.unsent_count;
  for (const auto& [code, count] : other.retry_counts) retry_counts[code] += count;
}

void GapTracker::record_time(TimePoint time) {
  const TimePoint previous_time = fetch_max(last_time_, time);
  if (previous_time >= time) return;
  const Duration gap = time - previous_time;
  fetch_max(recent_max_gap_, gap);
  if (fetch_max(max_gap_, gap) < gap) max_gap_end_time_ = time;
}

}  // namespace sitelog::bench
