#pragma once

#include "base/result.h"
#include "protocol/operations.pb.h"
#include "protocol/recovery_plan.h"

namespace sitelog::protocol {

// Probes an operator's request. Returns the expected result, or why the request is refused.
Result<OperationResult> check_operation(const RecoveryContext& context, const Operation& operation);

}  // namespace sitelog::protocol
