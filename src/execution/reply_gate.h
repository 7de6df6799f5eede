#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <utility>

#include "base/types.h"

namespace sitelog::execution {

// What must be known before a transaction's outcome may be sent to its client.
struct ReleaseCondition {
  // The outcome depends on the log below this LSN, which must be confirmed in the current epoch.
  Lsn lsn;
  // The read barrier that must have completed, or 0. An outcome that is not in the log needs one, because
  // no acknowledgement proves that its epoch was still current when it was computed.
  std::uint64_t barrier_sequence = 0;
};

// Holds the replies of one epoch until their ReleaseCondition is met. No I/O, no clock; not thread-safe.
//
// Invariant: release_replies passes a reply on only if confirmed_lsn_ is set, covers the reply's LSN, and the
// reply's barrier has completed. Every other way out of the gate means that the outcome is unknown.
template <class Reply>
class ReplyGate {
 public:
  bool is_met(const ReleaseCondition& condition) const {
    return confirmed_lsn_ && condition.lsn <= *confirmed_lsn_ &&
           condition.barrier_sequence <= completed_barrier_;
  }
  bool is_empty() const { return lsn_queue_.empty() && barrier_queue_.empty(); }

  // Barrier sequence numbers must not decrease between calls.
  void hold_reply(Reply reply, ReleaseCondition condition, TimePoint deadline) {
    Entry& entry = condition.barrier_sequence > completed_barrier_ ? barrier_queue_.emplace_back()
                                                                   : insert_by_lsn(condition.lsn);
    entry.reply = std::move(reply);
    entry.condition = condition;
    entry.deadline = deadline;
  }

  void set_confirmed_lsn(std::optional<Lsn> confirmed_lsn) { confirmed_lsn_ = confirmed_lsn; }

  void complete_barrier(std::uint64_t sequence) {
    completed_barrier_ = std::max(completed_barrier_, sequence);
    while (!barrier_queue_.empty() &&
           barrier_queue_.front().condition.barrier_sequence <= completed_barrier_) {
      insert_by_lsn(barrier_queue_.front().condition.lsn) = std::move(barrier_queue_.front());
      barrier_queue_.pop_front();
    }
  }

  // Removes each reply whose condition is met, in LSN order, and calls `on_release(reply)`.
  template <class Callback>
  void release_replies(Callback&& on_release) {
    while (!lsn_queue_.empty() && is_met(lsn_queue_.front().condition)) {
      on_release(std::move(lsn_queue_.front().reply));
      lsn_queue_.pop_front();
    }
  }

  // Removes each reply whose deadline is at or before `now`, and calls `on_expiry(reply)`. Takes linear time.
  template <class Callback>
  void expire_replies(TimePoint now, Callback&& on_expiry) {
    for (std::deque<Entry>* queue : {&lsn_queue_, &barrier_queue_}) {
      const auto expired = std::stable_partition(queue->begin(), queue->end(),
                                                 [&](const Entry& entry) { return entry.deadline > now; });
      std::for_each(expired, queue->end(), [&](Entry& entry) { on_expiry(std::move(entry.reply)); });
      queue->erase(expired, queue->end());
    }
  }

  // Removes every reply, calls `on_abort(reply)`, and forgets the epoch's progress.
  template <class Callback>
  void end_epoch(Callback&& on_abort) {
    expire_replies(TimePoint::max(), on_abort);
    confirmed_lsn_.reset();
    completed_barrier_ = 0;
  }

 private:
  struct Entry {
    Reply reply;
    ReleaseCondition condition;
    TimePoint deadline;
  };

  // Returns an empty entry. Only retries and outcomes that waited for a barrier arrive out of order.
  Entry& insert_by_lsn(Lsn lsn) {
    if (lsn_queue_.empty() || lsn_queue_.back().condition.lsn <= lsn) return lsn_queue_.emplace_back();
    return *lsn_queue_.emplace(std::ranges::upper_bound(
        lsn_queue_, lsn, {}, [](const Entry& other) { return other.condition.lsn; }));
  }

  std::deque<Entry> barrier_queue_;  // Ordered by barrier sequence.
  std::deque<Entry> lsn_queue_;      // Ordered by LSN; every barrier here has completed.
  std::optional<Lsn> confirmed_lsn_;
  std::uint64_t completed_barrier_ = 0;
};

}  // namespace sitelog::execution
