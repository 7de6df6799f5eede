#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "net/transport/connection.h"
#include "net/transport/transport.h"

namespace sitelog::net {

// Serves authenticated RPC connections on its own thread, so that copying and encrypting a checkpoint
// takes no time from the commit path.
class RpcServer final : private ConnectionListener {
 public:
  // Called on the server's thread.
  using RequestHandler = std::function<void(Hello caller, SharedBytes request, RpcResponder respond)>;

  // `tls` is null for plain TCP.
  RpcServer(std::shared_ptr<TlsContext> tls, RequestHandler on_request);
  ~RpcServer() override;

  // Takes over a stream whose Hello has been checked, and replies to it. Thread-safe.
  void adopt_stream(Stream stream, Hello caller);

 private:
  struct Client {
    std::shared_ptr<Connection> connection;
    Hello caller;
    bool has_pending_call = false;
    std::stop_source disconnection_source;
  };

  void on_ready(Connection& connection) override;
  void on_frame(Connection& connection, FrameKind kind, SharedBytes body) override;
  void on_closed(Connection& connection, const asio::error_code& error) override;
  void send_response(Connection* connection, const SharedBytes& response);
  bool is_revoked(Connection& connection) const;
  void close_revoked_clients();

  const std::shared_ptr<TlsContext> tls_;
  const RequestHandler on_request_;
  // Shared with the responders. Once it is stopped, what they post is destroyed without being run.
  const std::shared_ptr<asio::io_context> io_context_ = std::make_shared<asio::io_context>(1);
  std::map<Connection*, Client> clients_;
  std::thread thread_;
};

}  // namespace sitelog::net
