#pragma once

#include <deque>

#include "base/timing.h"

namespace sitelog::replication {

// A standby that holds everything that was committed this long ago does not lag, whatever the byte count: a
// longer route or a slow flush keeps megabytes in flight under load. See journal/decisions/standby-lag.md.
inline constexpr Duration kMaxCurrentDelay = 1s;

// The commit LSN over the last kMaxCurrentDelay.
class CommitTimeline {
 public:
  void record_commit(Lsn commit_lsn, TimePoint now);

  // Returns the commit LSN at `age` before the last call of record_commit, or that of the first call if it
  // was later. Requires `age` <= kMaxCurrentDelay.
  Lsn get_commit_lsn(Duration age = {}) const;

 private:
  struct Sample {
    Lsn commit_lsn;
    TimePoint time;
  };

  Sample latest_;
  std::deque<Sample> samples_;  // At least half a tick apart.
};

}  // namespace sitelog::replication
