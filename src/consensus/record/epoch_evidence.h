#pragma once

#include <algorithm>
#include <cstdint>

#include "base/timing.h"
#include "config/config.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// A silent primary is replaced no earlier than `failure_timeout`, so until then its clients gain nothing by
// leaving. The other bounds cover the heartbeats that a confirmation takes to reach a standby.
inline Duration get_confirmation_timeout(const config::TimeoutConfig& timeouts) {
  return std::max<Duration>({timeouts.failure_timeout, 6 * timeouts.heartbeat_interval, 600ms});
}

// The newest fence epoch that a process knows, and the last time at which no newer one existed.
// It only directs clients; safety never depends on it.
class EpochEvidence {
 public:
  explicit EpochEvidence(TimePoint now) : confirmed_time_(now) {}

  std::uint64_t get_fence_epoch() const { return fence_epoch_; }
  void set_fence_epoch(std::uint64_t fence_epoch, TimePoint now) {
    if (fence_epoch > fence_epoch_) confirm_at(now);
    fence_epoch_ = fence_epoch;
  }

  void confirm_at(TimePoint time) { confirmed_time_ = std::max(confirmed_time_, time); }
  // A relayed confirmation keeps its age, so a group that is cut off cannot keep confirming itself.
  void merge_confirmation(const EpochConfirmation& confirmation, TimePoint now) {
    if (confirmation.fence_epoch() == fence_epoch_)
      confirm_at(now - std::chrono::milliseconds(confirmation.age_ms()));
  }
  EpochConfirmation make_confirmation(TimePoint now) const {
    EpochConfirmation confirmation;
    confirmation.set_fence_epoch(fence_epoch_);
    confirmation.set_age_ms(static_cast<std::uint32_t>(
        std::min<std::uint64_t>(to_milliseconds(now - confirmed_time_), UINT32_MAX)));
    return confirmation;
  }

  bool is_expired(const config::TimeoutConfig& timeouts, TimePoint now) const {
    return now - confirmed_time_ > get_confirmation_timeout(timeouts);
  }

 private:
  std::uint64_t fence_epoch_ = 0;
  TimePoint confirmed_time_;
};

}  // namespace sitelog::consensus
