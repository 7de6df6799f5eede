#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/types.h"

namespace sitelog::consensus {

// Chooses the log time of a primary's frames. Times are Unix microseconds. Reads no clock itself.
//
// Invariants, in order of priority:
// 1. Log time never decreases, so one wrong frame is permanent.
// 2. It is within kMaxSkew of the median of all standbys' clocks, if the reported clocks determine that. The
//    first frame waits until they do, or until no further report can be expected.
// 3. Otherwise it leads by at most kMaxSkew what half of all members' clocks show, or the slowest clock if
// fewer
//    answer. So no minority of the members moves it ahead while one correct clock answers.
// 4. It trails the median of the reported clocks and the primary's by at most kMaxSkew.
// Within those bounds it is the primary's clock.
class LogClock {
 public:
  static constexpr Duration kMaxSkew = std::chrono::seconds(1);
  // The median counts as determined if the unreported clocks can move log time by at most this much.
  static constexpr Duration kMaxUncertainty = std::chrono::milliseconds(100);
  // A clock that was set back counts with its old time for one or two of these.
  static constexpr Duration kSampleWindow = std::chrono::seconds(5);
  // The clock of a standby no longer counts once the cluster has been writable without it for this long.
  static constexpr Duration kMaxSampleAge = std::chrono::minutes(1);
  // While the median is undetermined, the first frame waits this long after the last new clock.
  static constexpr Duration kReportTimeout = std::chrono::seconds(1);

  explicit LogClock(std::size_t member_count) : members_(member_count) {}

  // `log_time_us` is at least that of every frame in the log.
  void raise_time(std::int64_t log_time_us) { log_time_us_ = std::max(log_time_us_, log_time_us); }
  // The member's clock showed `clock_us` at some time before `now`.
  void record_standby_clock(std::size_t member_index, std::int64_t clock_us, TimePoint now);
  // While the reported clocks agree, no frame waits for a standby that is known to be down.
  void set_down(std::size_t member_index, bool is_down) { members_[member_index].is_down = is_down; }
  // Takes the recorded clocks into account. Call it on every tick, and after each report until is_ready().
  // `can_commit` is false while the standbys that answer could not commit a frame.
  void update_median(std::int64_t own_clock_us, bool can_commit, TimePoint now);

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
  struct Member {
    std::optional<Samples> samples;
    bool is_down = false;
  };

  std::size_t get_standby_count() const { return members_.size() - 1; }
  bool is_median_determined(std::int64_t own_offset_us) const;
  // Returns the highest offset that half of all members' clocks have reached, or else the lowest known one.
  std::int64_t find_supported_offset_us(std::int64_t own_offset_us) const;

  std::vector<Member> members_;           // The primary's entry stays empty.
  std::vector<std::int64_t> offsets_us_;  // Of the standbys that count, in ascending order.
  TimePoint new_clock_time_;              // When a standby without samples last reported.
  TimePoint outage_time_;                 // When `can_commit` was last false.
  std::int64_t log_time_us_ = 0;
  bool is_ready_ = false;
};

}  // namespace sitelog::consensus
