// Protocol timers. They affect only how fast the cluster reacts; safety depends on none of them.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/peer_state.h"
#include "base/types.h"

namespace sitelog {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// How often a host calls handle_tick.
inline constexpr Duration kTickInterval = 20ms;
// A longer interval between two events means that this process was paused, not that its peers were silent.
inline constexpr Duration kPauseThreshold = 500ms;
// A peer that has been silent for this many heartbeats is unreachable.
inline constexpr int kMissedHeartbeatLimit = 10;
// A disk, a replay, a standby or a recovery that has work but makes no progress for this long is stalled.
inline constexpr Duration kStallTimeout = 2s;
// A congested link can take seconds to deliver one message, and asking again would add to its queue.
inline constexpr Duration kLinkStallTimeout = 10s;

constexpr std::uint64_t to_milliseconds(Duration duration) {
  return static_cast<std::uint64_t>(std::chrono::duration_cast<std::chrono::milliseconds>(duration).count());
}

// Measures for how long a condition has held without interruption.
class ConditionTimer {
 public:
  void update(bool is_true, TimePoint now) {
    if (!is_true || !is_true_) start_time_ = now;
    is_true_ = is_true;
    last_time_ = now;
  }
  void reset() { is_true_ = false; }
  // The last `duration` does not count, because this process was paused.
  void skip_pause(Duration duration) {
    start_time_ += duration;
    last_time_ += duration;
  }
  Duration get_duration() const { return is_true_ ? last_time_ - start_time_ : Duration{}; }
  bool has_held_for(Duration duration) const { return is_true_ && last_time_ - start_time_ >= duration; }

 private:
  bool is_true_ = false;
  TimePoint start_time_;
  TimePoint last_time_;
};

// Detects a position that has stopped short of its target.
class StallDetector {
 public:
  void update(Lsn lsn, Lsn target_lsn, TimePoint now) {
    timer_.update(lsn < target_lsn && lsn == last_lsn_, now);
    last_lsn_ = lsn;
  }
  void reset() { timer_.reset(); }
  bool is_stalled(Duration timeout = kStallTimeout) const { return timer_.has_held_for(timeout); }

 private:
  Lsn last_lsn_;
  ConditionTimer timer_;
};

// Detects a copy of a checkpoint whose remaining bytes have stopped changing.
class RebuildStallDetector {
 public:
  // `remaining_bytes` is unset while there is no such copy.
  void update(std::optional<std::uint64_t> remaining_bytes, TimePoint now) {
    timer_.update(remaining_bytes && remaining_bytes == last_remaining_bytes_, now);
    last_remaining_bytes_ = remaining_bytes;
  }
  void reset() { timer_.reset(); }
  bool is_stalled() const { return timer_.has_held_for(kLinkStallTimeout); }

 private:
  std::optional<std::uint64_t> last_remaining_bytes_;
  ConditionTimer timer_;
};

}  // namespace sitelog
