#include "node/storage/inline_flusher.h"

#include <pthread.h>

#include <asio/post.hpp>

#include "base/system.h"

namespace sitelog::node {

InlineFlusher::InlineFlusher(asio::io_context& core_context, log::Log& log, log::LogWriter& writer,
                             std::function<void()> on_flush, Duration max_flush_duration)
    : core_context_(core_context),
      log_(log),
      writer_(writer),
      on_flush_(std::move(on_flush)),
      max_flush_duration_(max_flush_duration),
      timer_(core_context),
      backup_thread_([this](const std::stop_token& stop_token) { run_backup(stop_token); }) {}

void InlineFlusher::update_mode(bool is_standby) {
  set_enabled(is_standby && flush_sequence_ % 2 == 0 &&
              writer_.get_mean_flush_duration() < max_flush_duration_);
}

void InlineFlusher::set_enabled(bool is_enabled) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) return;
  writer_.set_paused(is_enabled);
  handle_append();
}

void InlineFlusher::handle_append() {
  if (!is_enabled_ || is_flush_pending_ || log_.get_flushed_lsn() == log_.get_end_lsn()) return;
  is_flush_pending_ = true;
  // Frames that arrive once per interval need no timer, although their spacing varies.
  const TimePoint due_time = last_flush_time_ + writer_.get_flush_interval();
  if (get_time() >= due_time - writer_.get_flush_interval() / 2)
    return asio::post(core_context_, [this] { flush_log(); });
  timer_.expires_at(due_time);
  timer_.async_wait([this](const asio::error_code& error) {
    if (!error) flush_log();
  });
}

// A handler of its own, so that no caller's state is in use while the backup thread may run.
void InlineFlusher::flush_log() {
  if (!is_enabled_) {
    is_flush_pending_ = false;
    return;
  }
  last_flush_time_ = get_time();
  ++flush_sequence_;
  const bool has_succeeded = writer_.flush_log().has_value();
  ++flush_sequence_;
  { const std::lock_guard wait_for_backup_thread(takeover_mutex_); }
  is_flush_pending_ = false;
  if (has_succeeded) on_flush_();
  if (!has_succeeded || writer_.get_mean_flush_duration() >= max_flush_duration_) set_enabled(false);
  handle_append();
}

void InlineFlusher::run_backup(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "core-backup");
  constexpr Duration kPollInterval = std::chrono::milliseconds(1);
  std::unique_lock lock(takeover_mutex_);
  while (!stop_token.stop_requested()) {
    const std::uint64_t sequence = flush_sequence_;
    stop_condition_.wait_for(lock, stop_token, kTakeoverDelay, [] { return false; });
    while (sequence % 2 == 1 && sequence == flush_sequence_ && !core_context_.stopped())
      core_context_.run_one_for(kPollInterval);
  }
}

}  // namespace sitelog::node
