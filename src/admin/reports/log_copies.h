// Answers whether another site holds every confirmed write.
#pragma once

#include <span>
#include <string>

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Returns why the running nodes of `members` do not hold the confirmed log in two sites, or an empty string.
// `members` may differ from those of `state.membership`, which must be set.
std::string find_missing_site_copy(const ClusterState& state, std::span<const rule::Member> members);

// Returns how the loss of one site can lose past or future confirmed writes, or an empty string. Requires
// `state.membership`.
std::string find_current_site_loss_risk(const ClusterState& state);

}  // namespace sitelog::admin
