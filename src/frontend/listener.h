#pragma once

#include <asio/ip/tcp.hpp>
#include <atomic>
#include <functional>
#include <memory>

#include "frontend/server_context.h"
#include "frontend/session_metrics.h"
#include "net/accept_loop.h"
#include "net/stream.h"
#include "net/tls/tls.h"

namespace sitelog::frontend {

// Accepts and registers client connections on the thread that runs `io_context`. Destroy it only on that
// thread, or while `io_context` is not running.
class Listener {
 public:
  using AcceptHandler = std::function<void(net::Stream stream, ConnectionInfo info)>;

  // With `tls`, presents the certificate of `context.process_name`. Throws if `address` cannot be bound or
  // the certificate cannot be loaded.
  Listener(asio::io_context& io_context, std::string_view address,
           const std::optional<config::TlsConfig>& tls, const ServerContext& context,
           AcceptHandler on_accepted);

  void add_metrics(SessionMetrics& total) const;  // Any thread.

 private:
  void admit_connection(asio::ip::tcp::socket socket);

  const ServerContext& context_;
  const AcceptHandler on_accepted_;
  const std::shared_ptr<net::TlsContext> tls_;
  const std::uint64_t base_connection_id_;
  std::atomic<std::uint64_t> accepted_count_ = 0;
  std::atomic<std::uint64_t> rejected_count_ = 0;
  net::AcceptLoop accept_loop_;
};

}  // namespace sitelog::frontend
