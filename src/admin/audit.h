#pragma once

#include <string>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// Asks every member, because they retain different amounts of log, and returns the most complete answer.
// Only the primary can say that a transfer is absent. Requires `state.membership`.
Result<node::AuditResponse> fetch_audit(const ClusterClient& client, const ClusterState& state,
                                        const std::string& transfer_id);

// Fails if the transfer is absent, or if the recorded acknowledgements do not satisfy the rule.
Result<Report> report_audit(const ClusterState& state, const std::string& transfer_id,
                            const node::AuditResponse& audit);

}  // namespace sitelog::admin
