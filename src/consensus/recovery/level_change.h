#pragma once

#include <string>

#include "base/result.h"
#include "consensus/operations.pb.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Fails if `operation` lowers the feature level, or raises it to one that some member or monitor does not
// report as supported. `monitor_name` is the monitor that decides.
//
// This protects availability only. A process that is replaced by an older one after its last status never
// adopts the new record, so it acknowledges nothing of the new level.
Result<> check_level_change(const RecoveryContext& context, const std::string& monitor_name,
                            const Operation& operation);

}  // namespace sitelog::consensus
