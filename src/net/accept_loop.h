#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>

namespace sitelog::net {

// Accepts connections until it is destroyed, and retries after errors such as descriptor exhaustion.
// Not thread-safe. No callback runs after the destructor, which closes the port.
class AcceptLoop {
 public:
  AcceptLoop(asio::ip::tcp::acceptor acceptor, std::function<void(asio::ip::tcp::socket)> on_accepted);
  AcceptLoop(const AcceptLoop&) = delete;
  AcceptLoop& operator=(const AcceptLoop&) = delete;
  ~AcceptLoop();

 private:
  struct State;
  static void start_accept(const std::shared_ptr<State>& state);

  std::shared_ptr<State> state_;
};

}  // namespace sitelog::net
