// Checks that the record which a command has fetched is still the cluster's.
#pragma once

#include "admin/cluster_state.h"

namespace sitelog::admin {

// Succeeds if the epoch of `state` had not been replaced at some time during the call. No view proves that:
// a process that was paused or is cut off does not know that it is outdated.
Result<> confirm_epoch(const ClusterClient& client, const ClusterState& state);

// The same, but if the primary does not confirm the epoch, etcd may. Requires `state.membership`.
Result<> confirm_history(const ClusterClient& client, const ClusterState& state);

}  // namespace sitelog::admin
