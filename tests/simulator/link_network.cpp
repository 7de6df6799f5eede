#include "simulator/link_network.h"

namespace sitelog::simulator {
namespace {

constexpr Duration kDialTimeout = 2s;

}  // namespace

void LinkNetwork::schedule_arrival(const Connection& connection, TimePoint& last_arrival_time,
                                   Scheduler::Action action) {
  const TimePoint now = world_.scheduler.get_time();
  const Duration base_delay = connection.node->get_site() == gateway_.get_site() ? 100us : 2000us;
  last_arrival_time = std::max({last_arrival_time, cut_end_times_[connection.node->get_name()],
                                now + base_delay + world_.random.draw_skewed_duration(2ms)});
  world_.scheduler.schedule(last_arrival_time - now, std::move(action));
}

void LinkNetwork::send_to_node(const SharedConnection& connection,
                               std::function<bool(SimulatedLinks&)> action) {
  schedule_arrival(*connection, connection->node_arrival_time,
                   [this, connection, action = std::move(action)] {
                     SimulatedNode& node = *connection->node;
                     if (!node.is_open()) return send_to_gateway(connection, {}, /*is_reset=*/true);
                     // A step runs at once, so the bytes that a pause has deferred must not be overtaken on
                     // resumption.
                     node.schedule_step(0ms, [this, connection, action] {
                       if (!action(connection->node->get_clients().get_links()))
                         send_to_gateway(connection, {}, /*is_reset=*/true);
                     });
                   });
}

void LinkNetwork::send_to_gateway(const SharedConnection& connection, std::string bytes, bool is_reset) {
  schedule_arrival(*connection, connection->gateway_arrival_time,
                   [this, connection, bytes = std::move(bytes), is_reset] {
                     if (connection->is_reset) return;
                     connection->input += bytes;
                     connection->is_reset = is_reset;
                     notify_gateway(connection);
                   });
}

void LinkNetwork::notify_gateway(const SharedConnection& connection) {
  gateway_.run_step([this, connection] {
    if (connection->is_open) receive_frames(connection->node_index, connection->lane);
  });
}

void LinkNetwork::dial_node(std::uint32_t node_index, const std::string& address) {
  SimulatedNode& node = cluster_.get_node(address.substr(0, address.find(':')));
  Connections connections;
  for (std::size_t lane = 0; lane < connections.size(); ++lane)
    connections.at(lane) =
        std::make_shared<Connection>(Connection{++last_connection_id_, &node, node_index, lane});
  const auto finish_dial = [this, connections, generation = gateway_.get_generation(),
                            is_finished = std::make_shared<bool>(false)](bool is_connected) {
    gateway_.run_step([=, this] {
      if (generation != gateway_.get_generation() || std::exchange(*is_finished, true)) return;
      if (!is_connected) return links_.value().finish_dial(connections.front()->node_index, std::nullopt);
      gateway::ConnectionIds connection_ids{};
      for (const SharedConnection& connection : connections) {
        connection->is_open = true;
        connection_ids.at(connection->lane) = connection->id;
      }
      open_links_[connections.front()->node_index] = connections;
      links_.value().finish_dial(connections.front()->node_index, connection_ids);
    });
  };
  world_.scheduler.schedule(node.is_open() ? kDialTimeout : 1ms, [finish_dial] { finish_dial(false); });
  if (!node.is_open()) return;
  send_to_node(connections.front(), [this, connections, finish_dial](SimulatedLinks& links) {
    for (const SharedConnection& connection : connections) {
      links.open_link({connection->id, &oracle_, [this, connection](std::string bytes) {
                         send_to_gateway(connection, std::move(bytes), /*is_reset=*/false);
                       }});
    }
    Connection& first = *connections.front();
    schedule_arrival(first, first.gateway_arrival_time, [finish_dial] { finish_dial(true); });
    return true;
  });
}

void LinkNetwork::close_links(std::uint32_t node_index) {
  const auto entry = open_links_.extract(node_index);
  for (const SharedConnection& connection : entry.mapped()) {
    connection->is_open = false;
    send_to_node(connection, [id = connection->id](SimulatedLinks& links) {
      links.close_link(id);
      return true;
    });
  }
}

void LinkNetwork::close_all_links() {
  while (!open_links_.empty()) close_links(open_links_.begin()->first);
}

void LinkNetwork::flush_links() {
  for (const auto& [node_index, connections] : open_links_) {
    for (const SharedConnection& connection : connections) {
      if (connection->output.empty()) continue;
      send_to_node(connection, [id = connection->id, bytes = std::exchange(connection->output, {})](
                                   SimulatedLinks& links) { return links.handle_bytes(id, bytes); });
    }
  }
}

void LinkNetwork::receive_frames(std::uint32_t node_index, std::size_t lane) {
  const SharedConnection connection = open_links_.at(node_index).at(lane);
  if (std::string bytes = std::exchange(connection->input, {}); !bytes.empty()) {
    std::span<char> input(bytes);
    get_or_throw(links_.value().handle_input(node_index, lane, input));
  }
  if (connection->is_reset) links_.value().abandon_node(node_index, "the connection has ended");
}

void LinkNetwork::cut_path(const SimulatedNode& node, Duration duration) {
  TimePoint& end_time = cut_end_times_[node.get_name()];
  end_time = std::max(end_time, world_.scheduler.get_time() + duration);
}

void LinkNetwork::delay_open_links(const SimulatedNode& node, Duration duration) {
  for (const auto& [node_index, connections] : open_links_) {
    if (connections.front()->node != &node) continue;
    for (const SharedConnection& connection : connections)
      connection->node_arrival_time =
          std::max(connection->node_arrival_time, world_.scheduler.get_time() + duration);
  }
}

void LinkNetwork::reset_open_links(const SimulatedNode& node) {
  const auto entry =
      std::ranges::find(open_links_, &node, [](const auto& links) { return links.second.front()->node; });
  if (entry == open_links_.end()) return;
  const SharedConnection connection = world_.random.pick(entry->second);
  connection->is_reset = true;
  notify_gateway(connection);
}

}  // namespace sitelog::simulator
