#include "net/pooled_handshake.h"

#include <asio/executor_work_guard.hpp>
#include <asio/packaged_task.hpp>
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
  // step_ keeps the task's captures alive, so the task gives them up before it ends.
  std::packaged_task<void()> task([this, handler = std::move(handler),
                                   work_guard = asio::make_work_guard(stream_->get_executor())]() mutable {
    asio::error_code error;
    stream_->continue_handshake(error);
    asio::post(work_guard.get_executor(), [this, error, owner = std::exchange(handler, nullptr)]() mutable {
      finish_step(error, std::move(owner));
    });
    work_guard.reset();
  });
  step_ = asio::post(*pool_, std::move(task));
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
