#include "node/client/listener.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include "net/address.h"

namespace sitelog::node {
namespace {

constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(500);
constexpr int kKeepAliveIdleSeconds = 300;

}  // namespace

Listener::Listener(asio::io_context& io_context, const ClientContext& context,
                   std::span<const std::unique_ptr<IoThread>> io_threads)
    : context_(context),
      io_threads_(io_threads),
      tls_(get_or_throw(
          net::TlsContext::create(context.config.tls, net::TlsMode::kServer, context.node.name))),
      acceptor_(get_or_throw(net::open_listener(io_context, context.node.client_address))),
      retry_timer_(io_context) {
  // Accepted sockets inherit these, so the connection of a client whose host died is eventually closed.
  acceptor_.set_option(asio::socket_base::keep_alive(true));
  setsockopt(acceptor_.native_handle(), IPPROTO_TCP, TCP_KEEPIDLE, &kKeepAliveIdleSeconds, sizeof(int));
  accept_connection();
}

void Listener::add_metrics(ClientMetrics& total) const {
  total.open_connection_count += context_.connections.get_connection_count();
  total.accepted_connection_count += accepted_count_;
  total.rejected_connection_count += rejected_count_;
}

void Listener::accept_connection() {
  IoThread& io_thread = *io_threads_[accepted_count_ % io_threads_.size()];
  acceptor_.async_accept(io_thread.get_socket_context(),
                         [this, &io_thread](const asio::error_code& error, asio::ip::tcp::socket socket) {
                           if (!error) {
                             admit_connection(std::move(socket), io_thread);
                             return accept_connection();
                           }
                           spdlog::warn("cannot accept a client connection: {}", error.message());
                           retry_timer_.expires_after(kAcceptRetryDelay);
                           retry_timer_.async_wait([this](const asio::error_code&) { accept_connection(); });
                         });
}

void Listener::admit_connection(asio::ip::tcp::socket socket, IoThread& io_thread) {
  asio::error_code ignored;  // These calls fail only if the client has gone.
  if (context_.connections.get_connection_count() >= context_.config.clients.max_connection_count) {
    ++rejected_count_;
    constexpr std::string_view kRefusal = "-ERR max number of clients reached\r\n";
    if (!tls_) socket.send(asio::buffer(kRefusal), MSG_DONTWAIT, ignored);
    return;
  }
  const asio::ip::tcp::endpoint peer = socket.remote_endpoint(ignored);
  const ConnectionInfo info{.id = ++accepted_count_,
                            .address = fmt::format("{}:{}", peer.address().to_string(), peer.port()),
                            .accept_time = std::chrono::steady_clock::now()};
  context_.connections.put_connection(info);
  io_thread.add_connection(net::Stream(std::move(socket), tls_.get(), net::Stream::Side::kServer), info);
}

}  // namespace sitelog::node
