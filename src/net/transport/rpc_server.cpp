#include "net/transport/rpc_server.h"

#include <netinet/tcp.h>
#include <pthread.h>

#include <algorithm>

#include "base/check.h"
#include "base/descriptor_budget.h"
#include "net/periodic_timer.h"

namespace sitelog::net {
namespace {

constexpr ConnectionLimits kRpcLimits{kMaxMessageBytes, kMaxRpcBytes + kKiB, 64 * kKiB};
constexpr std::chrono::milliseconds kRevocationCheckInterval{200};

// Releases the connection of a caller whose host has vanished, after about 30 s.
void shorten_keepalive(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 10);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 5);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, 30'000);
}

}  // namespace

RpcServer::RpcServer(std::shared_ptr<TlsContext> tls, RequestHandler on_request)
    : tls_(std::move(tls)), on_request_(std::move(on_request)), thread_([this] {
        pthread_setname_np(pthread_self(), "rpc");
        const PeriodicTimer timer(*io_context_, kRevocationCheckInterval,
                                  [this] { close_revoked_clients(); });
        io_context_->run();
        for (const auto& [connection, client] : clients_) connection->close();
      }) {}

RpcServer::~RpcServer() {
  asio::post(*io_context_, [this] { io_context_->stop(); });  // After the streams that are being adopted.
  thread_.join();
}

void RpcServer::adopt_stream(Stream stream, Hello caller) {
  shorten_keepalive(stream.get_socket().native_handle());
  stream.move_to_context(*io_context_);
  ConnectionListener& listener = *this;
  auto connection = std::make_shared<Connection>(std::move(stream), listener);
  connection->set_listener(listener, kRpcLimits);
  asio::post(*io_context_, [this, client = Client{std::move(connection), std::move(caller)}] {
    clients_.emplace(client.connection.get(), client);
    client.connection->start();
  });
}

void RpcServer::on_ready(Connection& connection) {
  const std::size_t max_client_count = get_descriptor_budget().rpc_connection_count;
  // Any certificate of the CA may connect, but none may lock the administrator out.
  if (clients_.size() > max_client_count && clients_.at(&connection).caller.source_name() == kAdminName) {
    const auto other = std::ranges::find_if(
        clients_, [](const auto& entry) { return entry.second.caller.source_name() != kAdminName; });
    if (other != clients_.end()) {
      on_closed(*other->first, {});
      return connection.send_frame(FrameKind::kHelloReply, {});
    }
  }
  if (clients_.size() <= max_client_count) return connection.send_frame(FrameKind::kHelloReply, {});
  connection.send_frame(FrameKind::kHelloReply,
                        encode_hello_reply(make_error("more than {} RPC connections", max_client_count)));
  on_closed(connection, {});
}

void RpcServer::on_frame(Connection& connection, FrameKind kind, SharedBytes body) {
  Client& client = clients_.at(&connection);
  if (kind != FrameKind::kRpcRequest || std::exchange(client.has_pending_call, true)) {
    return on_closed(connection, {});
  }
  if (is_revoked(connection)) return on_closed(connection, {});
  const auto respond = [this, io_context = io_context_,
                        weak = connection.weak_from_this()](SharedBytes response) {
    SITELOG_CHECK(response.size() <= kMaxRpcBytes, "response size={}", response.size());
    asio::post(*io_context,
               [this, weak, bytes = std::move(response)] { send_response(weak.lock().get(), bytes); });
  };
  on_request_(client.caller, std::move(body), {{respond}, client.disconnection_source.get_token()});
}

void RpcServer::send_response(Connection* connection, const SharedBytes& response) {
  const auto client = clients_.find(connection);
  if (client == clients_.end()) return;
  client->second.has_pending_call = false;
  connection->send_frame(FrameKind::kRpcResponse, {}, {&response, 1});
}

bool RpcServer::is_revoked(Connection& connection) const {
  return tls_ && tls_->is_revoked(*connection.get_stream().get_certificate());
}

void RpcServer::close_revoked_clients() {
  std::erase_if(clients_, [this](const auto& entry) {
    if (!is_revoked(*entry.first)) return false;
    entry.first->close();
    return true;
  });
}

void RpcServer::on_closed(Connection& connection, const asio::error_code& /*error*/) {
  connection.close();
  if (const auto client = clients_.extract(&connection)) client.mapped().disconnection_source.request_stop();
}

}  // namespace sitelog::net
