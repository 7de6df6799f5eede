// What the operator's host checks before it submits an operation, because the active monitor cannot see it.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Fails if this host or any monitor reaches a primary that commits, or a whole commit set of which the active
// monitor reaches, and so can fence, no node. Another primary that only this host reaches could resume later,
// so it is made to resign, once the monitor has approved a dry run of `operation`, a forced promotion.
// Sets the `observed_nodes` and `unreachable_nodes` of `operation`.
Result<> depose_old_primary(const ClusterClient& client, const ClusterState& state,
                            consensus::Operation& operation);

// Fails if `operation` gives a node other addresses than its own file does. Sets its `unverified_nodes`, on
// which the monitor lets no write depend. Returns a warning for each that answers, or is a member already.
Result<std::vector<std::string>> check_new_addresses(const ClusterClient& client, const ClusterState& state,
                                                     consensus::Operation& operation);

}  // namespace sitelog::admin
