#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <stop_token>

#include "base/types.h"

namespace sitelog::node {

// Limits the total rate of the connections of one backup or rebuild. Thread-safe.
class CopyPacer {
 public:
  enum class Priority : std::uint8_t { kLow, kHigh };

  // 0 means no limit.
  void set_rate_limit(std::uint64_t bytes_per_second) { rate_limit_ = bytes_per_second; }
  bool has_rate_limit() const { return rate_limit_ != 0; }

  // Blocks until a chunk of `byte_count` bytes may be requested, or `stop_token` is triggered.
  void wait_for_rate_limit(std::uint64_t byte_count, Priority priority, const std::stop_token& stop_token);

 private:
  std::atomic<std::uint64_t> rate_limit_ = 0;
  std::mutex mutex_;
  std::condition_variable_any stopped_;
  TimePoint last_chunk_time_;  // Guarded by mutex_, as are the next members.
  std::uint64_t last_chunk_bytes_ = 0;
  int high_priority_waiter_count_ = 0;
};

}  // namespace sitelog::node
