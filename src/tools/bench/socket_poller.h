#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <memory>
#include <vector>

#include "frontend/poller.h"

namespace sitelog::bench {

// Watches the established sockets of one io_context, and calls their handlers from that context. A reply then
// costs one read, whereas Asio's own reactor adds a read that fails and an epoll_ctl. Get it with
// asio::use_service. Not thread-safe.
class SocketPoller final : public asio::io_context::service {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void handle_events(std::uint32_t events) = 0;  // They may be spurious.
  };

  static inline asio::io_context::id id;

  explicit SocketPoller(asio::io_context& io_context);
  ~SocketPoller() override { poller_descriptor_.release(); }

  // Keeps `handler` alive until `events` is 0, which must precede the closing of `descriptor`. Returns false
  // if the kernel refuses.
  [[nodiscard]] bool set_events(int descriptor, std::uint32_t events, std::shared_ptr<Handler> handler);
  // How many batches of events have been handled.
  std::uint64_t get_batch_count() const { return batch_count_; }

 private:
  void shutdown() override { handlers_.clear(); }
  void await_events();

  frontend::Poller poller_;
  asio::posix::stream_descriptor poller_descriptor_;
  std::vector<std::shared_ptr<Handler>> handlers_;  // By descriptor.
  std::uint64_t batch_count_ = 0;
};

}  // namespace sitelog::bench
