// Derives what some locations can restore from their own objects. No other code may decide that.
//
// Invariants:
// - A restore succeeds for each cut of a returned range, unless the content of a listed object is damaged.
//   Only `archive verify` reads that content, and it passes what it finds as ScanOptions::ignored_names.
// - A failed request never counts as a missing or damaged object.
#pragma once

#include <optional>

#include "archive/format/checkpoint.h"
#include "archive/format/stored_log.h"
#include "consensus/record/history.h"

namespace sitelog::archive {

// The cuts from `first_lsn` to `last_lsn`, both included, that a replay from one base reaches.
struct RestorableRange {
  std::optional<CheckpointName> checkpoint;  // Without one, the replay starts at LSN 0.
  Lsn first_lsn;
  Lsn last_lsn;
  // Log before the checkpoint that it may need for payloads, and that neither it nor an object has. A restore
  // then names those payloads as lost, so a new checkpoint is due.
  LsnRanges missing_log;
  bool operator==(const RestorableRange&) const = default;
};

struct RejectedCheckpoint {
  CheckpointName name;
  std::string reason;
};

struct Restorability {
  // Returns the newest range that has `cut_lsn`, if possible one without `missing_log`, or null.
  const RestorableRange* find_range(Lsn cut_lsn) const;
  // Returns the union of `ranges`. Here the end of a range is a restorable cut too.
  LsnRanges list_cuts() const;

  std::string defect;  // Why nothing is restorable, if the branch object or the cluster record is missing.
  Lsn start_lsn;       // Of the archive.
  Lsn end_lsn;         // Of the last log object.
  std::vector<RestorableRange> ranges;  // Newest base first. They can overlap.
  // Complete checkpoints beyond `end_lsn`, newest first. Each becomes a base when the log reaches it.
  std::vector<CheckpointName> pending_checkpoints;
  std::vector<RejectedCheckpoint> rejected_checkpoints;  // Newest first, without those of another history.
};

struct RestorabilityQuery {
  // The cut of interest. Later checkpoints and later log are not examined. The default is the archive's end.
  std::optional<Lsn> cut_lsn;
  // Otherwise the search ends at the newest complete base of that cut, or at the missing log before the cut.
  // That costs one listing of the objects since that base, one of its month's chunks, and the uncached
  // headers.
  bool lists_all_ranges = false;
  // For a caller that has read the log objects back itself. It replaces their scan, and may end at
  // Lsn::max().
  std::optional<LsnRanges> verified_log;
};

// Keep the object between calls, because it caches the headers of log objects. Not thread-safe.
class RestorabilityScanner {
 public:
  // With several locations, the result is what a restore from all of them together reaches.
  RestorabilityScanner(const Locations& locations, const BranchId& branch, const ScanOptions& options = {})
      : locations_(locations),
        branch_(branch),
        ignored_names_(options.ignored_names),
        log_(locations, options) {}

  // Blocks. An error means that the answer is unknown. A failed read of a manifest is one only if no other
  // base has the cut of interest.
  Result<Restorability> find_restorable_ranges(const RestorabilityQuery& query = {});
  // Makes later calls reject a checkpoint that has failed to load.
  void ignore_checkpoint(const CheckpointName& name) { ignored_names_.insert(format_manifest_name(name)); }

 private:
  const Locations locations_;
  const BranchId branch_;
  std::set<std::string> ignored_names_;
  StoredLogScanner log_;
};

}  // namespace sitelog::archive
