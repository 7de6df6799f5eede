#include "net/accept_loop.h"

#include <spdlog/spdlog.h>

#include <asio/steady_timer.hpp>

namespace sitelog::net {

using asio::ip::tcp;

struct AcceptLoop::State {
  tcp::acceptor acceptor;
  std::function<void(tcp::socket)> on_accepted;
  asio::steady_timer retry_timer{acceptor.get_executor()};
};

AcceptLoop::AcceptLoop(Acceptors acceptors, const std::function<void(tcp::socket)>& on_accepted) {
  for (tcp::acceptor& acceptor : acceptors)
    start_accept(states_.emplace_back(new State{std::move(acceptor), on_accepted}));
}

AcceptLoop::~AcceptLoop() {
  asio::error_code ignored;
  for (const auto& state : states_) state->acceptor.close(ignored);
}

void AcceptLoop::start_accept(const std::shared_ptr<State>& state) {
  if (!state->acceptor.is_open()) return;
  state->acceptor.async_accept([state](const asio::error_code& error, tcp::socket socket) {
    if (!state->acceptor.is_open()) return;
    if (error) {
      spdlog::warn("cannot accept a connection: {}", error.message());
      state->retry_timer.expires_after(std::chrono::milliseconds(100));
      return state->retry_timer.async_wait([state](const asio::error_code&) { start_accept(state); });
    }
    state->on_accepted(std::move(socket));
    start_accept(state);
  });
}

}  // namespace sitelog::net
