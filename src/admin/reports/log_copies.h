// Answers whether another site holds every confirmed write.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Returns why the running nodes of `members` do not hold the confirmed log and the old payloads in two sites,
// or an empty string. `members` may differ from those of `state.membership`, which must be set.
std::string find_missing_site_copy(const ClusterState& state, std::span<const rule::Member> members);

// Returns which of the members `names` has old payloads that no other running member has, or an empty string.
std::string find_last_payload_holder(const ClusterState& state, const std::vector<std::string>& names);

// Returns how the loss of one site can lose past or future confirmed writes, or an empty string. Requires
// `state.membership`.
std::string find_current_site_loss_risk(const ClusterState& state);

}  // namespace sitelog::admin
