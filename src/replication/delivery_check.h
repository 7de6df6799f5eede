#pragma once

#include <cstdint>

#include "base/mutation.h"
#include "base/timing.h"

namespace sitelog::replication {

// Decides whether a path is blocked: it delivers no log, although small packets may pass, as with a wrong
// MTU. It counts ticks, so a pause of this process blocks no path.
//
// Invariant: only the delivery of a chunk of `test_bytes` unblocks a path. While a path is blocked and
// connected, such a test chunk is due or in flight, so the verdict does not outlast its cause.
class DeliveryCheck {
 public:
  explicit DeliveryCheck(std::uint64_t test_bytes) : test_bytes_(test_bytes) {}

  bool is_blocked() const { return stalled_tick_count_ >= kStallTimeout / kTickInterval; }
  std::uint64_t get_test_bytes() const { return test_bytes_; }

  void record_delivery(std::uint64_t chunk_bytes) {
    if (chunk_bytes >= test_bytes_) has_sent_test_ = false;
    if (chunk_bytes >= test_bytes_ || (chunk_bytes != 0 && !is_blocked())) stalled_tick_count_ = 0;
  }
  // A blocked flow ends its session. If that unblocked the path, the same failover would repeat for ever.
  void handle_session_change() {
    has_sent_test_ = false;
    if (is_mutated("unblock_path_on_reconnect")) stalled_tick_count_ = 0;
  }
  // Call it at each tick of a connected path. Returns whether to send a test chunk now. `is_suspected` asks
  // for a test of a path that is not blocked.
  bool handle_tick(bool has_data_in_flight, bool is_suspected, TimePoint now) {
    if (has_data_in_flight && !is_blocked()) ++stalled_tick_count_;
    const bool is_due =
        is_blocked() ? !is_mutated("never_test_blocked_path") : is_suspected && now >= next_test_time_;
    if (has_sent_test_ || !is_due) return false;
    next_test_time_ = now + kLinkStallTimeout;
    return has_sent_test_ = true;
  }

 private:
  const std::uint64_t test_bytes_;
  std::int64_t stalled_tick_count_ = 0;  // With data in flight, since the last delivery.
  bool has_sent_test_ = false;
  TimePoint next_test_time_;
};

}  // namespace sitelog::replication
