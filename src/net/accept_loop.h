#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "net/address.h"

namespace sitelog::net {

// Accepts connections until it is destroyed, and retries after errors such as descriptor exhaustion.
// Not thread-safe. No callback runs after the destructor, which closes the port.
class AcceptLoop {
 public:
  AcceptLoop(Acceptors acceptors, const std::function<void(asio::ip::tcp::socket)>& on_accepted);
  AcceptLoop(const AcceptLoop&) = delete;
  AcceptLoop& operator=(const AcceptLoop&) = delete;
  ~AcceptLoop();

 private:
  struct State;
  static void start_accept(const std::shared_ptr<State>& state);

  std::vector<std::shared_ptr<State>> states_;  // One for each acceptor.
};

}  // namespace sitelog::net
