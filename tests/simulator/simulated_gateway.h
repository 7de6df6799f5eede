#pragma once

#include <memory>

#include "frontend/interpreter.h"
#include "simulator/link_network.h"

namespace sitelog::simulator {

// One thread of a gateway, and its clients. The real NodeLinks, ClientQueue and Interpreter run here; this
// class stands in for the sessions' sockets. The clients have no retry code.
class SimulatedGateway final : public Process {
 public:
  // Starts the process and the load. `config` must outlive this object.
  SimulatedGateway(World& world, Cluster& cluster, const config::ProcessConfig& config,
                   Duration hold_timeout);

  // Sends a short pipeline on a random connection.
  void send_commands();
  void stop_load() { is_loaded_ = false; }
  // A random client closes its connection, and a new one replaces it when the gateway has released it.
  void close_client();

  LinkNetwork& get_network() { return network_; }
  const GatewayOracle& get_oracle() const { return oracle_; }
  const gateway::GatewayMetrics& get_counters() const { return counters_; }
  // The transfers that clients know to be decided, and those that got an error without a decision.
  std::uint64_t get_decided_transfer_count() const { return decided_transfer_count_; }
  std::uint64_t get_failed_transfer_count() const { return failed_transfer_count_; }
  bool is_idle() const;
  // The epoch of the primary that has a client's attempts in flight, if any has.
  std::optional<Epoch> find_attempt_epoch() const;

  void handle_message(const std::string& /*peer*/, const consensus::PeerMessage& /*message*/) override {}
  void handle_peer_state(const std::string& /*peer*/, PeerState /*state*/) override {}

 private:
  struct Client {
    Client(SimulatedGateway& owner, std::uint32_t client_index);

    const std::size_t connection_index;  // In the oracle.
    frontend::Interpreter interpreter;
    gateway::ClientQueue queue;
    std::deque<bool> are_transfers;  // For each command without a reply.
    bool is_closed = false;
  };

  void open() override;
  void close() override;
  void handle_tick() override {}  // A gateway's ticks are shorter.
  void finish_step() override;

  void schedule_timers();
  void schedule_load();
  void run_request(Client& client, const std::vector<std::vector<std::string>>& commands);
  bool handle_reply(std::uint32_t node_index, const frontend::link::Reply& reply, std::string_view body);
  void handle_node_loss(std::uint32_t node_index);
  void report_replies(Client& client);

  World& world_;
  const Duration hold_timeout_;
  GatewayOracle oracle_;
  frontend::ConnectionRegistry connections_{[] {}};
  const frontend::ServerContext server_{.connections = connections_, .is_gateway = true};
  std::atomic<std::uint64_t> cluster_id_ = 0;
  gateway::GatewayMetrics counters_;
  std::optional<gateway::NodeLinks> links_;
  LinkNetwork network_;
  std::array<std::unique_ptr<Client>, 3> clients_;  // By client index; null while the process is down.
  std::uint64_t handled_route_version_ = 0;
  std::uint64_t decided_transfer_count_ = 0;
  std::uint64_t failed_transfer_count_ = 0;
  bool is_loaded_ = true;
};

}  // namespace sitelog::simulator
