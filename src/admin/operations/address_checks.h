// What the operator's host checks about new addresses, because the active monitor cannot see it.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Fails if `operation` gives a node other addresses than its own file does. Sets its `unverified_nodes`, on
// which the monitor lets no write depend. Returns a warning for each that answers, or is a member already.
Result<std::vector<std::string>> check_new_addresses(const ClusterClient& client, const ClusterState& state,
                                                     consensus::Operation& operation);

}  // namespace sitelog::admin
