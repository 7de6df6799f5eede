#include "admin/cluster_client.h"

#include <thread>

#include "base/check.h"
#include "monitor/monitor_rpc.pb.h"
#include "net/address.h"

namespace sitelog::admin {
namespace {

// A forced promotion runs for as long as its copy of the log makes progress.
constexpr Duration kOperationTimeout = 24h;
// The call fails once the monitor has answered none of the probes within kMonitorSilenceTimeout.
constexpr Duration kMonitorProbeInterval = 2s;
constexpr Duration kMonitorSilenceTimeout = 30s;
constexpr Duration kElectionTimeout = 10s;
constexpr Duration kElectionPollInterval = 200ms;
constexpr Duration kOutdatedViewTimeout = 5s;

template <class Response, class Request>
Result<Response> call_process(const Connection& connection, const Request& request, Duration timeout) {
  SITELOG_RETURN_IF_ERROR(connection);
  Result<Response> response = (*connection)->call_message<Response>(request, timeout);
  if (response && !response->error().empty()) return make_error("{}", response->error());
  return response;
}

Result<monitor::MonitorResponse> call_while_monitor_answers(const ClusterClient& client,
                                                            const config::ProcessConfig& monitor,
                                                            const Connection& connection,
                                                            const monitor::MonitorRequest& request) {
  auto response = std::async(std::launch::async, [&] {
    return call_process<monitor::MonitorResponse>(connection, request, kOperationTimeout);
  });
  TimePoint answer_time = std::chrono::steady_clock::now();
  while (response.wait_for(kMonitorProbeInterval) != std::future_status::ready) {
    if (client.fetch_view(monitor)) answer_time = std::chrono::steady_clock::now();
    if (std::chrono::steady_clock::now() - answer_time < kMonitorSilenceTimeout) continue;
    (*connection)->cancel();
    return make_error("monitor {} stopped answering", monitor.name);
  }
  return response.get();
}

}  // namespace

Result<node::NodeResponse> call_node(const Connection& connection, const node::NodeRequest& request,
                                     Duration timeout) {
  return call_process<node::NodeResponse>(connection, request, timeout);
}

Result<ClusterClient> ClusterClient::create(config::Config config) {
  return create_as(std::move(config), std::string(net::kAdminName));
}

Result<ClusterClient> ClusterClient::create_as(config::Config config, const std::string& caller_name) {
  for (const config::ProcessConfig& process : config.list_processes())
    net::prefetch_address(process.peer_address);
  return net::load_rpc_credentials(config, caller_name).map([&](net::RpcTarget credentials) {
    return ClusterClient(std::move(config), std::move(credentials));
  });
}

net::RpcTarget ClusterClient::make_target(const std::string& name, const std::string& peer_address) const {
  net::RpcTarget target = credentials_;
  target.name = name;
  target.address = peer_address;
  target.cluster_id = get_cluster_id();
  return target;
}

Connection ClusterClient::connect(const std::string& name, const std::string& peer_address) const {
  return net::RpcClient::connect(make_target(name, peer_address), kProbeTimeout);
}

Result<node::NodeResponse> ClusterClient::call_member(const consensus::Member& member,
                                                      const node::NodeRequest& request,
                                                      Duration timeout) const {
  SITELOG_CHECK(get_cluster_id() != 0, "a call to {} needs a selected cluster", member.name());
  return call_node(connect(member.name(), member.peer_address()), request, timeout);
}

Result<node::GetStateResponse> ClusterClient::fetch_node_state(const consensus::Member& member) const {
  node::NodeRequest request;
  request.mutable_get_state();
  return call_node(connect(member.name(), member.peer_address()), request, kProbeTimeout)
      .map([](const node::NodeResponse& response) { return response.state(); });
}

Result<consensus::ClusterView> ClusterClient::fetch_view(const config::ProcessConfig& monitor) const {
  return call_process<monitor::MonitorResponse>(connect(monitor.name, monitor.peer_address),
                                                monitor::MonitorRequest(), kProbeTimeout)
      .map([](const monitor::MonitorResponse& response) { return response.view(); });
}

Result<consensus::OperationResult> ClusterClient::submit_operation(
    const consensus::Operation& operation) const {
  SITELOG_CHECK(get_cluster_id() != 0, "an operation needs a selected cluster");
  monitor::MonitorRequest request;
  *request.mutable_operation() = operation;
  const TimePoint start_time = std::chrono::steady_clock::now();
  while (true) {
    std::vector<std::string> problems;
    for (const config::ProcessConfig& monitor : config_.monitors) {
      const Connection connection = connect(monitor.name, monitor.peer_address);
      if (!connection) {
        problems.push_back(connection.error().message);
        continue;
      }
      const auto response = call_while_monitor_answers(*this, monitor, connection, request);
      if (!response)
        return make_error("{}; the outcome is unknown, so check `sitelog history`", response.error().message);
      const consensus::OperationResult& result = response->operation_result();
      if (result.error().empty()) return result;
      const bool is_awaiting_heartbeats =
          result.is_view_outdated() && std::chrono::steady_clock::now() < start_time + kOutdatedViewTimeout;
      if (!result.is_monitor_inactive() && !is_awaiting_heartbeats) return make_error("{}", result.error());
      problems.push_back(fmt::format("{}: {}", monitor.name, result.error()));
    }
    if (std::chrono::steady_clock::now() >= start_time + kElectionTimeout) {
      return make_error("no monitor is active, so nothing was changed\n  {}", fmt::join(problems, "\n  "));
    }
    std::this_thread::sleep_for(kElectionPollInterval);
  }
}

}  // namespace sitelog::admin
