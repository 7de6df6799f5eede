#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <future>

#include "net/stream.h"

namespace sitelog::net {

// Runs the computation of a TLS handshake on a thread pool, so that it does not block the stream's event
// loop. Use it only on that loop's thread.
class PooledHandshake {
 public:
  using Handler = std::function<void(const asio::error_code&)>;

  // `handler` runs on the stream's executor, and must own this object and `stream`. Closing `stream` fails
  // the handshake; `pool` must be valid until then.
  void start(Stream& stream, asio::thread_pool& pool, Handler handler);
  // Blocks until the pool uses neither the stream nor its io_context. Call it before closing a stream that
  // lacks enable_concurrent_writes, or whose io_context the pool outlives.
  void wait_for_pool() const;

 private:
  void post_step(Handler handler);
  void finish_step(const asio::error_code& error, Handler handler);

  Stream* stream_ = nullptr;
  asio::thread_pool* pool_ = nullptr;
  std::future<void> step_;
};

}  // namespace sitelog::net
