#include "log/log_writer.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <tuple>

#include "base/system.h"

namespace sitelog::log {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{100};
// With a flush interval of at least this, a faster flush gains nothing.
constexpr std::chrono::microseconds kMinIdleInterval{500};
// A flush this fast waits for no metadata, so prewriting would only slow it.
constexpr std::chrono::microseconds kMinFlushDurationForPrewrite{100};

}  // namespace

LogWriter::LogWriter(Log& log, FlushCallback on_flush, std::uint64_t max_jitter_bytes)
    : log_(log), on_flush_(std::move(on_flush)), preparer_(log, max_jitter_bytes) {
  // This prepares the end of the log before a commit waits for it. The next flush reports an error.
  if (log_.get_flushed_lsn() == log_.get_end_lsn()) std::ignore = log_.flush();
  flush_thread_ = std::jthread([this](const std::stop_token& stop_token) { run_flush_loop(stop_token); });
}

void LogWriter::set_paused(bool is_paused) {
  const std::lock_guard lock(mutex_);
  is_paused_ = is_paused;
  resumed_.notify_all();
}

bool LogWriter::wait_until_resumed(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return resumed_.wait(lock, stop_token, [this] { return !is_paused_; });
}

Result<FlushCompletion> LogWriter::flush_log() {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const bool may_prewrite =
      get_flush_interval() < kMinIdleInterval && get_mean_flush_duration() >= kMinFlushDurationForPrewrite;
  Result<FlushCompletion> completion = log_.flush(may_prewrite);
  const Duration duration = completion ? std::chrono::steady_clock::now() - start_time : kRetryInterval;
  mean_flush_duration_ = (15 * get_mean_flush_duration() + duration) / 16;
  preparer_.handle_flush(start_time);
  return completion;
}

void LogWriter::run_flush_loop(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log-flush");
  bool was_failing = false;
  while (log_.wait_for_unflushed_frames(stop_token) && wait_until_resumed(stop_token)) {
    const TimePoint next_time = std::chrono::steady_clock::now() + get_flush_interval();
    const Result<FlushCompletion> completion = flush_log();
    on_flush_(completion);
    if (!completion && !was_failing)
      spdlog::error("cannot flush the log, retrying: {}", completion.error().message);
    was_failing = !completion;
    if (was_failing) sleep_unless_stopped(kRetryInterval, stop_token);
    std::this_thread::sleep_until(next_time);
  }
}

}  // namespace sitelog::log
