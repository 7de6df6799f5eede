#pragma once

#include <optional>

#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Returns the wait if the longest log is on nodes that can neither commit by themselves nor supply it: their
// stores are corrupt, and a frame that the other nodes need is damaged or trimmed. For reports only.
std::optional<RecoveryWait> find_unusable_holders(const RecoveryContext& context);

}  // namespace sitelog::consensus
