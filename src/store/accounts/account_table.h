// Keeps the accounts in memory. journal/decisions/account-table.md has the design and the measurements.
#pragma once

#include <atomic>
#include <mutex>
#include <span>

#include "base/mapped_memory.h"
#include "store/accounts/account_page.h"
#include "store/model/storage.h"

namespace sitelog::store {

// The newest applied version of every account, or of those in use if they exceed its memory. It grows by
// extendible hashing, one page at a time. Thread-safe.
//
// Invariant: an account that update_rows has written is in its page with that version, or else the page's
// dropped LSN is at least that version's.
class AccountTable {
 public:
  enum class Eviction : std::uint8_t { kForbidden, kAllowed };

  // Occupies memory only as it grows. Clients must not know `hash_seed`.
  AccountTable(std::uint64_t max_bytes, std::uint64_t hash_seed);

  // Visits each key for which it knows the state at `snapshot_lsn`, which update_rows must have reached.
  // Never blocks.
  void get_versions(std::span<const Key> keys, Lsn snapshot_lsn,
                    const StorageSnapshot::VersionVisitor& visit);

  // Call it with the accounts of every batch that is written to the Storage, in order.
  void update_rows(std::span<const Row> rows);

  // Offers rows of a snapshot of the Storage that is not older than this table. Returns how many it refused.
  std::size_t add_stored_rows(std::span<const Row> rows, Lsn snapshot_lsn, Eviction eviction);

  // Call it once add_stored_rows has seen every row of a snapshot. The table can then prove an account
  // absent.
  void mark_loaded() { is_loaded_ = true; }

  // Returns whether the accounts, or one of them, have exceeded the space of the table.
  bool has_overflowed() const { return page_count_ == max_page_count_ || has_oversized_row_; }
  std::uint64_t get_used_bytes() const;

 private:
  using PageLock = std::unique_lock<AccountPage>;

  std::uint64_t hash_name(std::string_view name) const;
  std::atomic<std::uint32_t>* get_directory() const;
  AccountPage& get_page(std::uint32_t index) const;
  AccountPage& find_page(std::uint64_t hash) const;
  PageLock try_lock_page(std::uint64_t hash) const;
  PageLock lock_page(std::uint64_t hash) const;

  // Calls `visit(index, hash)` for each item, after overlapping the cache misses of several.
  template <class Item, class Visitor>
  void visit_with_hints(std::span<const Item> items, const Visitor& visit) const;

  // `lock` holds the page of `hash`, before and after.
  bool insert_entry(PageLock& lock, std::string_view entry, std::uint64_t hash, Eviction eviction);
  bool try_split_page(PageLock& lock, std::uint64_t hash);

  const std::uint64_t hash_seed_;
  const std::uint64_t max_directory_size_;  // A power of two.
  const std::uint32_t max_page_count_;
  const MappedMemory directory_;  // Page indexes by the low bits of the hash.
  const MappedMemory pages_;
  std::atomic<std::uint64_t> directory_size_ = 1;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> has_oversized_row_ = false;

  alignas(64) std::mutex directory_mutex_;  // Serializes changes of the directory. Locked after pages.
  std::atomic<std::uint32_t> page_count_ = 1;
};

}  // namespace sitelog::store
