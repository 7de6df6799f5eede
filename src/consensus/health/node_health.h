// Comparing the NodeHealth of different nodes.
#pragma once

#include <algorithm>

#include "base/timing.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// A request, its execution, its flush, its acknowledgement and its reply each wake a thread of the primary.
inline constexpr int kWakeUpsPerCommit = 5;

// Returns the delay that a node's slowest commits would regularly have: its flush, its recurring stalls, or
// its waits for a CPU.
inline Duration estimate_tail_delay(const NodeHealth& health) {
  Duration delay = std::chrono::microseconds(health.flush_us());
  if (health.cpu().is_starved())
    delay = std::max<Duration>(delay, kWakeUpsPerCommit * std::chrono::microseconds(health.cpu().delay_us()));
  for (const StallSummary& stalls : health.stalls()) {
    if (stalls.count() > 1)
      delay =
          std::max<Duration>(delay, std::chrono::milliseconds(stalls.recurring_ms() / (stalls.count() - 1)));
  }
  return delay;
}

// The margin covers the noise between healthy nodes, so that the operator's priorities decide among those.
inline bool is_clearly_slower(Duration tail_delay, Duration best_tail_delay) {
  return tail_delay > 3 * best_tail_delay + 5ms;
}

}  // namespace sitelog::consensus
