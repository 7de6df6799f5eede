#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "log/log.h"
#include "log/segment_preparer.h"

namespace sitelog::log {

// Owns the thread that flushes a Log as soon as it has unflushed frames, and those that prepare
// segments. Frames that arrive during one flush form the next one.
class LogWriter {
 public:
  // Runs on the flush thread after each flush, so it must not block. After an error, such as a full disk,
  // the writer retries by itself.
  using FlushCallback = std::function<void(const Result<FlushCompletion>& completion)>;

  // `log` must outlive the writer. The destructor waits for a flush in flight and starts no other.
  // `max_jitter_bytes` is that of the SegmentPreparer.
  LogWriter(Log& log, FlushCallback on_flush, std::uint64_t max_jitter_bytes = 0);

  // Sets the least time from the start of one flush to the start of the next; initially zero. Thread-safe.
  void set_flush_interval(Duration interval) { flush_interval_ = interval; }
  Duration get_flush_interval() const { return flush_interval_; }

  // While the writer is paused, its thread starts no flush, and the owner calls flush_log. All are
  // thread-safe.
  void set_paused(bool is_paused);
  Result<FlushCompletion> flush_log();  // Does not call the FlushCallback.
  // A moving average, which starts high. A failed flush counts as a slow one.
  Duration get_mean_flush_duration() const { return mean_flush_duration_; }

 private:
  void run_flush_loop(const std::stop_token& stop_token);
  bool wait_until_resumed(const std::stop_token& stop_token);

  Log& log_;
  FlushCallback on_flush_;
  std::atomic<Duration> flush_interval_{};
  std::atomic<Duration> mean_flush_duration_{std::chrono::milliseconds(1)};
  std::mutex mutex_;
  bool is_paused_ = false;  // Guarded by mutex_.
  std::condition_variable_any resumed_;
  SegmentPreparer preparer_;
  std::jthread flush_thread_;
};

}  // namespace sitelog::log
