#include "store/tail/tail.h"

#include <algorithm>

#include "store/model/coding.h"

namespace sitelog::store {
namespace {

// The index of a tail with entries of any size needs to grow only if the tail exceeds max_bytes.
constexpr std::uint64_t kBytesPerBucket = 300;
// The bound is checked between frames. A frame of 2-byte changes expands 20-fold.
constexpr std::uint64_t kMaxExcessBytes = 1 * kGiB;
constexpr std::uint64_t kMinHugePageTailBytes = 32 * kMiB;

}  // namespace

const TailEntry* Tail::Reader::find_at(const TailEntry* entry, Lsn lsn) const {
  while (entry != nullptr && entry->get_lsn() > lsn) {
    const TailAddress address = entry->previous_address;
    entry = address < tail_.begin_address_ ? nullptr : &tail_.arena_.get_entry(address);
  }
  return entry;
}

Tail::Tail(std::uint64_t max_bytes, Position applied_position, std::shared_ptr<const StorageSnapshot> base)
    : max_bytes_(max_bytes),
      use_huge_pages_(max_bytes >= kMinHugePageTailBytes),
      index_(max_bytes / kBytesPerBucket + 1, use_huge_pages_),
      evicted_lsn_(applied_position.lsn),
      unapplied_hashes_(kUnappliedHashCount),
      arena_(max_bytes + kMaxExcessBytes, use_huge_pages_),
      max_key_value_lsn_(applied_position.lsn),
      frames_(FrameMark{applied_position}),
      applied_mark_{applied_position},
      base_(std::move(base)) {}

void Tail::prepare_memory() {
  std::call_once(index_prefault_flag_, [this] {
    const std::shared_lock lock(mutex_);
    if (use_huge_pages_) index_.prefault_buckets();
  });
  arena_.prepare_chunks();
}

std::uint64_t Tail::get_unapplied_bytes() const {
  const TailAddress applied_address = applied_address_;  // First, so that it cannot exceed the end.
  return arena_.get_end_address() - applied_address;
}

Lsn Tail::get_max_deletion_lsn(Key key) const { return deletions_.get_max_deletion_lsn(key); }

void Tail::insert(Key key, std::uint64_t hash, const Version& version) {
  if (entry_count_ - evicted_entry_count_ >= index_.get_max_key_count()) grow_index();
  const TailAddress begin_address = begin_address_;
  if (is_indexed_late(key.space)) {
    if (pending_entries_.size() == kMaxPendingEntryCount) index_pending_entries();
    index_.hint(hash);
    pending_entries_.push_back({hash, arena_.append(key, version, 0, begin_address)});
  } else {
    if (!version.value) deletions_.record_deletion(key, version.position.lsn);
    if (key.space == KeySpace::kKeyValue)
      max_key_value_lsn_ = std::max(max_key_value_lsn_, version.position.lsn);
    const TailIndex::Match match = index_.find(key, hash, arena_, begin_address);
    if (match.address != 0) {
      if (try_overwrite(match.address, version)) return;
      arena_.get_entry(match.address).superseded_lsn.store(version.position.lsn, std::memory_order_relaxed);
    }
    index_.update(match, hash, arena_.append(key, version, match.address, begin_address), begin_address);
  }
  ++entry_count_;
  payload_bytes_ += version.payload.size;
}

[[gnu::noinline]] void Tail::index_pending_entries() {
  const TailAddress begin_address = begin_address_;
  for (const PendingEntry& pending : pending_entries_)
    index_.hint_entries(pending.hash, arena_, begin_address);
  for (const auto [hash, address] : pending_entries_) {
    TailEntry& entry = arena_.get_entry(address);
    const TailIndex::Match match = index_.find(entry.get_key(), hash, arena_, begin_address);
    entry.previous_address = match.address;
    if (match.address != 0)
      arena_.get_entry(match.address).superseded_lsn.store(entry.get_lsn(), std::memory_order_relaxed);
    index_.update(match, hash, address, begin_address);
  }
  pending_entries_.clear();
}

// Only frame ends become visible, so a hot key needs one entry per frame. No reader looks at the value of an
// entry in the unfinished frame.
bool Tail::try_overwrite(TailAddress address, const Version& version) {
  TailEntry& entry = arena_.get_entry(address);
  if (address < frame_address_ || entry.kind != TailEntry::Kind::kValue ||
      TailEntry::get_kind(version) != TailEntry::Kind::kValue || entry.value_size != version.value->size()) {
    return false;
  }
  write_bytes(entry.get_value_buffer(), *version.value);
  entry.lsn.store(version.position.lsn, std::memory_order_relaxed);
  return true;
}

void Tail::forget_unapplied_keys() {
  for (std::atomic<std::uint64_t>& hash : unapplied_hashes_) hash.store(0, std::memory_order_relaxed);
}

[[gnu::noinline]] void Tail::grow_index() {
  index_pending_entries();
  const std::unique_lock lock(mutex_);
  index_ = TailIndex(index_.get_bucket_count() * 2, use_huge_pages_);
  arena_.visit_entries(begin_address_, arena_.get_end_address(),
                       [&](TailAddress address, const TailEntry& entry) {
                         if (entry.get_superseded_lsn() != Lsn::max()) return;
                         index_.update({}, hash_key(entry.get_key()), address, begin_address_);
                       });
}

void Tail::finish_frame(Position end_position, std::int64_t log_time_us, std::uint64_t claim_id) {
  index_pending_entries();
  log_time_us_.store(std::max(get_log_time_us(), log_time_us), std::memory_order_release);
  frame_address_ = arena_.get_end_address();
  frames_.add_frame({end_position, frame_address_, entry_count_, payload_bytes_, claim_id});
}

void Tail::truncate(Lsn lsn) {
  index_pending_entries();
  const FrameMark mark = frames_.truncate(lsn);
  if (mark.address == arena_.get_end_address()) return;

  const std::unique_lock lock(mutex_);
  const TailAddress begin_address = begin_address_;
  arena_.visit_entries(mark.address, arena_.get_end_address(), [&](TailAddress, const TailEntry& entry) {
    if (entry.previous_address >= mark.address) return;  // Not the key's first discarded version.
    const Key key = entry.get_key();
    const std::uint64_t hash = hash_key(key);
    index_.update(index_.find(key, hash, arena_, begin_address), hash, entry.previous_address, begin_address);
    if (entry.previous_address >= begin_address) {
      arena_.get_entry(entry.previous_address).superseded_lsn = Lsn::max();
    }
  });
  arena_.truncate(mark.address);
  forget_unapplied_keys();
  frame_address_ = mark.address;
  entry_count_ = mark.entry_count;
  payload_bytes_ = mark.payload_bytes;
  deletions_.truncate(mark.position.lsn);
}

void Tail::set_applied_mark(const FrameMark& mark, std::shared_ptr<const StorageSnapshot> base) {
  const std::lock_guard applied_mark_lock(applied_mark_mutex_);
  if (mark.address != applied_address_) batch_marks_.push_back(mark);
  {
    const std::unique_lock lock(mutex_);
    applied_mark_ = mark;
    forget_unapplied_keys();
    base_.swap(base);  // The old snapshot is released outside the lock.
    while (mark.address - begin_address_ > max_bytes_ / 2) {
      // The writer takes no lock: it must see the new LSN if it sees the new address, and must not count on
      // free slots before it sees that address.
      evicted_lsn_ = batch_marks_.front().position.lsn;
      begin_address_ = batch_marks_.front().address;
      evicted_entry_count_ = batch_marks_.front().entry_count;
      batch_marks_.pop_front();
    }
    applied_address_ = mark.address;
  }
  frames_.set_applied_lsn(mark.position.lsn);
}

}  // namespace sitelog::store
