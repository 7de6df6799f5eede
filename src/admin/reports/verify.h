#pragma once

#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

struct ReplicaDigest {
  std::string name;
  Result<node::GetDigestResponse> digest;
};

// Fetches every member's digests at one committed LSN, while writes continue. With `allows_damaged_log`, each
// omits the frames that no member can repair.
std::vector<ReplicaDigest> fetch_digests(const ClusterClient& client,
                                         const consensus::Configuration& configuration, Duration timeout,
                                         bool allows_damaged_log);

// Succeeds if every replica answered, all are equal and money is conserved on each.
Report compare_digests(const std::vector<ReplicaDigest>& replicas);

}  // namespace sitelog::admin
