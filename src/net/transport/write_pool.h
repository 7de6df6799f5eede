#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "net/thread_pool.h"

namespace sitelog::net {

// The threads that write large bulks. Thread-safe. The destructor waits for the running jobs, and drops the
// rest.
//
// Waking a thread costs the waker several microseconds, and the event loop submits a job for each recipient
// of a chunk. So only the first job wakes a thread, and each thread wakes the next before it starts its own
// job.
//
// Invariant: exactly while `jobs_` is not empty, one call of run_next_job is pending.
class WritePool {
 public:
  ~WritePool();

  void submit_job(std::function<void()> job);

 private:
  static constexpr unsigned kThreadCount = 3;

  void post_next_job();
  void run_next_job();

  std::mutex mutex_;
  std::deque<std::function<void()>> jobs_;  // Guarded by mutex_.
  const std::unique_ptr<asio::thread_pool> threads_ =
      start_thread_pool("peer-send", kThreadCount, /*is_background=*/false);
};

}  // namespace sitelog::net
