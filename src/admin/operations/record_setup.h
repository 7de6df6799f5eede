// The two commands that write the cluster record to etcd without a monitor.
#pragma once

#include <set>
#include <string>

#include "admin/cluster_client.h"
#include "admin/report.h"

namespace sitelog::admin {

// Fails if the rule cannot be met under the node that the monitors prefer: the first one with the highest
// priority in `preferred_site`.
Result<> check_first_primary(const config::Config& config);

// Refuses unless etcd has no record, and every node of the file answers and is empty. Needs no monitor.
Result<Report> initialize_cluster(const ClusterClient& client);

struct RebuildRequest {
  std::set<std::string> destroyed_nodes;
  bool accepts_unproven_nodes = false;
  bool is_dry_run = false;
};

// Refuses while the monitors work from an intact record, and if a survivor has neither its listed token nor
// an attestation, unless `request` accepts that. Logs a possible loss before it writes.
Result<Report> rebuild_record(const ClusterClient& client, const RebuildRequest& request);

}  // namespace sitelog::admin
