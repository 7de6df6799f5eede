#pragma once

#include "base/result.h"
#include "consensus/operations.pb.h"
#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

struct ApprovedOperation {
  Operation operation;  // With the conditions of its approval, which the recovery enforces.
  OperationResult expected_result;
};

// Probes an operator's request. Fails with the reason if it is refused.
Result<ApprovedOperation> check_operation(const RecoveryContext& context, const Operation& operation);

// Whether the heartbeats in `context` may be older than the view in which the operator saw writes flow.
bool is_view_outdated(const RecoveryContext& context, const Operation& operation);

// Returns the result of activating `plan`, which was made from `reports`, without its epoch.
OperationResult make_operation_result(const RecoveryContext& context, const NodeReports& reports,
                                      const RecoveryPlan& plan);

}  // namespace sitelog::consensus
