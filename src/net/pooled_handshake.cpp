#include "net/pooled_handshake.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <utility>

namespace sitelog::net {

void PooledHandshake::start(Stream& stream, asio::thread_pool& pool, Handler handler) {
  stream_ = &stream;
  pool_ = &pool;
  post_step(std::move(handler));
}

void PooledHandshake::wait_for_pool() const {
  if (step_.valid()) step_.wait();
}

void PooledHandshake::post_step(Handler handler) {
  if (stream_->get_descriptor() < 0) return handler(asio::error::operation_aborted);
  // The future of a packaged_task would keep `handler`, and so this object, alive if the pool dropped the
  // task.
  std::promise<void> promise;
  step_ = promise.get_future();
  asio::post(*pool_, [this, handler = std::move(handler), promise = std::move(promise),
                      work_guard = asio::make_work_guard(stream_->get_executor())]() mutable {
    asio::error_code error;
    stream_->continue_handshake(error);
    asio::post(work_guard.get_executor(), [this, error, owner = std::exchange(handler, nullptr)]() mutable {
      finish_step(error, std::move(owner));
    });
    work_guard.reset();
    promise.set_value();
  });
}

void PooledHandshake::finish_step(const asio::error_code& error, Handler handler) {
  if (error != asio::error::would_block) return handler(error);
  stream_->get_socket().async_wait(
      stream_->get_read_wait_type(),
      [this, owner = std::move(handler)](const asio::error_code& result) mutable {
        result ? owner(result) : post_step(std::move(owner));
      });
}

}  // namespace sitelog::net
