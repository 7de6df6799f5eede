#include "node/client/listener.h"

#include <netinet/tcp.h>

#include "net/address.h"

namespace sitelog::node {
namespace {

constexpr Duration kMaxBurstGap = std::chrono::milliseconds(500);
constexpr Duration kMaxBurstDuration = std::chrono::seconds(10);
constexpr int kKeepAliveIdleSeconds = 300;
// Clients that do not read must not use up the kernel's TCP memory, which the peers' sockets share.
constexpr int kMaxUnsentSocketBytes = 256 * kKiB;

// Accepted sockets inherit the keep-alive, which eventually closes the connection of a client whose host
// died.
asio::ip::tcp::acceptor open_acceptor(asio::io_context& io_context, std::string_view address) {
  asio::ip::tcp::acceptor acceptor = get_or_throw(net::open_listener(io_context, address));
  acceptor.set_option(asio::socket_base::keep_alive(true));
  setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepAliveIdleSeconds, sizeof(int));
  setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSocketBytes, sizeof(int));
  return acceptor;
}

// Connection ids start at this number, so that CLIENT KILL with an id from before a restart finds nothing. It
// is below 2^53, and so exact in JavaScript.
std::uint64_t get_unix_microseconds() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<std::uint64_t>(std::chrono::floor<std::chrono::microseconds>(time).count());
}

}  // namespace

Listener::Listener(asio::io_context& io_context, const ClientContext& context, ThreadGroups& groups)
    : context_(context),
      groups_(groups),
      tls_(get_or_throw(
          net::TlsContext::create(context.config.tls, net::TlsMode::kServer, context.node.name))),
      base_connection_id_(get_unix_microseconds()),
      accept_loop_(open_acceptor(io_context, context.node.client_address),
                   [this](asio::ip::tcp::socket socket) { admit_connection(std::move(socket)); }) {}

void Listener::add_metrics(ClientMetrics& total) const {
  total.open_connection_count += context_.connections.get_connection_count();
  total.accepted_connection_count += accepted_count_;
  total.rejected_connection_count += rejected_count_;
}

bool Listener::record_arrival(TimePoint now) {
  if (now - std::exchange(last_arrival_time_, now) > kMaxBurstGap) burst_end_time_ = {};
  if (!context_.write_admission.has_steady_writes(now)) burst_end_time_ = now + kMaxBurstDuration;
  return now < burst_end_time_;
}

void Listener::admit_connection(asio::ip::tcp::socket socket) {
  asio::error_code ignored;  // These calls fail only if the client has gone.
  if (context_.connections.get_connection_count() >= context_.max_connection_count) {
    ++rejected_count_;
    constexpr std::string_view kRefusal = "-ERR max number of clients reached\r\n";
    if (!tls_) socket.send(asio::buffer(kRefusal), MSG_DONTWAIT, ignored);
    return;
  }
  const asio::ip::tcp::endpoint peer = socket.remote_endpoint(ignored);
  const ConnectionInfo info{.id = base_connection_id_ + ++accepted_count_,
                            .address = fmt::format("{}:{}", peer.address().to_string(), peer.port()),
                            .accept_time = std::chrono::steady_clock::now()};
  context_.connections.put_connection(info);
  ThreadGroup& group = groups_[tls_ ? ThreadRole::kHandshake : ThreadRole::kRead];
  const std::uint32_t session_number = group.add_session();
  // Handshakes get all their threads only while the load itself waits for them.
  const bool is_urgent = tls_ && record_arrival(info.accept_time);
  group.get_thread(session_number, is_urgent ? group.get_thread_count() : group.get_used_count())
      .add_connection(net::Stream(std::move(socket), tls_.get(), net::Stream::Side::kServer), info,
                      session_number);
}

}  // namespace sitelog::node
