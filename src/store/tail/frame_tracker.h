#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "store/tail/tail_arena.h"

namespace sitelog::store {

// The end of a frame, in the log and in the tail.
struct FrameMark {
  Position position;
  TailAddress address = TailArena::kFirstAddress;
  std::uint64_t entry_count = 0;    // Entries ever appended below `address`.
  std::uint64_t payload_bytes = 0;  // The total size of their payloads.
  std::uint64_t claim_id = 0;       // Of the frame that ends at `position`; 0 in the first mark.
};

// Holds the marks from the applied frame to the last replayed one, and derives the visible position.
// Thread-safe; the two getters take no lock.
class FrameTracker {
 public:
  static constexpr std::uint64_t kNoLimit = ~std::uint64_t{};

  explicit FrameTracker(const FrameMark& applied_mark);

  Lsn get_replayed_lsn() const { return replayed_lsn_.load(std::memory_order_acquire); }
  Position get_visible_position() const;

  void add_frame(const FrameMark& mark);
  void set_commit_lsn(Lsn commit_lsn);

  // Returns the last mark within both limits, or else the applied mark.
  FrameMark find_mark(Lsn max_lsn, TailAddress max_address = kNoLimit) const;
  // Returns the first mark above `lsn`, which must exist.
  FrameMark find_next_mark(Lsn lsn) const;

  // Forgets the marks below `lsn`.
  void set_applied_lsn(Lsn lsn);
  // Forgets the marks above `lsn`, which is at least the visible LSN, and returns the last remaining one.
  FrameMark truncate(Lsn lsn);
  void limit_commit_lsn(Lsn lsn);

 private:
  const FrameMark& find_mark_locked(Lsn max_lsn, TailAddress max_address) const;
  void publish_visible_position();

  mutable std::mutex mutex_;
  std::deque<FrameMark> marks_;  // Never empty.
  Lsn commit_lsn_;
  std::atomic<Lsn> replayed_lsn_;
  // A sequence lock over the next two fields: odd while they are being written.
  std::atomic<std::uint64_t> sequence_ = 0;
  std::atomic<Epoch> visible_epoch_;
  std::atomic<Lsn> visible_lsn_;
};

}  // namespace sitelog::store
