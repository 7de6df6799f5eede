#include "admin/doctor/host_stop.h"

#include <algorithm>

#include "base/text.h"
#include "config/address.h"
#include "net/address.h"

namespace sitelog::admin {
namespace {

// The port of the two addresses is ignored.
Result<bool> is_same_host(const std::string& left, const std::string& right) {
  if (equals_ignoring_case(left.substr(0, left.rfind(':')), right.substr(0, right.rfind(':')))) return true;
  const Result<net::Endpoints> left_endpoints = net::resolve_address(left);
  SITELOG_RETURN_IF_ERROR(left_endpoints);
  return net::resolve_address(right).map([&](const net::Endpoints& right_endpoints) {
    return std::ranges::find_first_of(*left_endpoints, right_endpoints,
                                      [](const auto& first, const auto& second) {
                                        return first.address() == second.address();
                                      }) != left_endpoints->end();
  });
}

// Throws if a name cannot be resolved.
bool has_same_host(const std::vector<std::string>& addresses, const std::string& address) {
  return std::ranges::any_of(
      addresses, [&](const std::string& other) { return get_or_throw(is_same_host(other, address)); });
}

struct AddressPair {
  std::string peer_address;
  std::string client_address;  // Can be empty.
};

// The two addresses of a process are on one host, although they can be in different networks.
std::vector<std::string> list_host_addresses(const std::string& host_address,
                                             std::vector<AddressPair> pairs) {
  std::erase_if(pairs, [](const AddressPair& pair) { return pair.client_address.empty(); });
  std::vector<std::string> addresses{host_address};
  while (true) {
    const auto pair = std::ranges::find_if(pairs, [&](const AddressPair& candidate) {
      return has_same_host(addresses, candidate.peer_address) ||
             has_same_host(addresses, candidate.client_address);
    });
    if (pair == pairs.end()) return addresses;
    addresses.insert(addresses.end(), {pair->peer_address, pair->client_address});
    pairs.erase(pair);
  }
}

std::string find_failover_blocker(const ClusterState& state, const HostedProcesses& processes,
                                  const Findings& etcd_findings) {
  if (etcd_findings.empty()) return "a node's certificate cannot check etcd; run this on the operator's host";
  std::vector<std::string> missing_members;
  for (const Finding& finding : etcd_findings) {
    if (processes.etcd_endpoints.contains(finding.subject)) {
      missing_members.push_back(finding.subject + " would stop");
    } else if (finding.severity != Severity::kOk) {
      missing_members.push_back(finding.subject + " is unusable");
    }
  }
  if (2 * missing_members.size() >= etcd_findings.size())
    return fmt::format("etcd would have no majority, so no failover could run: {}",
                       fmt::join(missing_members, ", "));
  const bool has_other_monitor =
      std::ranges::any_of(state.view.monitors(), [&](const consensus::MonitorView& monitor) {
        return monitor.is_reachable() && monitor.status().is_etcd_reachable() &&
               !processes.monitors.contains(monitor.name());
      });
  return has_other_monitor ? "" : "no other monitor is running and reaches etcd, so no failover could run";
}

}  // namespace

Result<HostedProcesses> find_hosted_processes(const ClusterState& state, const config::Config& config,
                                              const std::vector<std::string>& hosts) try {
  const std::vector<consensus::Member> members = state.list_members(config);
  std::vector<AddressPair> address_pairs;
  for (const consensus::Member& member : members)
    address_pairs.push_back({member.peer_address(), member.client_address()});
  for (const config::ProcessConfig& monitor : config.monitors)
    address_pairs.push_back({monitor.peer_address, monitor.client_address});
  HostedProcesses processes;
  for (const std::string& host : hosts) {
    const bool needs_brackets = host.find(':') != std::string::npos && !host.starts_with('[');
    const std::string host_address = (needs_brackets ? "[" + host + "]" : host) + ":1";
    if (!config::parse_address(host_address))
      return make_error(R"(--host: expected a host name or an IP address without a port, got "{}")",
                        make_printable(host));
    const std::vector<std::string> addresses = list_host_addresses(host_address, address_pairs);
    bool has_process = false;
    const auto is_on_host = [&](const std::string& address) {
      const bool is_same = has_same_host(addresses, address);
      has_process |= is_same;
      return is_same;
    };
    for (const consensus::Member& member : members) {
      if (is_on_host(member.peer_address()) && std::ranges::count(processes.nodes, member.name()) == 0)
        processes.nodes.push_back(member.name());
    }
    for (const config::ProcessConfig& monitor : config.monitors) {
      if (is_on_host(monitor.peer_address)) processes.monitors.insert(monitor.name);
    }
    for (const std::string& endpoint : config.etcd.endpoints) {
      if (is_on_host(endpoint)) processes.etcd_endpoints.insert(endpoint);
    }
    if (!has_process) return make_error("--host: no node, monitor or etcd member has an address on {}", host);
  }
  return processes;
} catch (const std::runtime_error& error) {
  return make_error("--host: {}", error.what());
}

Report report_can_stop_hosts(Report node_report, const ClusterState& state, const HostedProcesses& processes,
                             const Findings& etcd_findings) {
  Report report = std::move(node_report);
  report.json["monitors"] = processes.monitors;
  report.json["etcd_members"] = processes.etcd_endpoints;
  if (!report.is_success) return report;
  const std::string reason = find_failover_blocker(state, processes, etcd_findings);
  report.is_success = reason.empty();
  report.json["can_stop"] = report.is_success;
  report.json["reason"] = reason;
  std::vector<std::string> names = report.json.at("nodes");
  names.insert(names.end(), processes.monitors.begin(), processes.monitors.end());
  for (const std::string& endpoint : processes.etcd_endpoints) names.push_back("etcd at " + endpoint);
  report.text = report.is_success
                    ? fmt::format("Yes: writes continue, and a monitor and etcd remain, without {}.\n",
                                  fmt::join(names, ", "))
                    : fmt::format("No: {}.\n", reason);
  return report;
}

}  // namespace sitelog::admin
