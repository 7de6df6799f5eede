// The last step of verify_archive: valid objects alone do not make a location restorable.
#pragma once

#include <set>

#include "archive/format/checkpoint.h"
#include "archive/format/verification.h"

namespace sitelog::archive {

// What the verification has found missing or damaged in one location, and has not repaired.
struct LocationDamage {
  std::set<std::string> object_names;
  std::vector<CheckpointName> checkpoints;
};

// Adds each location's restorable ranges and their problems to `report`. Copies a checkpoint to a location
// that restores less than another. `damage` has an entry for each location.
//
// Invariant: it advises deleting a manifest only if every request has succeeded, the checkpoint is damaged,
// and the location restores its end without it.
void check_restorability(const Locations& locations, const VerificationOptions& options,
                         const std::vector<LocationDamage>& damage, VerificationReport& report);

}  // namespace sitelog::archive
