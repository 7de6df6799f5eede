#pragma once

#include <asio/ip/tcp.hpp>
#include <atomic>
#include <memory>

#include "net/accept_loop.h"
#include "net/tls/tls.h"
#include "node/client/io_thread.h"

namespace sitelog::node {

// Accepts client connections on the thread that runs `io_context`, and gives them to the I/O threads.
// Destroy it only while `io_context` is not running.
class Listener {
 public:
  // Throws if the address cannot be bound or the certificate cannot be loaded.
  Listener(asio::io_context& io_context, const ClientContext& context, ThreadGroups& groups);

  void add_metrics(ClientMetrics& total) const;  // Any thread.

 private:
  void admit_connection(asio::ip::tcp::socket socket);
  // Returns whether the connection belongs to a burst that began without steady writes, as after a failover.
  bool record_arrival(TimePoint now);

  const ClientContext& context_;
  ThreadGroups& groups_;
  const std::shared_ptr<net::TlsContext> tls_;
  const std::uint64_t base_connection_id_;
  std::atomic<std::uint64_t> accepted_count_ = 0;
  std::atomic<std::uint64_t> rejected_count_ = 0;
  TimePoint last_arrival_time_;
  TimePoint burst_end_time_;
  net::AcceptLoop accept_loop_;
};

}  // namespace sitelog::node
