#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/connector.h"
#include "net/transport/session.h"

namespace sitelog::net {

struct DialFailure {
  bool is_refused = false;  // See PeerState::kRefused.
  std::string reason;
  bool is_identity_mismatch = false;
  bool is_step_timeout = false;  // The host accepted a connection, and a later step timed out.
};

// Opens `hello.connection_count()` connections to one address and completes their handshakes.
// Not thread-safe. Its owner must keep it until it has finished or been cancelled.
class DialAttempt final : public ConnectionListener, public std::enable_shared_from_this<DialAttempt> {
 public:
  // The receiver must give each connection a new listener, or close it.
  using Outcome = tl::expected<ConnectionList, DialFailure>;

  // `on_outcome` is called once, from the event loop or from handle_tick, unless cancel() comes first.
  DialAttempt(asio::io_context& io_context, asio::thread_pool& handshake_pool,
              std::shared_ptr<TlsContext> tls, Hello hello, unsigned step_timeout_ticks,
              std::function<void(Outcome)> on_outcome);

  void start(const std::string& address);
  void handle_tick();
  void cancel();
  // Returns the transport_id of the process that answered, even with a rejection.
  std::optional<std::uint64_t> get_responder_id() const { return responder_id_; }

 private:
  void connect_socket(std::size_t index, const std::string& address);
  void handle_connect_outcome(std::size_t index, Connector::Outcome outcome);
  void repeat_flow_connects();
  void on_ready(Connection& connection) override;
  void on_frame(Connection& connection, FrameKind kind, SharedBytes body) override;
  void on_closed(Connection& connection, const asio::error_code& error) override;
  void fail(std::string reason, bool is_closed_by_host);
  void finish(Outcome outcome);

  asio::thread_pool& handshake_pool_;
  const std::shared_ptr<TlsContext> tls_;
  const unsigned step_timeout_ticks_;
  Hello hello_;
  std::function<void(Outcome)> on_outcome_;  // Empty once finished or cancelled.
  asio::io_context& io_context_;
  std::optional<TimePoint> connect_start_time_;  // Of the first connection, once its connect has ended.
  std::string flow_address_;                     // The IP address that accepted the first connection.
  std::vector<std::shared_ptr<Connector>> connectors_;  // Set while the lookup or the TCP connect is pending.
  ConnectionList connections_;
  std::vector<bool> is_accepted_;
  std::optional<std::uint64_t> responder_id_;
  unsigned idle_ticks_ = 0;          // Since the last completed step.
  unsigned flow_connect_ticks_ = 0;  // Since the pending connects of the flows started.
};

}  // namespace sitelog::net
