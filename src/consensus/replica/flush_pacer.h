#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/types.h"

namespace sitelog::consensus {

// Finds the members whose flushes finish long before the commit, such as those in the primary's site when the
// rule needs another site. They can flush less often without delaying a commit, which saves disk operations.
// No member acknowledges an unflushed LSN because of it, so safety does not depend on this class.
//
// It times one frame at a time. A member's slack is the shortest delay to a commit minus the shortest delay
// to that member's flush. Minima are used because a flush interval does not raise them. See
// journal/decisions/commit-latency.md.
class FlushPacer {
 public:
  FlushPacer(std::size_t member_count, Duration max_interval);

  void record_append(Lsn end_lsn, TimePoint now);
  void record_flush(std::size_t index, Lsn flushed_lsn, TimePoint now);
  void record_commit(Lsn commit_lsn, TimePoint now);

  // Returns half the member's slack in the last completed window, at most `max_interval`.
  Duration get_flush_interval(std::size_t index) const { return intervals_[index]; }
  // Returns the time for which the primary may hold the member's frames. It is shorter than the flush
  // interval, because it also delays the commit LSN that reads on that member wait for.
  Duration get_send_interval(std::size_t index) const { return intervals_[index] / 2; }

 private:
  struct TimedFrame {
    Lsn end_lsn;
    TimePoint append_time;
  };

  const Duration max_interval_;
  std::optional<TimedFrame> timed_frame_;
  TimePoint window_end_;
  Duration min_commit_delay_ = Duration::max();
  std::vector<Duration> min_flush_delays_;
  std::vector<Duration> intervals_;
};

}  // namespace sitelog::consensus
