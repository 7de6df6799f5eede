// Calls from an administrative command to nodes and monitors.
#pragma once

#include <atomic>
#include <future>
#include <memory>
#include <string>
#include <vector>

#include "config/config.h"
#include "consensus/operations.pb.h"
#include "net/transport/rpc_client.h"
#include "node/admin/node_rpc.pb.h"

namespace sitelog::admin {

using namespace std::chrono_literals;

// For a connection attempt, and for a call that a process answers from memory.
inline constexpr Duration kProbeTimeout = 1s;

// Calls `function` for each item on a thread of its own. Returns the results in the order of `items`.
template <class Items, class Function>
auto map_in_parallel(const Items& items, const Function& function) {
  using Value = decltype(function(*items.begin()));
  std::vector<std::future<Value>> futures;
  for (const auto& item : items)
    futures.push_back(std::async(std::launch::async, std::cref(function), std::cref(item)));
  std::vector<Value> values;
  for (std::future<Value>& future : futures) values.push_back(future.get());
  return values;
}

using Connection = Result<std::unique_ptr<net::RpcClient>>;

// Turns a failed connection and the response's `error` into an Error.
Result<node::NodeResponse> call_node(const Connection& connection, const node::NodeRequest& request,
                                     Duration timeout);

// Thread-safe.
class ClusterClient {
 public:
  static Result<ClusterClient> create(config::Config config);
  // With a certificate other than the administrator's, only connect and fetch_view succeed.
  static Result<ClusterClient> create_as(config::Config config, const std::string& caller_name);

  const config::Config& get_config() const { return config_; }

  // Processes of any other cluster refuse every later call. fetch_cluster_state selects the cluster.
  void select_cluster(std::uint64_t cluster_id) const { *cluster_id_ = cluster_id; }
  std::uint64_t get_cluster_id() const { return *cluster_id_; }  // 0 until it is selected.

  net::RpcTarget make_target(const std::string& name, const std::string& peer_address) const;
  Connection connect(const std::string& name, const std::string& peer_address) const;
  // Requires a selected cluster.
  Result<node::NodeResponse> call_member(const consensus::Member& member, const node::NodeRequest& request,
                                         Duration timeout) const;
  Result<node::GetStateResponse> fetch_node_state(const consensus::Member& member) const;
  Result<consensus::ClusterView> fetch_view(const config::ProcessConfig& monitor) const;

  // Finds the active monitor, waiting briefly for an election, or for heartbeats that it lacks. Never resends
  // an operation that a monitor may have started.
  Result<consensus::OperationResult> submit_operation(const consensus::Operation& operation) const;

 private:
  ClusterClient(config::Config config, net::RpcTarget credentials)
      : config_(std::move(config)), credentials_(std::move(credentials)) {}

  config::Config config_;
  net::RpcTarget credentials_;
  std::shared_ptr<std::atomic<std::uint64_t>> cluster_id_ = std::make_shared<std::atomic<std::uint64_t>>(0);
};

}  // namespace sitelog::admin
