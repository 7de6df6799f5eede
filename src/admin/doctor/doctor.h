// sitelog doctor: checks a deployment from this host. It changes nothing.
#pragma once

#include <string>
#include <vector>

#include "admin/report.h"
#include "config/config.h"

namespace sitelog::admin {

struct ClusterState;

enum class Severity : std::uint8_t { kOk, kWarning, kFailure };

struct Finding {
  Severity severity = Severity::kOk;
  std::string subject;
  std::string message;
};
using Findings = std::vector<Finding>;

// Whether the process's peer address belongs to this host.
bool is_on_this_host(const config::ProcessConfig& process);
// The certificate for the network checks: the administrator's, or, on a host that runs a process and lacks
// that key, the process's own.
std::string select_caller_name(const config::Config& config);

// Whether writes, a failover and the loss of a site would succeed, each node's health, and whether the files
// match the record. Without a record, it checks the file's rule.
Findings check_cluster(const config::Config& config);
// A part of check_cluster: whether a recent backup or a working archive would allow a restore.
Findings check_backups(const config::Config& config, const ClusterState& state);
// Whether the monitors and etcd survive the loss of a site. Performs no I/O.
Findings check_layout(const config::Config& config);
// The certificates that are on this host, and those that this host's processes need.
Findings check_certificates(const config::Config& config);
// Whether every node and monitor accepts the passwords in this host's files.
Findings check_passwords(const config::Config& config);
// The data directories of this host's nodes, and whether their entries in `fstab_path` are mounted.
Findings check_disks(const config::Config& config, const std::filesystem::path& fstab_path = "/etc/fstab");
// Whether a process would listen only on loopback, although other hosts must reach it.
Findings check_host_names(const config::Config& config);
// One finding for each etcd endpoint, in their order, and then one for each further member of etcd. Returns
// none if this host's certificate may not use etcd.
Findings check_etcd(const config::Config& config);
// Each node and monitor and, for the administrator, the connections between nodes.
Findings check_processes(const config::Config& config);

// Runs all checks. Succeeds unless a finding is a failure.
Report run_doctor(const config::Config& config);

}  // namespace sitelog::admin
