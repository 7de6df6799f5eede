#include "simulator/simulated_gateway.h"

#include "base/check.h"
#include "resp/reply_parser.h"

namespace sitelog::simulator {
namespace {

using Arguments = std::vector<std::string>;
using Kind = GatewayOracle::Kind;

constexpr std::size_t kMaxPipelineDepth = 12;
constexpr std::array kCommandKinds{Kind::kTransfer,  Kind::kTransfer,  Kind::kTransfer,
                                   Kind::kIncrement, Kind::kIncrement, Kind::kSetIfAbsent,
                                   Kind::kDelete,    Kind::kRead,      Kind::kRead};
constexpr std::array kRareCommandKinds{Kind::kLateSet, Kind::kLateRelease, Kind::kTransaction,
                                       Kind::kSplitTransaction};

}  // namespace

SimulatedGateway::Client::Client(SimulatedGateway& owner, std::uint32_t client_index)
    : connection_index(owner.oracle_.add_connection()),
      interpreter(owner.server_, {.id = connection_index}),
      queue(owner.links_.value(), client_index) {
  if (owner.world_.random.draw_percent(50)) owner.run_request(*this, {{"READONLY"}});
}

SimulatedGateway::SimulatedGateway(World& world, Cluster& cluster, const config::ProcessConfig& config,
                                   Duration hold_timeout)
    : Process(world.scheduler, config),
      world_(world),
      hold_timeout_(hold_timeout),
      network_(world, cluster, *this, links_, oracle_) {
  start();
  schedule_load();
}

void SimulatedGateway::open() {
  cluster_id_ = handled_route_version_ = 0;
  links_.emplace(gateway::NodeLinks::Dependencies{
      .transport = network_,
      .cluster_id = cluster_id_,
      .now = world_.scheduler.get_time(),
      .counters = counters_,
      .hold_timeout = hold_timeout_,
      .should_log = true,
      .on_reply = std::bind_front(&SimulatedGateway::handle_reply, this),
      .on_node_lost = std::bind_front(&SimulatedGateway::handle_node_loss, this)});
  std::vector<std::string> addresses;
  for (const config::NodeConfig& node : world_.scenario.config.nodes)
    addresses.push_back(LinkNetwork::get_address(node.name));
  links_->set_members(addresses);
  for (std::uint32_t index = 0; index < clients_.size(); ++index)
    clients_.at(index) = std::make_unique<Client>(*this, index);
  schedule_timers();
}

void SimulatedGateway::close() {
  network_.close_all_links();
  clients_ = {};
  links_.reset();
}

void SimulatedGateway::schedule_timers() {
  schedule_step(gateway::NodeLinks::kTickInterval, [this] {
    schedule_timers();
    links_.value().run_timers();
    for (const auto& client : clients_) {
      if (client->queue.is_stuck(get_time()))
        links_.value().abandon_node(client->queue.get_route()->node_index, "a request has no reply");
    }
  });
}

void SimulatedGateway::schedule_load() {
  world_.scheduler.schedule(world_.random.draw_duration(0ms, 12 * world_.scenario.mean_request_interval),
                            [this] {
                              if (!is_loaded_) return;
                              send_commands();
                              schedule_load();
                            });
}

void SimulatedGateway::send_commands() {
  run_step([this] {
    Client& client = *world_.random.pick(clients_);
    for (std::size_t count = 1 + world_.random.draw_index(4);
         count > 0 && !client.is_closed && client.are_transfers.size() < kMaxPipelineDepth; --count) {
      const Kind kind = world_.random.draw_percent(15) ? world_.random.pick(kRareCommandKinds)
                                                       : world_.random.pick(kCommandKinds);
      const auto arguments = oracle_.add_command(client.connection_index, kind);
      const bool is_transfer = arguments.front() == "TRANSFER";
      client.are_transfers.push_back(is_transfer && kind == Kind::kTransfer);
      if (!is_transfer || kind == Kind::kTransfer) {
        run_request(client, {arguments});
        continue;
      }
      const Arguments late_release{"BEFORE", "1", "TRANSFER.RELEASE", arguments[1] + "late"};
      run_request(client, {{"MULTI"},
                           arguments,
                           kind == Kind::kTransaction ? arguments : late_release,
                           {"POSITION"},
                           {"EXEC"}});
    }
  });
}

void SimulatedGateway::run_request(Client& client, const std::vector<Arguments>& commands) {
  static const consensus::ServingState serving_state{.is_primary = true, .is_readable = true};
  std::string text;
  frontend::Interpreter::Output output;
  for (const Arguments& arguments : commands) {
    const std::vector<std::string_view> views(arguments.begin(), arguments.end());
    std::string reply;
    output = client.interpreter.interpret_command({views, serving_state, false, reply});
    SITELOG_CHECK(output.request || reply.starts_with('+'), "{} got {}", arguments.front(), reply);
    resp::Writer(text).write_string_array(views);
  }
  if (!output.request) return;
  gateway::Operation operation = gateway::make_operation(*output.request, std::move(text));
  operation.is_large = world_.random.draw_percent(5);  // So that a client changes lanes.
  client.queue.add_operation(std::move(operation));
}

void SimulatedGateway::close_client() {
  run_step([this] { world_.random.pick(clients_)->is_closed = true; });
}

bool SimulatedGateway::handle_reply(std::uint32_t node_index, const frontend::link::Reply& reply,
                                    std::string_view body) {
  gateway::ClientQueue& queue = clients_.at(reply.client_index)->queue;
  if (!queue.is_using_node(node_index)) return false;
  queue.handle_reply(reply, body, get_time());
  return true;
}

void SimulatedGateway::handle_node_loss(std::uint32_t node_index) {
  for (const auto& client : clients_) {
    if (client->queue.is_using_node(node_index)) client->queue.handle_link_loss(get_time());
  }
}

void SimulatedGateway::finish_step() {
  gateway::NodeLinks& links = links_.value();
  if (handled_route_version_ != links.get_routes().get_version()) links.run_timers();
  handled_route_version_ = links.get_routes().get_version();
  for (std::uint32_t index = 0; index < clients_.size(); ++index) {
    Client& client = *clients_.at(index);
    if (!client.is_closed) {
      client.queue.send_operations(get_time(), /*can_read=*/true);
      report_replies(client);
      continue;
    }
    client.queue.discard_operations();
    client.queue.send_operations(get_time(), /*can_read=*/true);
    if (!client.queue.is_empty() || !client.queue.is_fenced()) continue;
    oracle_.observe_fenced_connection(client.connection_index);
    clients_.at(index) = std::make_unique<Client>(*this, index);
  }
  network_.flush_links();
}

void SimulatedGateway::report_replies(Client& client) {
  std::string output;
  client.queue.take_replies(output);
  std::vector<resp::ReplyToken> tokens;
  for (std::string_view rest = output; !rest.empty(); client.are_transfers.pop_front()) {
    const std::string_view reply = rest.substr(0, get_or_throw(resp::parse_reply(rest, tokens)));
    rest.remove_prefix(reply.size());
    oracle_.observe_reply(client.connection_index, std::string(reply));
    if (client.are_transfers.front())
      ++(reply.starts_with('-') && !reply.starts_with("-DECLINED") ? failed_transfer_count_
                                                                   : decided_transfer_count_);
  }
}

bool SimulatedGateway::is_idle() const {
  return is_running() && std::ranges::all_of(clients_, [](const auto& client) {
           return !client->is_closed && client->queue.is_empty();
         });
}

std::optional<Epoch> SimulatedGateway::find_attempt_epoch() const {
  for (const auto& client : clients_) {
    const gateway::Route* route = client ? client->queue.get_route() : nullptr;
    if (route != nullptr && route->is_primary) return route->epoch;
  }
  return std::nullopt;
}

}  // namespace sitelog::simulator
