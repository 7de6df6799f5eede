#include <algorithm>
#include <asio/ip/udp.hpp>

#include "admin/cluster_state.h"
#include "admin/doctor/doctor.h"
#include "config/address.h"
#include "consensus/record/record.h"
#include "net/address.h"

namespace sitelog::admin {
namespace {

std::string format_time_since(TimePoint start_time) {
  return fmt::format("{:.1f} ms", to_fractional_milliseconds(std::chrono::steady_clock::now() - start_time));
}

Finding check_process(const ClusterClient& client, const config::ProcessConfig& process) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const Connection connection = client.connect(process.name, process.peer_address);
  if (!connection) return {Severity::kFailure, process.name, connection.error().message};
  return {Severity::kOk, process.name,
          fmt::format("{} accepted a connection in {}", process.peer_address, format_time_since(start_time))};
}

// A node that cannot open its data accepts connections, and answers every request with the cause.
Finding check_silent_member(const ClusterClient& client, const config::NodeConfig& node) {
  const Finding finding = check_process(client, node);
  if (finding.severity != Severity::kOk) return finding;
  const auto state = client.fetch_node_state(consensus::make_member(node));
  if (state) return finding;
  return {Severity::kFailure, node.name,
          "accepts connections, but is not in service: " + state.error().message};
}

// Reports the pairs of running members that are not connected, as the nodes themselves see it.
Findings check_links(const ClusterState& state, const std::vector<consensus::NodeState>& nodes) {
  Findings findings;
  const auto is_member = [&](const consensus::NodeState& node) {
    return state.membership->find_index(node.name).has_value();
  };
  for (const consensus::NodeState& node : nodes) {
    std::vector<std::string> missing_peers;
    for (const consensus::NodeState& peer : nodes) {
      if (&peer != &node && is_member(node) && is_member(peer) &&
          !consensus::contains_name(node.status.connected_peers(), peer.name)) {
        missing_peers.push_back(peer.name);
      }
    }
    if (!missing_peers.empty())
      findings.push_back({Severity::kFailure, node.name,
                          fmt::format("has no connection to {}", fmt::join(missing_peers, ", "))});
  }
  if (findings.empty())
    findings.push_back({Severity::kOk, "links", "the running members are connected to each other"});
  return findings;
}

}  // namespace

bool is_on_this_host(const config::ProcessConfig& process) {
  const auto endpoints = net::resolve_address(process.peer_address);
  asio::io_context io_context;
  return endpoints && std::ranges::any_of(*endpoints, [&](const asio::ip::tcp::endpoint& entry) {
           const asio::ip::udp::endpoint endpoint(entry.address(), 0);
           asio::ip::udp::socket socket(io_context);
           asio::error_code error;
           socket.open(endpoint.protocol(), error);
           socket.bind(endpoint, error);
           return !error;
         });
}

Findings check_host_names(const config::Config& config) {
  const std::vector<config::ProcessConfig> processes = config.list_processes();
  const auto resolves_to_loopback = [](const std::string& address) {
    return net::resolve_address(address).map([](const net::Endpoints& endpoints) {
      return std::ranges::all_of(endpoints,
                                 [](const auto& endpoint) { return endpoint.address().is_loopback(); });
    });
  };
  const auto peer_results = map_in_parallel(processes, [&](const config::ProcessConfig& process) {
    return resolves_to_loopback(process.peer_address);
  });
  if (std::ranges::all_of(peer_results, [](const Result<bool>& result) { return result.value_or(true); }))
    return {};  // The whole cluster is on this host.
  Findings findings = map_in_parallel(processes, [&](const config::ProcessConfig& process) -> Finding {
    for (const std::string& text : {process.peer_address, process.client_address}) {
      const config::Address address = config::parse_address(text).value();
      if (address.is_loopback() || !resolves_to_loopback(text).value_or(false)) continue;
      return {
          Severity::kFailure, process.name,
          fmt::format("{} resolves only to a loopback address here, so no other host can connect; correct "
                      "its line in /etc/hosts, and restart the process",
                      address.host)};
    }
    return {};
  });
  std::erase_if(findings, [](const Finding& finding) { return finding.severity == Severity::kOk; });
  return findings;
}

Findings check_processes(const config::Config& config) {
  const std::string caller_name = select_caller_name(config);
  const Result<ClusterClient> client = ClusterClient::create_as(config, caller_name);
  if (!client) return {{Severity::kFailure, caller_name, client.error().message}};
  const Result<ClusterState> state = fetch_current_state(*client);  // Also selects the cluster.
  Findings findings = map_in_parallel(config.list_processes(), [&](const config::ProcessConfig& process) {
    const auto node = config.find_node(process.name);
    return node && state && !state->get_node(process.name).is_reachable()
               ? check_silent_member(*client, **node)
               : check_process(*client, process);
  });

  if (!state) {
    findings.push_back({Severity::kFailure, "record", state.error().message});
    return findings;
  }
  std::erase_if(findings, [&](const Finding& finding) {
    return config.find_node(finding.subject) && !state->membership->find_index(finding.subject);
  });
  if (caller_name == net::kAdminName) {
    std::ranges::move(check_links(*state, fetch_node_states(*client)), std::back_inserter(findings));
  }
  return findings;
}

}  // namespace sitelog::admin
