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

// Fetches every member's digests at one committed LSN, while writes continue.
std::vector<ReplicaDigest> fetch_digests(const ClusterClient& client,
                                         const consensus::Configuration& configuration, Duration timeout);

// Succeeds if every replica answered, all are equal and money is conserved on each.
Report compare_digests(const std::vector<ReplicaDigest>& replicas);

}  // namespace sitelog::admin
