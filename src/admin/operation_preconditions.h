// What the operator's host checks before it submits an operation, because the active monitor cannot see it.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Fails if this host or any monitor reaches a primary that commits, or a whole commit set of which the active
// monitor reaches, and so can fence, no node. Another primary that only this host reaches could resume later,
// so it is made to resign, once the monitor has approved a dry run of `operation`, a forced promotion.
Result<> depose_old_primary(const ClusterClient& client, const ClusterState& state,
                            const consensus::Operation& operation);

// Fails if `configuration` gives a node other addresses than its own file does, or if writes could depend on
// a new or moved member that does not answer at its peer address. Returns a warning for each other such move.
Result<std::vector<std::string>> check_new_addresses(const ClusterClient& client, const ClusterState& state,
                                                     const consensus::Configuration& configuration);

}  // namespace sitelog::admin
