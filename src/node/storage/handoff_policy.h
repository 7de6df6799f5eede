#pragma once

#include <optional>

#include "base/timing.h"
#include "base/types.h"

namespace sitelog::node {

// Decides whether a standby's core thread hands its flushes and its replay to other threads. Each handoff
// costs a wake-up, so it pays only once the core thread approaches saturation. Not thread-safe. See
// journal/decisions/standby-data-path.md.
//
// The handoff lowers the utilization that started it. So it ends on the log's rate, and not on that
// utilization, which would make the two modes alternate under a constant load.
class HandoffPolicy {
 public:
  static constexpr Duration kSampleInterval = 100ms;
  static constexpr double kMaxInlineUtilization = 0.7;
  // Below that utilization, the handoff ends at this fraction of the rate at which it started.
  static constexpr double kEndRateFraction = 0.7;
  // It always ends at this rate, because other work, such as serving a catch-up, may have started it.
  static constexpr double kMinEndBytesPerSecond = 128e6;

  // Call it periodically. `run_time` is the total CPU time of the core thread.
  void record_sample(TimePoint now, Duration run_time, Lsn end_lsn);
  bool is_handoff_active() const { return end_bytes_per_second_.has_value(); }

 private:
  struct Sample {
    TimePoint time;
    Duration run_time;
    Lsn end_lsn;
  };

  std::optional<Sample> last_sample_;
  std::optional<double> end_bytes_per_second_;
};

}  // namespace sitelog::node
