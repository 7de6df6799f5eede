#pragma once

#include <functional>

#include "frontend/connection.h"
#include "frontend/poller.h"
#include "gateway/dialer.h"
#include "gateway/node_links.h"

namespace sitelog::gateway {

// The sockets of one thread's links. Not thread-safe.
class LinkSockets final : public LinkTransport {
 public:
  struct Dependencies {
    NodeLinks& links;
    Dialer& dialer;
    frontend::Poller& poller;
    frontend::Poller::Tag first_tag = 0;  // This tag and all above it are free.
    std::span<char, frontend::Connection::kScratchBytes> scratch;
    std::function<void(std::function<void()>)> post_task;  // From any thread to this one.
  };

  explicit LinkSockets(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  void handle_event(frontend::Poller::Tag tag);
  // Sends the frames that have accumulated since the last call.
  void flush_links();
  // Abandons each node that presented a certificate which the loaded revocation list names.
  void close_revoked_links();

  void dial_node(std::uint32_t node_index, const std::string& address) override;
  void close_links(std::uint32_t node_index) override { sockets_[node_index].clear(); }
  std::string& get_output(std::uint32_t node_index, std::size_t lane) override {
    return sockets_[node_index][lane].connection.get_output();
  }
  void receive_frames(std::uint32_t node_index, std::size_t lane) override;

 private:
  struct Socket {
    X509* certificate = nullptr;  // The node's; owned by `connection`, and null without TLS.
    frontend::Connection connection;
    frontend::Poller::Tag tag = 0;
    std::uint32_t awaited_events = EPOLLIN;
  };

  // Returns nullopt if the poller refuses a socket.
  std::optional<ConnectionIds> adopt_links(std::uint32_t node_index, Dialer::OpenLinks& links);

  const Dependencies dependencies_;
  std::vector<std::vector<Socket>> sockets_;  // By node and lane; empty while the node is not connected.
};

}  // namespace sitelog::gateway
