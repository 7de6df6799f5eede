// What the core thread publishes to the I/O threads and the workers.
#pragma once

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
    if (snapshot.version == version_) return;
    const std::scoped_lock lock(mutex_);
    snapshot = snapshot_;
  }

  std::uint64_t get_next_ticket() const { return next_ticket_; }
  // Call it before the barrier starts. Returns the barrier's ticket.
  std::uint64_t claim_ticket() { return next_ticket_++; }
  void complete_ticket(std::uint64_t ticket) { completed_ticket_ = ticket; }
  std::uint64_t get_completed_ticket() const { return completed_ticket_; }

  // LOG.POSITION on an idle primary needs a frame that proves the time. Any thread may ask for one.
  void request_frame() const { is_frame_requested_ = true; }
  bool take_frame_request() { return is_frame_requested_.exchange(false); }
  // The primary's log time, as of at most Executor::kTickInterval ago.
  void set_log_time_us(std::int64_t log_time_us) { log_time_us_ = log_time_us; }
  std::int64_t get_log_time_us() const { return log_time_us_; }

 private:
  mutable std::mutex mutex_;
  StateSnapshot snapshot_;  // Guarded by mutex_.
  std::atomic<std::uint64_t> version_ = 0;
  std::atomic<std::uint64_t> next_ticket_ = 1;
  std::atomic<std::uint64_t> completed_ticket_ = 0;
  mutable std::atomic<bool> is_frame_requested_ = false;
  std::atomic<std::int64_t> log_time_us_ = INT64_MAX;
};

}  // namespace sitelog::execution
