#include "node/client/executor_driver.h"

#include <asio/post.hpp>

#include "base/system.h"

namespace sitelog::node {

ExecutorDriver::ExecutorDriver(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      executor_({*this, dependencies_.database, dependencies_.port, dependencies_.published_state,
                 dependencies_.config}),
      frame_timer_(dependencies_.core_context),
      timeout_timer_(dependencies_.core_context) {}

void ExecutorDriver::submit_requests(std::vector<Request*>& requests) {
  thread_local std::vector<execution::QueuedWrite> writes;
  execution::prepare_writes(requests, writes);
  requests.clear();
  if (inbox_.push_items(writes)) schedule_run();
}

void ExecutorDriver::request_barrier(std::uint64_t ticket) {
  std::uint64_t requested_ticket = requested_ticket_;
  while (requested_ticket < ticket) {
    if (requested_ticket_.compare_exchange_weak(requested_ticket, ticket)) return schedule_run();
  }
}

void ExecutorDriver::await_tail_space() {
  is_waiting_for_tail_ = true;
  std::atomic_thread_fence(std::memory_order_seq_cst);  // Pairs with ClientService::notify_visible_lsn.
}

void ExecutorDriver::notify_tail_space() {
  if (is_waiting_for_tail_ && is_waiting_for_tail_.exchange(false)) schedule_run();
}

void ExecutorDriver::schedule_run() {
  if (is_run_scheduled_.exchange(true)) return;
  asio::post(dependencies_.core_context, [weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->run_when_due();
  });
}

// is_run_scheduled_ stays set during the wait, so further requests do not wake the core thread.
void ExecutorDriver::run_when_due() {
  if (get_time() >= executor_.get_next_frame_time()) return run();
  frame_timer_.expires_at(executor_.get_next_frame_time());
  frame_timer_.async_wait([weak_self = weak_from_this()](const asio::error_code& error) {
    if (const auto self = weak_self.lock(); self && !error) self->run();
  });
}

void ExecutorDriver::run() {
  is_run_scheduled_ = false;
  inbox_.take_items(received_writes_);
  executor_.add_writes(received_writes_);
  executor_.request_barrier(requested_ticket_);
  executor_.run(get_time());
  start_timeout_timer();
}

void ExecutorDriver::start_job(std::function<void()> job, std::function<void()> on_done, bool is_large) {
  asio::thread_pool& pool = is_large ? dependencies_.bulk_pool : dependencies_.prefetch_pool;
  // ClientService joins the pool before it destroys the driver.
  asio::post(pool, [this, job, on_done, weak_self = weak_from_this()] {
    job();
    asio::post(dependencies_.core_context, [weak_self, on_done] {
      const auto self = weak_self.lock();
      if (!self) return;
      on_done();
      self->run();
    });
  });
}

// The timer only produces errors, and runs only while a request waits.
void ExecutorDriver::start_timeout_timer() {
  if (is_timer_running_ || !executor_.has_waiting_requests()) return;
  is_timer_running_ = true;
  timeout_timer_.expires_after(execution::Executor::kTimeoutCheckInterval);
  timeout_timer_.async_wait([weak_self = weak_from_this()](const asio::error_code&) {
    const auto self = weak_self.lock();
    if (!self) return;
    self->is_timer_running_ = false;
    self->executor_.expire_replies(get_time());
    self->run();
  });
}

}  // namespace sitelog::node
