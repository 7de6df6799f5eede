#include "net/transport/dial_attempt.h"

#include <algorithm>
#include <sstream>

namespace sitelog::net {
namespace {

// In an older attempt, a healthy acceptor may have closed the connection on its own timeout.
constexpr std::chrono::seconds kMaxAgeForRefusal{2};
static_assert(kMaxAgeForRefusal < kAcceptTimeoutTicks * kTickInterval);
// With the longest step timeout, a flow's connect gets at least as long as the first connection's.
constexpr unsigned kConnectsPerStep = 3;
static_assert(kMaxStepTimeoutTicks / kConnectsPerStep > kConnectTimeoutTicks);
static_assert(Connector::kMaxStartDelay < kConnectTimeoutTicks * kTickInterval);

}  // namespace

DialAttempt::DialAttempt(asio::io_context& io_context, asio::thread_pool& handshake_pool,
                         std::shared_ptr<TlsContext> tls, Hello hello, unsigned step_timeout_ticks,
                         std::function<void(Outcome)> on_outcome)
    : handshake_pool_(handshake_pool),
      tls_(std::move(tls)),
      step_timeout_ticks_(step_timeout_ticks),
      hello_(std::move(hello)),
      on_outcome_(std::move(on_outcome)),
      io_context_(io_context),
      connectors_(hello_.connection_count()),
      connections_(hello_.connection_count()),
      is_accepted_(hello_.connection_count()) {}

void DialAttempt::start(const std::string& address) { connect_socket(0, address); }

void DialAttempt::connect_socket(std::size_t index, const std::string& address) {
  connectors_[index] =
      Connector::start(io_context_, address, [weak = weak_from_this(), index](Connector::Outcome outcome) {
        if (const auto self = weak.lock()) self->handle_connect_outcome(index, std::move(outcome));
      });
}

void DialAttempt::handle_connect_outcome(std::size_t index, Connector::Outcome outcome) {
  const auto connector = std::exchange(connectors_[index], nullptr);
  if (index == 0) connect_start_time_ = connector->get_connect_start_time();
  if (!outcome) return fail(outcome.error().reason, outcome.error().is_refused);
  if (index == 0) {
    asio::error_code ignored;  // If the peer has closed the connection, its handshake fails.
    flow_address_ = (std::ostringstream() << outcome->remote_endpoint(ignored)).str();
  }
  idle_ticks_ = 0;
  connections_[index] =
      std::make_shared<Connection>(Stream(std::move(*outcome), tls_.get(), Stream::Side::kClient), *this);
  connections_[index]->start(handshake_pool_);
}

// A bonded or ECMP link selects a path by the source port, so only a new socket can avoid a failed path.
void DialAttempt::repeat_flow_connects() {
  if (++flow_connect_ticks_ < step_timeout_ticks_ / kConnectsPerStep) return;
  flow_connect_ticks_ = 0;
  for (std::size_t index = 1; index < connectors_.size(); ++index) {
    if (!connectors_[index]) continue;
    connectors_[index]->cancel();
    connect_socket(index, flow_address_);
  }
}

// The resolver has its own timeout, and a second lookup would only queue behind the first.
void DialAttempt::handle_tick() {
  if (connectors_.front() && !connectors_.front()->get_connect_start_time()) return;
  const bool is_connected = connections_.front() != nullptr;
  if (++idle_ticks_ > (is_connected ? step_timeout_ticks_ : kConnectTimeoutTicks)) {
    finish(tl::unexpected(DialFailure{.reason = "the handshake timed out", .is_step_timeout = is_connected}));
  } else {
    repeat_flow_connects();
  }
}

void DialAttempt::on_ready(Connection& connection) {
  idle_ticks_ = 0;
  if (const auto result = verify_certificate_name(connection.get_stream(), hello_.target_name()); !result) {
    return finish(tl::unexpected(DialFailure{.reason = result.error().message}));
  }
  const std::size_t index = find_index(connections_, connection);
  hello_.set_connection_index(static_cast<std::uint32_t>(index));
  connection.send_frame(FrameKind::kHello, hello_.SerializeAsString());
  // A peer that is down or paused costs one TLS handshake for each attempt, even if a proxy or its kernel
  // accepts connections. Closing a connection blocks this thread until its handshake step has ended.
  if (index != 0) return;
  flow_connect_ticks_ = 0;
  for (std::size_t next = 1; next < connectors_.size(); ++next) connect_socket(next, flow_address_);
}

void DialAttempt::on_frame(Connection& connection, FrameKind kind, SharedBytes body) {
  const Result<HelloReply> reply = parse_hello_reply(kind, body.get_view());
  if (reply) responder_id_ = reply->transport_id();
  if (const auto result = reply.and_then(check_hello_reply); !result) {
    return finish(tl::unexpected(
        DialFailure{.reason = result.error().message,
                    .is_identity_mismatch = result.error().code == ErrorCode::kIdentityMismatch}));
  }
  idle_ticks_ = 0;
  is_accepted_[find_index(connections_, connection)] = true;
  if (std::ranges::count(is_accepted_, false) == 0) finish(std::exchange(connections_, {}));
}

void DialAttempt::on_closed(Connection& /*connection*/, const asio::error_code& error) {
  fail(error.message(), error == asio::error::eof || error == asio::error::connection_reset ||
                            error == asio::error::broken_pipe);
}

// The age excludes the lookup. Otherwise a lost name server would hide the primary's crash.
void DialAttempt::fail(std::string reason, bool is_closed_by_host) {
  const bool is_prompt =
      connect_start_time_ && std::chrono::steady_clock::now() - *connect_start_time_ < kMaxAgeForRefusal;
  finish(tl::unexpected(DialFailure{is_closed_by_host && is_prompt, std::move(reason)}));
}

void DialAttempt::finish(Outcome outcome) {
  const auto self = shared_from_this();
  const auto on_outcome = std::exchange(on_outcome_, nullptr);
  cancel();
  if (on_outcome) on_outcome(std::move(outcome));
}

void DialAttempt::cancel() {
  on_outcome_ = nullptr;
  for (const auto& connector : connectors_) {
    if (connector) connector->cancel();
  }
  for (const auto& connection : connections_) {
    if (connection) connection->close();
  }
}

}  // namespace sitelog::net
