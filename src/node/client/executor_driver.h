#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "execution/executor.h"
#include "frontend/mailbox.h"
#include "node/client/execution_names.h"

namespace sitelog::node {

// Runs the Executor on the core thread, and connects it to the I/O threads, the workers and the clock. Must
// be owned by a shared_ptr: its handlers hold weak ones.
class ExecutorDriver final : public std::enable_shared_from_this<ExecutorDriver>,
                             private execution::ExecutorHost {
 public:
  struct Dependencies {
    asio::io_context& core_context;
    asio::thread_pool& prefetch_pool;
    asio::thread_pool& bulk_pool;
    store::Database& database;
    execution::PrimaryPort& port;
    PublishedState& published_state;
    const config::Config& config;
    // Takes the requests out of the vector and gives them to the I/O thread with that index.
    std::function<void(std::size_t thread_index, std::vector<Request*>&)> return_requests;
    std::function<void()> on_barrier_completed;
  };

  explicit ExecutorDriver(Dependencies dependencies);

  execution::Executor& get_executor() { return executor_; }  // On the core thread.

  // ---- Any thread ----

  // Prepares the writes on the calling thread, and empties `requests`. Those of one thread execute in the
  // order of submission.
  void submit_requests(std::vector<Request*>& requests);
  // See Executor::request_barrier.
  void request_barrier(std::uint64_t ticket);
  void notify_tail_space();
  void schedule_run() override;

 private:
  void await_tail_space() override;
  void start_job(std::function<void()> job, std::function<void()> on_done, bool is_large) override;
  void return_requests(std::size_t thread_index, std::vector<Request*>& requests) override {
    dependencies_.return_requests(thread_index, requests);
  }
  void notify_barrier_completed() override { dependencies_.on_barrier_completed(); }

  void run_when_due();
  void run();
  void start_timeout_timer();

  const Dependencies dependencies_;
  frontend::Mailbox<execution::QueuedWrite> inbox_;
  std::atomic<bool> is_run_scheduled_ = false;
  std::atomic<bool> is_waiting_for_tail_ = false;
  std::atomic<std::uint64_t> requested_ticket_ = 0;

  // The members below belong to the core thread.
  execution::Executor executor_;
  std::vector<execution::QueuedWrite> received_writes_;
  asio::steady_timer frame_timer_;
  asio::steady_timer timeout_timer_;
  bool is_timer_running_ = false;
};

}  // namespace sitelog::node
