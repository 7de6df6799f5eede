// Decides which checkpoints a location needs, from what RestorabilityScanner derives. The methods block.
//
// Invariants:
// - A checkpoint is due whenever no restore from the location alone would reach the next log object.
// - A location gets each checkpoint of another one that makes an earlier time restorable.
#pragma once

#include <set>

#include "archive/format/restorable_ranges.h"
#include "archive/state/archive_state.h"

namespace sitelog::archive {

// Returns the log that no object of `state` holds or will hold.
LsnRanges list_unarchived_ranges(const ArchiveState& state);

struct CheckpointAssessment {
  bool is_due(std::int64_t unix_time_ms, Duration interval) const;

  // The newest checkpoint of the branch from which a replay can reach all later log. If it is beyond the
  // location's end, it has not been examined yet.
  std::optional<CheckpointName> newest;
  std::int64_t time_ms = 0;  // The last time of such a checkpoint that is not in the future, or 0.
  // For CheckpointUpload: the newest checkpoint, and the first after the last gap, which a fill copies.
  std::vector<CheckpointName> earlier_checkpoints;
  std::optional<Lsn> restorable_lsn;  // As in CheckpointReport.
  Lsn min_lsn;                        // Of a new checkpoint.
  std::string defect;                 // As in Restorability. No checkpoint ends it.
};

// For one location and one branch. Not thread-safe.
class CheckpointPlanner {
 public:
  CheckpointPlanner(const std::shared_ptr<ObjectStore>& store, const BranchId& branch,
                    const std::stop_token& stop_token = {})
      : store_(store),
        branch_(branch),
        stop_token_(stop_token),
        scanner_({store}, branch, {.stop_token = stop_token}) {}

  // For both, the location's objects have counted up to `end_lsn`.
  Result<CheckpointAssessment> assess_checkpoints(const ArchiveState& state, Lsn end_lsn,
                                                  std::int64_t unix_time_ms);
  // Returns a checkpoint of `source` that restores an earlier time than any of this location, if there is
  // one.
  Result<std::optional<CheckpointName>> find_missing_checkpoint(const ArchiveState& state, Lsn end_lsn,
                                                                const std::shared_ptr<ObjectStore>& source);
  // No later search of this generation returns `name`.
  void record_copy(const CheckpointName& name) { covered_names_.insert(name); }

 private:
  const std::shared_ptr<ObjectStore> store_;
  const BranchId branch_;
  const std::stop_token stop_token_;
  RestorabilityScanner scanner_;
  std::uint64_t generation_ = 0;
  std::set<CheckpointName> covered_names_;  // In that generation, this location has restored their LSNs.
};

}  // namespace sitelog::archive
