#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "log/log_writer.h"

namespace sitelog::node {

// Flushes a standby's log on the core thread while a flush takes less time than the two wake-ups of handing
// it to the LogWriter. See journal/decisions/commit-path-cpu.md.
//
// A disk that stalls must not silence the node. So if a flush lasts longer than kTakeoverDelay, a backup
// thread runs the core loop until that flush returns. Only one of the two threads uses the node's state at a
// time.
class InlineFlusher {
 public:
  static constexpr Duration kMaxFlushDuration = std::chrono::microseconds(150);
  static constexpr Duration kTakeoverDelay = std::chrono::milliseconds(10);

  // `on_flush` runs on the core thread after each successful inline flush. The writer retries a failed one.
  InlineFlusher(asio::io_context& core_context, log::Log& log, log::LogWriter& writer,
                std::function<void()> on_flush, Duration max_flush_duration = kMaxFlushDuration);

  // Both on the core thread. Call the first periodically; it chooses who flushes.
  void update_mode(bool is_standby);
  void handle_append();

  bool is_enabled() const { return is_enabled_; }

 private:
  void set_enabled(bool is_enabled);
  void flush_log();
  void run_backup(const std::stop_token& stop_token);

  asio::io_context& core_context_;
  log::Log& log_;
  log::LogWriter& writer_;
  const std::function<void()> on_flush_;
  const Duration max_flush_duration_;
  asio::steady_timer timer_;
  bool is_enabled_ = false;
  bool is_flush_pending_ = false;  // Scheduled or running.
  TimePoint last_flush_time_;

  std::mutex takeover_mutex_;  // The backup thread holds it while it runs the core loop.
  std::condition_variable_any stop_condition_;
  std::atomic<std::uint64_t> flush_sequence_ = 0;  // Odd during a flush.
  std::jthread backup_thread_;
};

}  // namespace sitelog::node
