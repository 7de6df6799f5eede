// What the core thread publishes to the I/O threads and the workers.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "consensus/replica/serving_state.h"

namespace sitelog::execution {

struct StateSnapshot {
  std::shared_ptr<const consensus::ServingState> serving = std::make_shared<consensus::ServingState>();
  std::uint64_t version = 0;
  // How often this process has lost its primacy or become isolated. Each time, its connections close.
  std::uint64_t demotion_count = 0;
  // The core thread has not run for kStallTimeout, so `serving` may be out of date.
  bool is_core_blocked = false;
};

// Thread-safe; only the core thread modifies it, except through set_core_blocked.
//
// Read barriers are numbered by tickets. A request takes the ticket of the next barrier that will start, so a
// completed ticket proves that the epoch was current at some time after the request arrived.
class PublishedState {
 public:
  void publish_state(std::shared_ptr<const consensus::ServingState> serving, bool is_demotion) {
    const std::scoped_lock lock(mutex_);
    snapshot_.serving = std::move(serving);
    snapshot_.demotion_count += is_demotion ? 1 : 0;
    version_ = ++snapshot_.version;
  }

  void set_core_blocked(bool is_blocked) {
    const std::scoped_lock lock(mutex_);
    snapshot_.is_core_blocked = is_blocked;
    version_ = ++snapshot_.version;
  }

  // Takes the lock only if `snapshot` is out of date.
  void refresh_snapshot(StateSnapshot& snapshot) const {
    if (is_current(snapshot)) return;
    const std::scoped_lock lock(mutex_);
    snapshot = snapshot_;
  }

  bool is_current(const StateSnapshot& snapshot) const { return snapshot.version == version_; }

  std::uint64_t get_next_ticket() const { return next_ticket_; }
  // Call it before the barrier starts. Returns the barrier's ticket.
  std::uint64_t claim_ticket() { return next_ticket_++; }
  void complete_ticket(std::uint64_t ticket) { completed_ticket_ = ticket; }
  std::uint64_t get_completed_ticket() const { return completed_ticket_; }

  // LOG.POSITION on an idle primary needs a frame that proves the time. Any thread may ask for one.
  void request_frame() const { is_frame_requested_ = true; }
  bool take_frame_request() { return is_frame_requested_.exchange(false); }
  // The primary's log time at its last tick. No tick runs while it is paused, or cannot log.
  void set_log_time_us(std::int64_t log_time_us, TimePoint now) {
    log_time_us_ = log_time_us;
    log_clock_offset_us_ = log_time_us - count_microseconds(now);
  }
  std::int64_t get_log_time_us() const { return log_time_us_; }
  void reset_log_clock() { log_clock_offset_us_ = INT64_MAX; }
  // Advances the time of the last tick to `now`. Returns INT64_MAX before the first tick of an epoch.
  std::int64_t estimate_log_time_us(TimePoint now) const {
    const std::int64_t offset_us = log_clock_offset_us_;
    return offset_us == INT64_MAX ? INT64_MAX
                                  : std::max(get_log_time_us(), offset_us + count_microseconds(now));
  }

 private:
  static std::int64_t count_microseconds(TimePoint time) {
    return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
  }

  mutable std::mutex mutex_;
  StateSnapshot snapshot_;  // Guarded by mutex_.
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> next_ticket_ = 1;
  std::atomic<std::uint64_t> completed_ticket_ = 0;
  mutable std::atomic<bool> is_frame_requested_ = false;
  std::atomic<std::int64_t> log_time_us_ = INT64_MAX;
  std::atomic<std::int64_t> log_clock_offset_us_ = INT64_MAX;
};

}  // namespace sitelog::execution
