#pragma once

#include <algorithm>
#include <utility>

#include "base/timing.h"
#include "consensus/replica/replica_host.h"

namespace sitelog::consensus {

// Tracks what a node's readable state lacks: log that its earlier processes acknowledged, and commits that it
// has stopped catching up with.
class ReadBounds {
 public:
  // A node is trusted while it is registered and not suspect. `commit_lsn` is the highest that it knows of.
  void update(const ReplicaStorage& storage, bool is_trusted, Lsn commit_lsn, TimePoint now) {
    // A node becomes trusted only once its log has all that it acknowledged. Afterwards, the end of the log
    // falls below that LSN only when a new epoch voids the difference.
    const bool was_trusted = std::exchange(is_trusted_, is_trusted);
    if (is_trusted)
      inherited_lsn_ = std::min(was_trusted ? inherited_lsn_ : Lsn::max(), storage.get_end_lsn());
    visible_stall_.update(std::min(storage.get_commit_lsn(), storage.get_replayed_lsn()), commit_lsn, now);
  }

  // See the fields of ServingState.
  Lsn get_inherited_lsn() const { return inherited_lsn_; }
  bool is_stalled() const { return visible_stall_.is_stalled(); }

 private:
  bool is_trusted_ = false;
  Lsn inherited_lsn_;
  StallDetector visible_stall_;
};

}  // namespace sitelog::consensus
