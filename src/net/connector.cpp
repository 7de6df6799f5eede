#include "net/connector.h"

#include <algorithm>
#include <asio/post.hpp>
#include <mutex>
#include <utility>

#include "config/address.h"
#include "net/name_lookup.h"

namespace sitelog::net {
namespace {

using asio::ip::tcp;

constexpr Duration kAttemptDelay = std::chrono::milliseconds(100);  // The minimum that RFC 8305 recommends.

// Lets a lookup's thread post to an io_context that may have been destroyed in the meantime.
class PostService final : public asio::execution_context::service {
 public:
  explicit PostService(asio::io_context& io_context) : service(io_context) { target_->context = &io_context; }

  auto make_post_function() const {
    return [target = target_](std::function<void()> function) {
      const std::lock_guard lock(target->mutex);
      if (target->context != nullptr) asio::post(*target->context, std::move(function));
    };
  }

  static inline asio::execution_context::id id;

 private:
  struct Target {
    std::mutex mutex;
    asio::io_context* context = nullptr;
  };

  void shutdown() override {
    const std::lock_guard lock(target_->mutex);
    target_->context = nullptr;
  }

  const std::shared_ptr<Target> target_ = std::make_shared<Target>();
};

}  // namespace

std::shared_ptr<Connector> Connector::start(asio::io_context& io_context, const std::string& address,
                                            std::function<void(Outcome)> on_outcome) {
  auto connector = std::make_shared<Connector>(io_context, std::move(on_outcome));
  connector->start_resolving(address);
  return connector;
}

Connector::Connector(asio::io_context& io_context, std::function<void(Outcome)> on_outcome)
    : io_context_(io_context), on_outcome_(std::move(on_outcome)), timer_(io_context) {}

void Connector::start_resolving(const std::string& address) {
  const auto post_result = [post = asio::use_service<PostService>(io_context_).make_post_function(),
                            weak = weak_from_this()](const Result<HostAddresses>& addresses) {
    post([weak, addresses] {
      if (const auto self = weak.lock()) self->start_connecting(addresses);
    });
  };
  LookupFallback fallback;
  if (const auto parsed = config::parse_listen_address(address)) {
    port_ = parsed->port;
    fallback = start_lookup(parsed->host, post_result);
  } else {
    post_result(tl::unexpected(parsed.error()));
  }
  timer_.expires_at(fallback.deadline);
  timer_.async_wait([self = shared_from_this(), fallback](const asio::error_code& error) {
    if (!error) self->start_connecting(fallback.addresses);
  });
}

void Connector::start_connecting(const Result<HostAddresses>& addresses) {
  if (!on_outcome_ || connect_start_time_) return;
  if (!addresses) return finish(tl::unexpected(ConnectFailure{addresses.error().message}));
  connect_start_time_ = std::chrono::steady_clock::now();
  for (const asio::ip::address& address : *addresses) endpoints_.emplace_back(address, port_);
  connect_next_endpoint();
}

void Connector::connect_next_endpoint() {
  if (!on_outcome_ || sockets_.size() == endpoints_.size()) return;
  const tcp::endpoint& endpoint = endpoints_[sockets_.size()];
  tcp::socket& socket = sockets_.emplace_back(io_context_);
  socket.async_connect(endpoint, [self = shared_from_this(), &socket](const asio::error_code& error) {
    self->handle_connect_result(socket, error);
  });
  if (sockets_.size() == endpoints_.size()) return;
  timer_.expires_after(std::min(kAttemptDelay, Duration(kMaxStartDelay) / std::ssize(endpoints_)));
  timer_.async_wait([self = shared_from_this()](const asio::error_code& error) {
    if (!error) self->connect_next_endpoint();
  });
}

void Connector::handle_connect_result(tcp::socket& socket, const asio::error_code& error) {
  if (!on_outcome_) return;
  if (!error) {
    enable_keepalive(socket.native_handle());
    return finish(std::move(socket));
  }
  // A process that is cut off on one address, and does not listen on another, must not be taken for crashed.
  if (error != asio::error::connection_refused) error_ = error;
  if (++failure_count_ < endpoints_.size()) return connect_next_endpoint();
  finish(tl::unexpected(ConnectFailure{error_.message(), error_ == asio::error::connection_refused}));
}

void Connector::finish(Outcome outcome) {
  const auto on_outcome = std::move(on_outcome_);
  cancel();
  on_outcome(std::move(outcome));
}

void Connector::cancel() {
  timer_.cancel();
  asio::error_code ignored;
  for (tcp::socket& socket : sockets_) socket.close(ignored);
  on_outcome_ = nullptr;
}

Result<ConnectedSocket> connect_blocking(asio::io_context& io_context, const std::string& address,
                                         Duration timeout, const std::stop_token& stop_token) {
  std::optional<Connector::Outcome> outcome;
  const auto connector =
      Connector::start(io_context, address, [&](Connector::Outcome result) { outcome = std::move(result); });
  io_context.restart();
  const std::stop_callback stop_callback(stop_token, [&] { io_context.stop(); });
  while (!outcome && !connector->get_connect_start_time() && io_context.run_one() != 0) continue;
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!outcome && io_context.run_one_until(deadline) != 0) continue;
  connector->cancel();
  if (!outcome) return make_error("{}", asio::error_code(asio::error::timed_out).message());
  if (!*outcome) return make_error("{}", outcome->error().reason);
  return ConnectedSocket{std::move(**outcome), deadline};
}

}  // namespace sitelog::net
