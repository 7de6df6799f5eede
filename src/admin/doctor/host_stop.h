// sitelog member can-stop --host: what runs on a host, and whether a failover stays possible without it.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "admin/cluster_state.h"
#include "admin/doctor/doctor.h"
#include "admin/report.h"

namespace sitelog::admin {

struct HostedProcesses {
  std::vector<std::string> nodes;
  std::set<std::string> monitors;
  std::set<std::string> etcd_endpoints;
};

// An address is on a host if the names are equal, or resolve to a common IP address, or if the same process
// has another address on it. Fails for a host that runs nothing, and for a name that cannot be resolved,
// because either could hide a process.
Result<HostedProcesses> find_hosted_processes(const ClusterState& state, const config::Config& config,
                                              const std::vector<std::string>& hosts);

// Extends `node_report`, which report_can_stop made for the nodes. `etcd_findings` are those of check_etcd.
Report report_can_stop_hosts(Report node_report, const ClusterState& state, const HostedProcesses& processes,
                             const Findings& etcd_findings);

}  // namespace sitelog::admin
