#include "frontend/listener.h"

#include <netinet/tcp.h>

#include "net/address.h"

namespace sitelog::frontend {
namespace {

// Clients that do not read must not use up the kernel's TCP memory, which the peers' sockets share.
constexpr int kMaxUnsentSocketBytes = 256 * kKiB;

net::Acceptors open_acceptors(asio::io_context& io_context, std::string_view address) {
  net::Acceptors acceptors = get_or_throw(net::open_listener(io_context, address));
  for (asio::ip::tcp::acceptor& acceptor : acceptors)
    setsockopt(acceptor.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentSocketBytes, sizeof(int));
  return acceptors;
}

// Connection ids start at this number, so that CLIENT KILL with an id from before a restart finds nothing. It
// is below 2^53, and so exact in JavaScript.
std::uint64_t get_unix_microseconds() {
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<std::uint64_t>(std::chrono::floor<std::chrono::microseconds>(time).count());
}

}  // namespace

Listener::Listener(asio::io_context& io_context, std::string_view address,
                   const std::optional<config::TlsConfig>& tls, const ServerContext& context,
                   AcceptHandler on_accepted)
    : context_(context),
      on_accepted_(std::move(on_accepted)),
      tls_(get_or_throw(
          net::TlsContext::get_process_context(tls, net::TlsMode::kServer, context.process_name))),
      base_connection_id_(get_unix_microseconds()),
      accept_loop_(std::in_place, open_acceptors(io_context, address),
                   [this](asio::ip::tcp::socket socket) { admit_connection(std::move(socket)); }) {}

void Listener::add_metrics(SessionMetrics& total) const {
  total.open_connection_count += context_.connections.get_connection_count();
  total.accepted_connection_count += accepted_count_;
  total.rejected_connection_count += rejected_count_;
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
  on_accepted_(net::Stream(std::move(socket), tls_.get(), net::Stream::Side::kServer), info);
}

}  // namespace sitelog::frontend
