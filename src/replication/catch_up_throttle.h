#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/rate_meter.h"
#include "base/types.h"

namespace sitelog::replication {

// Returns the most bytes per second that a catch-up may take. `min_rate` is that of the CatchUpThrottle.
std::uint64_t compute_catch_up_limit(std::uint64_t configured_rate, std::uint64_t min_rate);

// Makes catch-ups yield to commits. The primary measures the delay from an append to its commit, and lowers
// the rate of every catch-up that commits do not wait for while that delay is above its usual value. So it
// needs no knowledge of which disk, link or processor they share. See journal/decisions/catch-up-yielding.md.
class CatchUpThrottle {
 public:
  enum class Demand : std::uint8_t {
    kNone,          // No standby has a backlog.
    kBackfill,      // None has, but one copies old payloads, which need not outrun the log.
    kPaced,         // Some have, and commits do not wait for them.
    kPacedRebuild,  // The same, and one of them copies a checkpoint.
    kAwaited,       // Commits wait for a catch-up, so all others get the minimum.
  };

  // The rate stays within compute_catch_up_limit of `max_rate`, and may raise the commit delay by
  // `tolerated_delay`.
  CatchUpThrottle(std::uint64_t max_rate, Duration tolerated_delay)
      : max_rate_(static_cast<double>(max_rate)), tolerated_delay_(tolerated_delay) {}

  void record_append(Lsn end_lsn, TimePoint now);
  void record_commit(Lsn commit_lsn, TimePoint now);
  // Call it every tick. Returns whether the rate was lowered.
  bool update(Demand demand, Lsn end_lsn, TimePoint now);

  // In bytes per second. Except for a backfill or a lower limit, it exceeds the log's own rate, so every
  // catch-up ends.
  std::uint64_t get_rate() const;
  double get_min_rate() const;
  bool has_demand() const { return demand_ != Demand::kNone; }

 private:
  struct TimedFrame {
    Lsn end_lsn;
    TimePoint append_time;
  };

  // Ends the current interval. Returns its commit delay, or nothing if the primary was idle.
  std::optional<Duration> take_interval_delay(TimePoint now);
  void update_baseline_latency(Duration delay, bool has_other_cause);
  void detect_overload(Duration delay, bool is_at_min_rate, TimePoint now);
  Duration get_max_delay(TimePoint now) const;

  double max_rate_;
  Duration tolerated_delay_;
  Demand demand_ = Demand::kNone;
  double rate_ = 0;
  bool has_yielded_ = false;  // In this catch-up.
  RateMeter log_rate_;

  std::deque<TimedFrame> timed_frames_;  // Not committed yet.
  std::vector<Duration> delays_;         // Of the current interval.
  TimePoint next_sample_time_;
  TimePoint interval_end_time_;
  std::optional<Duration> baseline_latency_;

  // Of the last intervals: the delay if it was too long even at the minimum rate, and otherwise zero.
  std::deque<Duration> excess_delays_;
  Duration overload_delay_{};  // Replaces a lower usual delay until `overload_end_time_`.
  TimePoint overload_end_time_;
};

}  // namespace sitelog::replication
