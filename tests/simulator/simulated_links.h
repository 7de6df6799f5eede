#pragma once

#include <functional>
#include <map>
#include <memory>

#include "execution/request.h"
#include "simulator/world.h"

namespace sitelog::frontend {
class ConnectionRegistry;
struct ServerContext;
}  // namespace sitelog::frontend

namespace sitelog::simulator {

// Returns whether the executor has logged `request`, which it may still hold. If so, the request has its
// result.
bool check_logged(execution::Request& request);

class GatewayOracle;
class SimulatedClients;

// A node's ends of the links from a gateway. The real LinkEndpoint decodes the frames and applies the fences,
// the real Executor checks the order, and the real classification gives each verdict. This class stands in
// for the pipelines between them.
class SimulatedLinks {
 public:
  struct Peer {
    std::uint64_t connection_id = 0;
    GatewayOracle* oracle = nullptr;
    std::function<void(std::string bytes)> send_bytes;
  };

  SimulatedLinks(World& world, SimulatedClients& clients);
  ~SimulatedLinks();

  void open_link(Peer peer);
  // Returns false if the link is not open.
  bool handle_bytes(std::uint64_t connection_id, std::string bytes);
  void close_link(std::uint64_t connection_id);

  // Call it when the executor has sealed a frame.
  void report_executions();
  // Advances the reads, and sends the replies that are due and each change of state.
  void send_replies();

 private:
  class Link;

  World& world_;
  SimulatedClients& clients_;
  const std::unique_ptr<frontend::ConnectionRegistry> connections_;
  const std::unique_ptr<frontend::ServerContext> server_;
  // By connection id. A closed link stays while the executor has its requests.
  std::map<std::uint64_t, std::unique_ptr<Link>> links_;
};

}  // namespace sitelog::simulator
