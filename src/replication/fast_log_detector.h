#pragma once

#include <algorithm>
#include <cstdint>

#include "base/timing.h"
#include "base/types.h"

namespace sitelog::replication {

// Detects within milliseconds that the log grows so fast that the CPU cost of each chunk matters more than
// its delay. A path's own rate would not do: it lags by a second, and a site's standbys share the log. See
// journal/decisions/batched-replication.md.
//
// The log is fast while it is more than kMaxExcessBytes ahead of one that grows by kMinBytesPerSecond.
class FastLogDetector {
 public:
  static constexpr double kMinBytesPerSecond = 128 * kMiB;
  static constexpr double kMaxExcessBytes = 6 * kMiB;

  // The ranges may repeat, and may have gaps, as on a standby that forwards every other chunk.
  void record_range(std::uint64_t offset, std::uint64_t end_offset, TimePoint now) {
    if (end_offset <= end_offset_) return;
    // A larger gap is log that this process has not had to send.
    const std::uint64_t new_bytes = std::min(end_offset - end_offset_, 2 * (end_offset - offset));
    excess_bytes_ = std::min(get_excess_bytes(now) + static_cast<double>(new_bytes), 1.5 * kMaxExcessBytes);
    end_offset_ = end_offset;
    update_time_ = now;
  }

  bool is_log_fast(TimePoint now) const { return get_excess_bytes(now) > kMaxExcessBytes; }

 private:
  double get_excess_bytes(TimePoint now) const {
    return std::max(0.0, excess_bytes_ - kMinBytesPerSecond * to_seconds(now - update_time_));
  }

  std::uint64_t end_offset_ = 0;
  double excess_bytes_ = 0;
  TimePoint update_time_;
};

}  // namespace sitelog::replication
