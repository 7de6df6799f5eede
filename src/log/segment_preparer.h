#pragma once

#include <condition_variable>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "log/log.h"

namespace sitelog::log {

// Returns how many spare segments a log needs that grew by `byte_count` in `duration`.
std::size_t compute_spare_count(std::uint64_t byte_count, Duration duration, std::uint64_t segment_bytes);

// Owns the threads that keep spare segments for about a second of log, so that no flush waits for the file
// system to allocate one. Thread-safe. See journal/decisions/commit-stalls.md.
class SegmentPreparer {
 public:
  static constexpr std::size_t kMaxSpareCount = 6;

  // `log` must outlive the preparer. A used spare is replaced within `max_jitter_bytes` of further log.
  SegmentPreparer(Log& log, std::uint64_t max_jitter_bytes);

  void handle_flush(TimePoint now);

 private:
  void run_thread(std::size_t thread_index, const std::stop_token& stop_token);

  Log& log_;
  const std::uint64_t max_jitter_bytes_;
  std::mutex mutex_;  // Guards the members below, except threads_.
  std::condition_variable_any demand_changed_;
  std::mt19937_64 random_;
  Lsn last_check_lsn_;
  TimePoint last_check_time_;
  std::uint64_t check_interval_bytes_ = 0;
  std::size_t target_count_ = 1;
  std::vector<std::jthread> threads_;
};

}  // namespace sitelog::log
