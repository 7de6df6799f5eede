#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "frontend/link_protocol.h"
#include "net/stream.h"

namespace sitelog::gateway {

// Connects to nodes and monitors as the gateway's own user. Its handlers run on the thread of `io_context`.
class Dialer {
 public:
  struct OpenLink {
    std::unique_ptr<net::Stream> stream;  // Detached from `io_context`.
    std::uint64_t connection_id = 0;
  };
  using OpenLinks = std::array<OpenLink, frontend::link::kLaneCount>;

  // Throws if the cluster has users but no readable password of one with Role::kDiscover, or if ca.crt is
  // invalid.
  Dialer(asio::io_context& io_context, const config::Config& config, std::string listen_address);

  // Any thread. Opens one link for each lane. Passes null, and logs the reason, if any fails.
  void open_links(std::string address, std::function<void(std::shared_ptr<OpenLinks>)> handler);
  // Asks the next monitor for the members' client addresses. Calls `handler` only if it names them.
  void fetch_members(std::function<void(std::vector<std::string>)> handler);
  // These two require TLS. The second may run on any thread.
  void refresh_certificates() { tls_->refresh_certificates(); }
  bool is_revoked(X509& certificate) const { return tls_->is_revoked(certificate); }

 private:
  class Exchange;

  void report_outcome(const std::string& address, const std::string& error);

  asio::io_context& io_context_;
  const config::Config& config_;
  const std::string listen_address_;
  const std::shared_ptr<net::TlsContext> tls_;
  const std::string login_command_;                       // Empty without users.
  std::map<std::string, std::string> errors_by_address_;  // The last, so that each is logged once.
  std::size_t next_monitor_index_ = 0;
};

}  // namespace sitelog::gateway
