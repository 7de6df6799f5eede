// Checks that stored log belongs to a history.
#pragma once

#include "base/result.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {

// Consecutive frames of one epoch.
struct EpochRange {
  Epoch epoch{};
  Lsn start_lsn;
  Lsn end_lsn;
  std::uint64_t claim_id = 0;  // 0 for frames of releases before 0.4.0.
};

// Returns an error unless `history` has the epoch and the claim id of `range` throughout `range`.
Result<> check_epoch_range(const EpochRange& range, const History& history);

}  // namespace sitelog::consensus
