#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Asks every member, because they retain different amounts of log. Fails unless confirm_history succeeds.
// Requires `monitor_state.membership`.
Result<Report> run_audit(const ClusterClient& client, const ClusterState& monitor_state,
                         const std::string& transfer_id);

// Returns the most complete of `audits`, which are by member index, whose position is in the record's
// history. Only the primary can say that a transfer is absent.
Result<node::AuditResponse> choose_audit(const ClusterState& state,
                                         const std::vector<Result<node::AuditResponse>>& audits);

// Fails if the transfer is absent, or if the recorded acknowledgements do not satisfy the rule.
Result<Report> report_audit(const ClusterState& state, const std::string& transfer_id,
                            const node::AuditResponse& audit);

}  // namespace sitelog::admin
