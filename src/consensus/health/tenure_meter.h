#pragma once

#include <algorithm>
#include <utility>

#include "base/timing.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// Measures for how long a primary has had its role, and whether it has been healthy in it. The primary does
// that itself, because a monitor can be paused, restarted or cut off during that time.
class TenureMeter {
 public:
  explicit TenureMeter(TimePoint now) : start_time_(now), update_time_(now) {}

  bool was_healthy() const { return was_healthy_; }

  // Call it every tick, until was_healthy().
  void update(bool is_writable, const NodeHealth& health, TimePoint now) {
    const bool was_paused = now - std::exchange(update_time_, now) >= kMaxHealthyPause;
    const bool is_slow = health.faster_quorum_us() != 0 || health.cpu().is_starved() ||
                         std::ranges::any_of(health.stalls(), &StallSummary::recurring_ms);
    healthy_timer_.update(is_writable && !was_paused && !is_slow, now);
    was_healthy_ |= healthy_timer_.has_held_for(kHealthyDuration);
  }

  void fill_status(PrimaryStatus& status, TimePoint now) const {
    status.set_tenure_ms(to_milliseconds(now - start_time_));
    status.set_was_healthy(was_healthy_);
  }

 private:
  // Slowness that begins with the role is found within this time.
  static constexpr Duration kHealthyDuration = 4s;
  static constexpr Duration kMaxHealthyPause = 1s;

  TimePoint start_time_;
  TimePoint update_time_;
  ConditionTimer healthy_timer_;
  bool was_healthy_ = false;
};

}  // namespace sitelog::consensus
