#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/timing.h"
#include "base/types.h"

namespace sitelog::consensus {

// Decides whether one lag of the standbys justifies a limit on the log's rate, and which. It does so only
// if the load has added more than `max_lag_bytes` to the lag, and if a limit can stop that growth.
class LagLimit {
 public:
  // A standby that stays below `guaranteed_rate` for this long has failed: no permitted limit bounds its lag.
  static constexpr Duration kSlowStandbyTimeout = 10s;

  LagLimit(std::uint64_t max_lag_bytes, std::uint64_t guaranteed_rate)
      : max_lag_bytes_(max_lag_bytes), guaranteed_rate_(guaranteed_rate) {}

  void record_lag(std::uint64_t lag_bytes, Lsn commit_lsn, TimePoint now);

  bool is_exceeded() const { return is_exceeded_; }
  // Bytes per second: `guaranteed_rate`, or a higher load that the standbys have recently kept up with.
  std::uint64_t get_admitted_rate() const;

 private:
  struct Sample {
    std::uint64_t lag_bytes = 0;
    Lsn commit_lsn;
    TimePoint time;
  };

  static constexpr Duration kInterval = 250ms;
  // Longer than kSlowStandbyTimeout, so that a standby that fails slowly never limits the usual load.
  static constexpr std::size_t kRememberedIntervalCount = 15s / kInterval;

  void end_interval(const Sample& sample);

  const std::uint64_t max_lag_bytes_;
  const std::uint64_t guaranteed_rate_;
  std::optional<Sample> last_sample_;
  Sample interval_start_;
  // The part of the lag that the load did not cause: it is from a failure, or from before the promotion.
  std::uint64_t inherited_bytes_ = 0;
  TimePoint slow_standby_deadline_;
  std::array<std::uint64_t, kRememberedIntervalCount> sustained_rates_{};  // A ring buffer.
  std::size_t interval_count_ = 0;
  bool is_exceeded_ = false;
};

}  // namespace sitelog::consensus
