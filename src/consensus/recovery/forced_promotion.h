// The conditions of `sitelog promote --accept-data-loss`. It gives up only the log of the nodes that the
// operator names as destroyed.
#pragma once

#include "base/result.h"
#include "consensus/operations.pb.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Fails if a node that `operation` names as destroyed is no member, or may be running.
Result<> check_destroyed_nodes(const RecoveryContext& context, const Operation& operation);

// Replaces the recovery quorum.
Result<RecoveryEnd> choose_forced_end(const RecoveryContext& context, const NodeReports& reports,
                                      const Operation& operation);

}  // namespace sitelog::consensus
