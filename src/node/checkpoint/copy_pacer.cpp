#include "node/checkpoint/copy_pacer.h"

#include <algorithm>

namespace sitelog::node {
namespace {

// A waiting chunk notices a new rate within this time. A chunk this late does not delay the next.
constexpr Duration kPacingInterval = std::chrono::milliseconds(5);

}  // namespace

void CopyPacer::wait_for_rate_limit(std::uint64_t byte_count, Priority priority,
                                    const std::stop_token& stop_token) {
  const bool is_high = priority == Priority::kHigh;
  std::unique_lock lock(mutex_);
  if (is_high) ++high_priority_waiter_count_;
  for (std::uint64_t rate = rate_limit_; rate != 0 && !stop_token.stop_requested(); rate = rate_limit_) {
    const TimePoint now = std::chrono::steady_clock::now();
    const TimePoint due_time = last_chunk_time_ + Duration(std::chrono::seconds(1)) *
                                                      static_cast<std::int64_t>(last_chunk_bytes_) /
                                                      static_cast<std::int64_t>(rate);
    if (now >= due_time && (is_high || high_priority_waiter_count_ == 0)) {
      last_chunk_time_ = std::max(due_time, now - kPacingInterval);
      last_chunk_bytes_ = byte_count;
      break;
    }
    const Duration delay = now < due_time ? std::min(due_time - now, kPacingInterval) : kPacingInterval;
    stopped_.wait_for(lock, stop_token, delay, [] { return false; });
  }
  if (is_high) --high_priority_waiter_count_;
}

}  // namespace sitelog::node
