#pragma once

#include <deque>
#include <optional>

#include "archive/state/archive_state.h"
#include "log/log.h"

namespace sitelog::archive {

// When the primary's writes were committed. That decides when an object is cut, and how far an archive lags.
class WriteTimeline {
 public:
  // The most time between a write and the end of its object.
  static constexpr Duration kCutDelay = std::chrono::seconds(2);

  // `start_lsn` is a frame boundary. The log below it counts as one write at `now`.
  WriteTimeline(Lsn start_lsn, TimePoint now);

  // Dates the writes between `end` and the start LSN by their log times, so that a new primary continues
  // their lag. Call it before forget_writes. `log_time_us` is that of the newest frame.
  void record_earlier_writes(const log::Log& log, const ArchivePoint& end, std::int64_t log_time_us,
                             TimePoint now);
  // Inspects only cached frames, and few of them.
  void record_commits(const log::Log& log, Lsn commit_lsn, TimePoint now);
  // Makes a cut due now, unless one has followed `lsn` already.
  void request_cut(Lsn lsn, TimePoint now);
  // Returns true once for the writes since it last did, when the first of them is kCutDelay old.
  bool take_due_cut(TimePoint now);
  // Returns the age of the oldest write beyond `end`, or zero. `log_time_us` is that of the newest frame.
  Duration compute_lag(const ArchivePoint& end, std::int64_t log_time_us, TimePoint now) const;
  void forget_writes(Lsn end_lsn);

 private:
  struct Write {
    Lsn end_lsn;
    TimePoint time;
  };

  std::deque<Write> writes_;  // A sample, in order.
  Lsn known_lsn_;             // `writes_` says nothing about the log below it.
  Lsn inspected_lsn_;
  Lsn cut_lsn_;  // The last cut follows it.
  std::optional<TimePoint> cut_time_;
};

}  // namespace sitelog::archive
