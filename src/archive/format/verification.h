// Checks every object of a history in every location, and repairs it from another location.
#pragma once

#include <map>
#include <optional>

#include "archive/format/branch.h"
#include "base/lsn_ranges.h"

namespace sitelog::archive {

// The end of a log object and its chain hash.
struct ChainPoint {
  Lsn lsn;
  Sha256 chain{};
};

struct VerificationOptions {
  Lsn get_due_lsn(std::size_t index) const { return due_lsns.empty() ? Lsn::max() : due_lsns[index]; }

  BranchId branch;
  // From the cluster's log. Without it, the last object is trusted, and its loss everywhere goes unnoticed.
  std::optional<ChainPoint> head;
  LsnRanges gaps;  // An object in one never counted. Without `head`, the checkpoints' manifests supply them.
  // By location: the end of the log that it must hold already. Empty means all of it.
  std::vector<Lsn> due_lsns;
  bool should_repair = true;
  bool is_archiving = false;  // The cluster is about to upload more log.
};

struct ObjectProblem {
  std::string url;  // Empty if it concerns every location.
  std::string subject;
  std::string description;
  bool is_repaired = false;
  bool is_unreadable = false;  // A request failed, so the object may be intact.
};

struct VerificationReport {
  std::uint64_t object_count = 0;  // Of the copies that were valid.
  std::uint64_t byte_count = 0;
  Lsn start_lsn;
  Lsn end_lsn;
  std::vector<ObjectProblem> problems;
  std::map<std::string, LsnRanges>
      restorable_cuts;  // By URL, as in Restorability::list_cuts. Absent if unknown.
};

// Fails only if a listing fails, or if no location has a valid branch object.
Result<VerificationReport> verify_archive(const Locations& locations, const VerificationOptions& options);

}  // namespace sitelog::archive
