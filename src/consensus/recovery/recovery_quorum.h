// Step 4 of recovery: whether the reports account for every confirmed write.
#pragma once

#include <optional>

#include "consensus/recovery/recovery_plan.h"

namespace sitelog::consensus {

// Returns the record's voters, and those that the primary may have added by an amendment in `reports`.
rule::NodeSet find_possible_voters(const RecoveryContext& context, const NodeReports& reports);

// Returns the epoch's last commit LSN if most witnesses of a freeze report it, so that it can never end.
std::optional<Lsn> find_frozen_commit_lsn(const NodeReports& reports);

// Whether that freeze holds even if the disk of one witness was rolled back while no monitor observed it.
bool is_certainly_frozen(const RecoveryContext& context, const NodeReports& reports);

// Fails, naming the nodes that are awaited.
Result<> check_recovery_quorum(const RecoveryContext& context, const NodeReports& reports);

}  // namespace sitelog::consensus
