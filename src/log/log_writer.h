#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "log/log.h"

namespace sitelog::log {

// Owns the thread that flushes a Log as soon as it has unflushed frames, and the thread that prepares
// segments. Frames that arrive during one flush form the next one; there is no timer.
class LogWriter {
 public:
  // Runs on the flush thread after each flush, so it must not block. After an error, such as a full disk,
  // the writer retries by itself.
  using FlushCallback = std::function<void(const Result<FlushCompletion>& completion)>;

  // `log` must outlive the writer. The destructor waits for a flush in flight and starts no other.
  LogWriter(Log& log, FlushCallback on_flush);

 private:
  void run_flush_loop(const std::stop_token& stop_token);
  void run_prepare_loop(const std::stop_token& stop_token);
  void wait_before_retry(const std::stop_token& stop_token);

  Log& log_;
  FlushCallback on_flush_;
  std::mutex mutex_;
  std::condition_variable_any segment_consumed_;
  std::jthread prepare_thread_;
  std::jthread flush_thread_;
};

}  // namespace sitelog::log
