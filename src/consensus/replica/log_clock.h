#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"

namespace sitelog::consensus {

// Chooses the log time of a primary's frames. Times are Unix microseconds. Reads no clock itself.
//
// Invariants, in order of priority:
// 1. Log time never decreases.
// 2. It leads the median of the standbys' clocks by at most kMaxSkew.
// 3. It trails the median of all clocks by at most kMaxSkew.
// Within those bounds it is the primary's clock.
class LogClock {
 public:
  static constexpr Duration kMaxSkew = std::chrono::seconds(1);
  // A clock that was set back counts with its old time for one or two of these.
  static constexpr Duration kSampleWindow = std::chrono::seconds(5);
  // The clock of a standby that has been silent for this much longer than another no longer counts.
  static constexpr Duration kMaxSampleAge = std::chrono::minutes(1);
  // If the first standby's clock and the primary's disagree, frames wait this long for a third clock.
  static constexpr Duration kThirdClockTimeout = std::chrono::seconds(1);

  explicit LogClock(std::size_t member_count) : standbys_(member_count) {}

  // `log_time_us` is at least that of every frame in the log.
  void raise_time(std::int64_t log_time_us) { log_time_us_ = std::max(log_time_us_, log_time_us); }
  // The member's clock showed `clock_us` at some time before `now`.
  void record_standby_clock(std::size_t member_index, std::int64_t clock_us, TimePoint now);
  // Takes the recorded clocks into account. Call it on every tick, and after each report until is_ready().
  void update_median(std::int64_t own_clock_us, TimePoint now);

  // No frame may be written before this holds, because too few clocks would bound its time.
  bool is_ready() const { return is_ready_; }
  std::int64_t advance_time(std::int64_t own_clock_us, TimePoint now);

 private:
  // A clock less the steady clock. Delay only lowers a sample, so the highest recent one is the best.
  struct Samples {
    std::int64_t max_offset_us = 0;
    std::int64_t previous_max_offset_us = 0;
    TimePoint window_start_time;
  };

  std::vector<std::optional<Samples>> standbys_;
  std::vector<std::int64_t> offsets_us_;  // Of the standbys that count, in ascending order.
  std::int64_t log_time_us_ = 0;
  bool is_ready_ = false;
};

}  // namespace sitelog::consensus
