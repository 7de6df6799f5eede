#include "log/segment_preparer.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "base/scheduling.h"
#include "base/system.h"
#include "base/timing.h"

namespace sitelog::log {
namespace {

// tmpfs allocates and clears every page. In a virtual machine, one thread may do only 350 MB/s of that.
constexpr std::size_t kThreadCount = 3;
constexpr Duration kReserveDuration = 1s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

std::size_t compute_spare_count(std::uint64_t byte_count, Duration duration, std::uint64_t segment_bytes) {
  const double segments_per_second = static_cast<double>(byte_count) / static_cast<double>(segment_bytes) /
                                     to_seconds(std::max(duration, Duration{1}));
  return static_cast<std::size_t>(std::clamp<double>(
      std::ceil(segments_per_second * to_seconds(kReserveDuration)), 1, SegmentPreparer::kMaxSpareCount));
}

SegmentPreparer::SegmentPreparer(Log& log, std::uint64_t max_jitter_bytes)
    : log_(log),
      max_jitter_bytes_(max_jitter_bytes),
      random_(make_random_id()),
      last_check_lsn_(log.get_flushed_lsn()) {
  for (std::size_t index = 0; index < kThreadCount; ++index)
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { run_thread(index, stop_token); });
}

// All replicas start a segment at about the same LSN. The interval is random so that they do not all prepare
// the next one at once, which would slow every flush that a commit could use.
void SegmentPreparer::handle_flush(TimePoint now) {
  const std::lock_guard lock(mutex_);
  const Lsn flushed_lsn = log_.get_flushed_lsn();
  const std::uint64_t byte_count = flushed_lsn - last_check_lsn_;
  if (flushed_lsn >= last_check_lsn_ && byte_count < check_interval_bytes_) return;
  const std::uint64_t segment_bytes = log_.get_segment_bytes();
  target_count_ = compute_spare_count(byte_count, now - last_check_time_, segment_bytes);
  last_check_lsn_ = flushed_lsn;
  last_check_time_ = now;
  check_interval_bytes_ =
      std::uniform_int_distribution(max_jitter_bytes_ / 16, max_jitter_bytes_ / 2)(random_);
  if (log_.get_spare_segment_count() < target_count_) demand_changed_.notify_all();
}

// Each further thread helps only with a larger deficit.
void SegmentPreparer::run_thread(std::size_t thread_index, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log-prepare");
  lower_thread_priority();
  bool was_failing = false;
  while (true) {
    std::unique_lock lock(mutex_);
    demand_changed_.wait(lock, stop_token,
                         [&] { return log_.get_spare_segment_count() + thread_index < target_count_; });
    if (stop_token.stop_requested()) return;
    const std::size_t max_spare_count = target_count_;
    lock.unlock();
    const Result<> result = log_.prepare_segment(max_spare_count);
    if (!result && !was_failing)
      spdlog::error("cannot prepare a log segment, retrying: {}", result.error().message);
    was_failing = !result;
    if (was_failing) sleep_unless_stopped(kRetryInterval, stop_token);
  }
}

}  // namespace sitelog::log
