#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "node/client/client_context.h"
#include "node/client/execution_names.h"

namespace sitelog::node {

// Loads the keys of one I/O thread's writes in batches: on that thread if they are in memory, otherwise on
// a worker. Requests finish in any order; their Session restores it. Not thread-safe.
class Prefetcher {
 public:
  struct Callbacks {
    // On the I/O thread: the request has its keys, or it has been refused.
    std::function<void(Request&)> on_prefetched;
    // On a worker thread: must run the task on the I/O thread.
    std::function<void(std::function<void()>)> post_task;
  };

  Prefetcher(const ClientContext& context, asio::thread_pool& pool, Callbacks callbacks)
      : context_(context), pool_(pool), callbacks_(std::move(callbacks)) {}

  void add_request(Request& request, TimePoint now);
  // Prefetches the requests that were added since the last call, and the paced ones that are due.
  void flush_batch(TimePoint now);
  // Returns when flush_batch has work to do.
  TimePoint get_next_start_time() const;

  std::size_t get_batch_size() const { return batch_.size(); }
  std::uint64_t get_cold_request_count() const { return cold_request_count_; }

 private:
  // Returns false if `byte_count` is too small for pacing.
  bool pace_request(Request& request, std::size_t byte_count, TimePoint now);
  void load_cached_keys(const std::vector<Request*>& requests, TimePoint now);
  void start_cold_jobs(TimePoint now);
  void refuse_waiting_requests(std::deque<Request*>& requests, TimePoint now);
  // A large job has one request, whose values did not fit in an ordinary job.
  void start_job(std::vector<Request*> requests, bool is_large);
  void finish_job(const std::vector<Request*>& requests, const std::shared_ptr<store::ReadSet>& keys,
                  const Result<store::LoadStatus>& status, bool is_large);
  // Returns `keys`, counted in loaded_bytes_ for as long as a copy of the result exists.
  std::shared_ptr<const store::ReadSet> track_memory(std::shared_ptr<store::ReadSet> keys);
  bool is_over_memory_limit(const Request& request) const;
  void refuse_for_memory(Request& request);
  void refuse_request(Request& request, Request::Outcome outcome, std::string_view error_line);

  const ClientContext& context_;
  asio::thread_pool& pool_;
  const Callbacks callbacks_;
  std::multimap<TimePoint, Request*> paced_requests_;  // See WriteAdmission::schedule_large_write.
  std::vector<Request*> batch_;
  std::deque<Request*> cold_requests_;
  std::size_t running_job_count_ = 0;
  // One is loaded at a time, because a job's memory is counted only when it ends.
  std::deque<Request*> large_requests_;
  bool is_large_job_running_ = false;
  std::size_t single_request_job_count_ = 0;  // How many of the next jobs must not share their ReadSet.
  std::uint64_t cold_request_count_ = 0;
  // The memory of the ReadSets that requests still refer to, which far exceeds that of the requests when they
  // overwrite large values. The core thread may drop the last reference.
  std::shared_ptr<std::atomic<std::size_t>> loaded_bytes_ = std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace sitelog::node
