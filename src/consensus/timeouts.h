// The timeouts that follow from the configured ones. A short `failure_timeout` shortens the heartbeat
// interval.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "config/config.h"

namespace sitelog::consensus {

// A longer interval between two events means that this process was paused, not that its peers were silent.
inline Duration get_pause_threshold(const config::TimeoutConfig& timeouts) {
  return std::min(kPauseThreshold, timeouts.failure_timeout / 2);
}

inline Duration get_disk_stall_timeout(const config::TimeoutConfig& timeouts) {
  return std::min(kStallTimeout, timeouts.failure_timeout - 2 * kTickInterval);
}

}  // namespace sitelog::consensus
