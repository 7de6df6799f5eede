#pragma once

#include <map>
#include <memory>

#include "gateway/node_links.h"
#include "simulator/cluster.h"
#include "simulator/gateway_oracle.h"

namespace sitelog::simulator {

// The TCP connections between one gateway and the nodes. They share no fault with the Network, so a primary
// can be cut off from its cluster and still answer the gateway.
class LinkNetwork final : public gateway::LinkTransport {
 public:
  // `links` is set while `gateway` runs.
  LinkNetwork(World& world, Cluster& cluster, Process& gateway, std::optional<gateway::NodeLinks>& links,
              GatewayOracle& oracle)
      : world_(world), cluster_(cluster), gateway_(gateway), links_(links), oracle_(oracle) {}

  static std::string get_address(const std::string& node_name) { return node_name + ":1"; }

  // Sends the frames that have accumulated.
  void flush_links();
  void close_all_links();

  // Nothing passes between the gateway and `node` for `duration`, on new connections either.
  void cut_path(const SimulatedNode& node, Duration duration);
  // What the gateway sends on its open links to `node` arrives only after `duration`, even if it closes them.
  void delay_open_links(const SimulatedNode& node, Duration duration);
  // The gateway's ends of those links fail. The node notices nothing.
  void reset_open_links(const SimulatedNode& node);

  void dial_node(std::uint32_t node_index, const std::string& address) override;
  void close_links(std::uint32_t node_index) override;
  std::string& get_output(std::uint32_t node_index, std::size_t lane) override {
    return open_links_.at(node_index).at(lane)->output;
  }
  void receive_frames(std::uint32_t node_index, std::size_t lane) override;

 private:
  struct Connection {
    std::uint64_t id = 0;
    SimulatedNode* node = nullptr;
    std::uint32_t node_index = 0;
    std::size_t lane = 0;
    TimePoint node_arrival_time;  // Of the last bytes in each direction.
    TimePoint gateway_arrival_time;
    // The gateway's end.
    std::string output;
    std::string input;
    bool is_open = false;
    bool is_reset = false;
  };
  using SharedConnection = std::shared_ptr<Connection>;
  using Connections = std::array<SharedConnection, frontend::link::kLaneCount>;

  void schedule_arrival(const Connection& connection, TimePoint& last_arrival_time, Scheduler::Action action);
  // Runs `action` on the node's links. The connection is reset if the node is down, or `action` returns
  // false.
  void send_to_node(const SharedConnection& connection, std::function<bool(SimulatedLinks&)> action);
  void send_to_gateway(const SharedConnection& connection, std::string bytes, bool is_reset);
  void notify_gateway(const SharedConnection& connection);

  World& world_;
  Cluster& cluster_;
  Process& gateway_;
  std::optional<gateway::NodeLinks>& links_;
  GatewayOracle& oracle_;
  std::map<std::uint32_t, Connections> open_links_;  // By node index.
  std::map<std::string, TimePoint> cut_end_times_;   // By node name.
  std::uint64_t last_connection_id_ = 0;
};

}  // namespace sitelog::simulator
