// Every outgoing TCP connection starts here.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>

#include "base/types.h"
#include "net/address.h"

namespace sitelog::net {

struct ConnectFailure {
  std::string reason;
  bool is_refused = false;  // Every address refused the connection.
};

// Resolves a name and connects to whichever of its addresses accepts first. As in RFC 8305, the next connect
// starts when one fails or is slow, and the earlier ones continue. It has no timeout of its own.
// Not thread-safe. It stays alive until it finishes or is cancelled.
class Connector : public std::enable_shared_from_this<Connector> {
 public:
  using Outcome = tl::expected<asio::ip::tcp::socket, ConnectFailure>;

  // Every address has been tried this long after the lookup, however many there are.
  static constexpr std::chrono::milliseconds kMaxStartDelay{500};

  // `on_outcome` is called once, from the event loop, unless cancel() comes first. The socket has
  // enable_keepalive's options.
  static std::shared_ptr<Connector> start(asio::io_context& io_context, const std::string& address,
                                          std::function<void(Outcome)> on_outcome);
  Connector(asio::io_context& io_context, std::function<void(Outcome)> on_outcome);

  void cancel();
  // Returns nullopt during the lookup. A caller's timeout starts at this time: the resolver has its own, of
  // 5 s for each lost name server.
  std::optional<TimePoint> get_connect_start_time() const { return connect_start_time_; }

 private:
  void start_resolving(const std::string& address);
  void start_connecting(const Result<std::vector<asio::ip::address>>& addresses);
  void connect_next_endpoint();
  void handle_connect_result(asio::ip::tcp::socket& socket, const asio::error_code& error);
  void finish(Outcome outcome);

  asio::io_context& io_context_;
  std::function<void(Outcome)> on_outcome_;  // Empty once finished or cancelled.
  asio::steady_timer timer_;                 // Ends the wait for the lookup, and then starts each connect.
  std::uint16_t port_ = 0;
  std::optional<TimePoint> connect_start_time_;
  Endpoints endpoints_;
  std::list<asio::ip::tcp::socket> sockets_;  // One for each endpoint that has been tried.
  std::size_t failure_count_ = 0;
  asio::error_code error_ = asio::error::connection_refused;  // The last other error, if there was one.
};

// Runs `io_context`, which must have no other work, until a Connector finishes. Fails `timeout` after the
// lookup has ended, or when a stop is requested. Returns the socket and the time at which `timeout` expires.
struct ConnectedSocket {
  asio::ip::tcp::socket socket;
  TimePoint deadline;
};
Result<ConnectedSocket> connect_blocking(asio::io_context& io_context, const std::string& address,
                                         Duration timeout, const std::stop_token& stop_token = {});

}  // namespace sitelog::net
