#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <stop_token>

#include "base/system.h"
#include "tools/bench/checker.h"
#include "tools/bench/connection_pool.h"
#include "tools/bench/discovery.h"
#include "tools/bench/schedule.h"
#include "tools/bench/statistics.h"

namespace sitelog::bench {

// What the workers of one run share.
struct RunContext {
  const Options& options;
  std::uint64_t run_id;
  const Credentials& credentials;
  Discovery& discovery;
  GapTracker& gap_tracker;
  std::stop_token stop_token;
};

// One thread's event loop, with its share of the connections and requests. Each stage (open_connections,
// run_requests, run_load) blocks. Only the two functions that say so are thread-safe.
class Worker final : private ConnectionPool::Handler {
 public:
  Worker(const RunContext& context, unsigned index);

  // Until this stage, only a few connections are open.
  Result<> open_connections();
  // Sends `make_request(index)` to the primary for each index below `count`, as fast as it answers. Each
  // request has about `command_count` commands.
  Result<> run_requests(std::uint64_t count, const std::function<Request(std::uint64_t)>& make_request,
                        std::uint64_t command_count = 1);
  void run_load(const LoadTimes& times);

  // Returns how many of the numbers below `total_count` belong to this worker, and the `ordinal`th of them.
  std::uint64_t count_own_numbers(std::uint64_t total_count) const;
  std::uint64_t get_own_number(std::uint64_t ordinal) const {
    return ordinal * options_.thread_count + index_;
  }

  Checker& get_checker() { return checker_; }
  const LoadStatistics& get_load_statistics() const { return statistics_; }
  IntervalStatistics take_interval_statistics();                  // Thread-safe.
  std::uint64_t get_reply_count() const { return reply_count_; }  // Of run_requests. Thread-safe.

 private:
  unsigned encode_request(const Request& request, std::string& output) override;
  void handle_final_reply(const Request& request, Reply reply, TimePoint arrival_time,
                          Position& connection_position) override;
  bool handle_failed_attempt(const Request& request, std::string_view code, bool is_outcome_unknown) override;
  void record_write(const Request& request, TimePoint arrival_time);
  void record_read(const Request& request, TimePoint arrival_time);

  // One iteration of a stage is begin_step, new requests, then finish_step.
  TimePoint begin_step();
  void finish_step(TimePoint wake_time);

  Schedule make_schedule(double rate, TimePoint start_time);
  // These return when they can next send, or TimePoint::max() if that depends on a reply.
  TimePoint send_due_writes(TimePoint now);
  TimePoint send_due_reads(TimePoint now);
  std::uint64_t take_write_number(TimePoint scheduled_time);
  void send_write(TimePoint scheduled_time, TimePoint now);
  void abandon_load(TimePoint now);

  const RunContext context_;
  const Options& options_;
  const unsigned index_;
  Random random_;
  Checker checker_;

  asio::io_context io_context_{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard_{io_context_.get_executor()};
  const SocketPoller& socket_poller_ = asio::use_service<SocketPoller>(io_context_);
  TimePoint next_step_time_;
  asio::steady_timer timer_{io_context_};
  TimePoint timer_expiry_ = TimePoint::max();  // The maximum means that the timer is not armed.
  ConnectionPool write_pool_;
  ConnectionPool read_pool_;  // Separate, so that a read does not queue behind a write's reply.
  std::uint64_t topology_generation_ = 0;
  TimePoint progress_time_;  // When write_pool_ last had a final reply or nothing pending.

  LoadTimes times_;
  Schedule write_schedule_;
  Schedule read_schedule_;
  bool has_started_reads_ = false;
  std::uint64_t write_count_ = 0;
  std::uint64_t next_write_ordinal_ = 0;
  const TimePoint unix_epoch_time_ = get_time() - std::chrono::milliseconds(get_unix_time_ms());
  std::deque<Request> due_settlements_;  // They precede new reservations.
  LoadStatistics statistics_;
  std::atomic<std::uint64_t> reply_count_ = 0;
  std::atomic<std::uint64_t> backlog_count_ = 0;
  std::atomic<std::uint64_t> connection_count_ = 0;
  std::mutex interval_mutex_;
  IntervalStatistics interval_;  // Guarded by interval_mutex_.
};

}  // namespace sitelog::bench
