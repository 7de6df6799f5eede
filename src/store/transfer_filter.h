// Keeps one in-memory filter over all stored transfer ids, so that the lookup of a new id does not search
// RocksDB's sorted runs. journal/transfer-id-lookup.md has the measurements.
#pragma once

#include <rocksdb/db.h>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "store/key_filter.h"
#include "store/rocksdb_storage.h"

namespace sitelog::store {

// The filter is never persisted. A background thread builds it by a scan after the store opens, and again,
// four times larger, whenever it is full. Nothing waits for that thread: until the first scan ends, lookups
// go to RocksDB. Thread-safe.
class TransferFilter {
 public:
  // The filter grows to at most `max_byte_count`, and the block cache of `family` shrinks by its size. Every
  // write to `family` must hold `write_mutex` from before add_rows until it ends. The references and `family`
  // must outlive the object.
  TransferFilter(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family, std::mutex& write_mutex,
                 std::uint64_t max_byte_count, CorruptionHandler on_corruption = {});

  // Call it before the rows of KeySpace::kTransfer are written.
  void add_rows(std::span<const Row> rows);

  // Returns a filter that contains the hash_key of every id written before this call, or null.
  std::shared_ptr<const KeyFilter> get_complete_filter() const;

 private:
  void run_builds(const std::stop_token& stop_token);
  Result<> build_filter(const std::stop_token& stop_token);
  Result<std::uint64_t> insert_stored_ids(KeyFilter& filter, const std::stop_token& stop_token) const;
  std::uint64_t choose_byte_count() const;  // Requires mutex_.
  bool is_build_due() const;                // Requires mutex_.

  rocksdb::DB& database_;
  rocksdb::ColumnFamilyHandle* const family_;
  std::mutex& write_mutex_;
  const std::uint64_t max_byte_count_;
  const CorruptionHandler on_corruption_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  const std::uint64_t shared_byte_count_;  // Of the block cache and the filters together.

  mutable std::mutex mutex_;  // Locked after write_mutex_.
  std::condition_variable_any condition_;
  std::shared_ptr<KeyFilter> complete_filter_;
  // Invariant: each id is in a write that ended before this was set, so the scan reads it, or add_rows
  // inserts it here.
  std::shared_ptr<KeyFilter> pending_filter_;
  std::uint64_t id_count_ = 0;  // An estimate, which only chooses the size.

  std::jthread thread_;
};

}  // namespace sitelog::store
