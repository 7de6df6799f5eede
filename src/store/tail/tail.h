#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "store/model/storage.h"
#include "store/tail/deletion_history.h"
#include "store/tail/frame_tracker.h"
#include "store/tail/tail_arena.h"
#include "store/tail/tail_index.h"

namespace sitelog::store {

// Every version that the log wrote above the evicted LSN, over a snapshot of the Storage at the applied LSN.
// Invariant: evicted <= applied <= visible <= replayed.
//
// Three roles run concurrently. The writer (the executor or the replayer, never both) takes no lock except to
// truncate or to grow the index. Readers hold a shared lock. The applier takes the lock exclusively to
// advance the begin address; only then can the writer reuse the memory below it. See
// journal/decisions/tail.md.
class Tail {
 public:
  // A consistent view for any thread. Keep it short-lived, and do no I/O while it exists.
  class Reader {
   public:
    explicit Reader(const Tail& tail) : tail_(tail), lock_(tail.mutex_) {}

    const TailEntry* find_newest(Key key, std::uint64_t hash) const { return tail_.find_newest(key, hash); }
    void hint(std::uint64_t hash) const { tail_.hint(hash); }
    // Returns the newest version at or below `lsn` of the key of `entry`, or null if only the base has it.
    const TailEntry* find_at(const TailEntry* entry, Lsn lsn) const;

    // Remembers that the key with this hash has an unapplied version, until the applied mark moves. Readers
    // of a hot key then leave its entry and its bucket in the writer's CPU cache. A key may be forgotten, and
    // a hash collision makes the answer wrong, so it is only a hint.
    void remember_unapplied_key(std::uint64_t hash) const {
      get_unapplied_hash(hash).store(hash, std::memory_order_relaxed);
    }
    bool is_remembered_as_unapplied(std::uint64_t hash) const {
      return get_unapplied_hash(hash).load(std::memory_order_relaxed) == hash;
    }

    const std::shared_ptr<const StorageSnapshot>& get_base() const { return tail_.base_; }
    const FrameMark& get_applied_mark() const { return tail_.applied_mark_; }

   private:
    std::atomic<std::uint64_t>& get_unapplied_hash(std::uint64_t hash) const {
      return tail_.unapplied_hashes_[hash % kUnappliedHashCount];
    }

    const Tail& tail_;
    std::shared_lock<std::shared_mutex> lock_;
  };

  Tail(std::uint64_t max_bytes, Position applied_position, std::shared_ptr<const StorageSnapshot> base);

  // ---- Any thread ----

  FrameTracker& get_frames() { return frames_; }
  const FrameTracker& get_frames() const { return frames_; }
  const TailArena& get_arena() const { return arena_; }
  // Takes the page faults that the writer would otherwise take. For one background thread.
  void prepare_memory();
  FrameMark get_applied_mark() const { return Reader(*this).get_applied_mark(); }
  std::uint64_t get_unapplied_bytes() const;
  std::int64_t get_log_time_us() const { return log_time_us_; }  // The highest of any finished frame.
  bool is_full() const { return get_unapplied_bytes() >= max_bytes_ / 2; }

  // While the lock is held, the applied mark stays fixed and the finished entries above it stay readable.
  std::unique_lock<std::mutex> lock_applied_mark() const { return std::unique_lock(applied_mark_mutex_); }

  // ---- The writer ----

  void hint(std::uint64_t hash) const { index_.hint(hash); }
  void hint_entries(std::uint64_t hash) const { index_.hint_entries(hash, arena_, begin_address_); }

  // The entry is valid until the next insert.
  const TailEntry* find_newest(Key key, std::uint64_t hash) const {
    const TailAddress address = index_.find(key, hash, arena_, begin_address_).address;
    return address == 0 ? nullptr : &arena_.get_entry(address);
  }

  // A key that find_newest missed, before this call, was not written above the result.
  Lsn get_evicted_lsn() const { return evicted_lsn_; }

  // The same for a key of `space`. Transfers do not raise it for KeySpace::kKeyValue.
  Lsn get_evicted_lsn(KeySpace space) const {
    return space == KeySpace::kKeyValue ? std::min(get_evicted_lsn(), max_key_value_lsn_) : get_evicted_lsn();
  }

  // Returns an upper bound of the LSN at which `key` was last deleted, since this Tail was constructed.
  // Requires that it is not indexed late.
  Lsn get_max_deletion_lsn(Key key) const;

  void insert(Key key, std::uint64_t hash, const Version& version);

  // Commands write the keys of these spaces without reading them, so their buckets cannot be hinted in
  // advance. `insert` hints the bucket instead, and leaves the entry out of the index until some inserts
  // later, the end of the frame or index_pending_entries.
  static bool is_indexed_late(KeySpace space) {
    return space == KeySpace::kHistory || space == KeySpace::kDeadline;
  }
  void index_pending_entries();

  // Ends the frame that holds the entries inserted since the last call.
  void finish_frame(Position end_position, std::int64_t log_time_us, std::uint64_t claim_id);

  // Discards the unfinished frame and the frames above `lsn`, which is at least the visible LSN.
  void truncate(Lsn lsn);

  // The epoch of the executor's transactions; unset while replaying.
  std::optional<Epoch> get_executing_epoch() const { return executing_epoch_; }
  void set_executing_epoch(std::optional<Epoch> epoch) { executing_epoch_ = epoch; }

  // ---- The applier ----

  // `base` holds exactly the log below `mark`. Evicts old entries.
  void set_applied_mark(const FrameMark& mark, std::shared_ptr<const StorageSnapshot> base);

 private:
  static constexpr std::size_t kUnappliedHashCount = 16384;

  static constexpr std::size_t kMaxPendingEntryCount = 32;

  struct PendingEntry {
    std::uint64_t hash = 0;
    TailAddress address = 0;
  };

  void forget_unapplied_keys();
  bool try_overwrite(TailAddress address, const Version& version);
  void grow_index();

  // Read by every lookup and rarely written.
  const std::uint64_t max_bytes_;
  const bool use_huge_pages_;
  std::once_flag index_prefault_flag_;
  TailIndex index_;
  std::atomic<TailAddress> begin_address_ = TailArena::kFirstAddress;
  std::atomic<Lsn> evicted_lsn_;
  std::atomic<std::uint64_t> evicted_entry_count_ = 0;
  std::atomic<TailAddress> applied_address_ = TailArena::kFirstAddress;
  mutable std::vector<std::atomic<std::uint64_t>> unapplied_hashes_;  // Written by readers.
  TailArena arena_;

  // The writer's.
  alignas(64) std::uint64_t entry_count_ = 0;
  std::uint64_t payload_bytes_ = 0;
  std::atomic<std::int64_t> log_time_us_ = 0;
  TailAddress frame_address_ = TailArena::kFirstAddress;  // Where the unfinished frame starts.
  std::optional<Epoch> executing_epoch_;
  std::vector<PendingEntry> pending_entries_;  // Of the unfinished frame, in order.
  DeletionHistory deletions_;
  Lsn max_key_value_lsn_;  // No key of KeySpace::kKeyValue was written above it. truncate does not lower it.

  alignas(64) FrameTracker frames_;

  alignas(64) mutable std::shared_mutex mutex_;
  mutable std::mutex applied_mark_mutex_;  // Taken before mutex_.
  FrameMark applied_mark_;
  std::shared_ptr<const StorageSnapshot> base_;
  std::deque<FrameMark> batch_marks_;  // The applied batches that are not evicted. The applier's.
};

}  // namespace sitelog::store
