// A node that has moved is refused until the record has its address, and a recovery may need that node's
// report. So while no recovery can run, a change of addresses alone is written to etcd within the epoch.
#pragma once

#include "admin/cluster_state.h"
#include "admin/report.h"
#include "consensus/operations.pb.h"

namespace sitelog::admin {

// Whether `operation` changes only addresses, and the cluster has no primary and can promote none.
bool needs_direct_address_change(const ClusterState& state, const consensus::Operation& operation);

// Requires that each moved node answers at its new address. Fails if one still answers at its old address.
Result<Report> change_addresses_directly(const ClusterClient& client, const ClusterState& state,
                                         const consensus::Operation& operation);

}  // namespace sitelog::admin
