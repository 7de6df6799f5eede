// Replaces a primary that is alive but itself delays commits, if a whole commit set of other nodes is clearly
// better. See journal/decisions/slow-primary.md.
//
// If the load is the cause, the next primary is slow too. So replacements back off exponentially: at once if
// the current primary has never been healthy, and otherwise after a few in a row.
#pragma once

#include <optional>
#include <string>

#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

bool replaces_slow_primary(const EpochEntry& entry);

std::optional<Operation> find_slow_primary_replacement(const RecoveryContext& context);
// Returns ClusterView.slow_primary.
std::string describe_slow_primary(const RecoveryContext& context);

}  // namespace sitelog::consensus
