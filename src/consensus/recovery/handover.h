#pragma once

#include <optional>

#include "consensus/operations.pb.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Returns a recovery that replaces a primary which has been told to stop, if the other members can accept
// writes without it, and a switchover to the best of them would be approved.
std::optional<Operation> find_handover(const RecoveryContext& context);

}  // namespace sitelog::consensus
