// Keeps one in-memory filter over the ids in the `transfer` column family, so that the lookup of a new id
// does not search RocksDB's sorted runs. journal/decisions/transfer-id-lookup.md has the measurements.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "store/id_filter/filter_files.h"
#include "store/id_filter/key_filter.h"
#include "store/model/key_ranges.h"
#include "store/rocksdb/background_pacer.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// Returns the seed of the filter's hashes, which also ties the filter's files to the store. A store without
// one gets a random one, durably. `family` must have no unflushed writes.
Result<std::uint64_t> load_filter_seed(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                       const CorruptionHandler& on_corruption);

// A background thread loads the stored copy after the store opens, and then keeps that copy current. It
// builds the filter by a scan if the copy is unusable, and again, four times larger, whenever the filter is
// full. Nothing waits for that thread: until there is a filter, lookups go to RocksDB. Thread-safe.
class TransferFilter {
 public:
  // The references and `family` must outlive the object.
  struct Dependencies {
    rocksdb::DB& database;
    rocksdb::ColumnFamilyHandle* family;
    std::function<FilterPosition()> get_stored_position;  // Of the durable rows in `database`.
    // Every write must hold it from before add_ids until the stored position is updated.
    std::mutex& write_mutex;
    FilterFiles& files;
    CorruptionHandler on_corruption;
    std::shared_ptr<const BackgroundPacer> pacer = std::make_shared<BackgroundPacer>();
  };

  // The filter grows to at most `max_byte_count`, and the block cache of the family shrinks by its size.
  TransferFilter(Dependencies dependencies, std::uint64_t max_byte_count);

  // Call it with the hash_id of each id of a write that leads to `end_position`, before that write.
  void add_ids(std::span<const std::uint64_t> hashes, FilterPosition end_position);

  std::uint64_t hash_id(std::string_view id) const;

  // Returns a filter that contains the hash_id of every id written before this call, or null.
  std::shared_ptr<const KeyFilter> get_complete_filter() const;

  // Returns the filter that came from the stored copy, or null. It contains the hash_id of every id in each
  // snapshot that was created before get_complete_filter returned a filter.
  std::shared_ptr<const KeyFilter> get_loaded_filter() const;

  // Returns whether there is no filter yet, and so many ids that a scan takes over a second.
  bool is_loading() const { return is_loading_; }

 private:
  void run_maintenance(const std::stop_token& stop_token);
  Result<> load_filter(const std::stop_token& stop_token);
  Result<> build_filter(const std::stop_token& stop_token);
  std::shared_ptr<KeyFilter> allocate_filter(std::uint64_t byte_count);
  // Returns the position from which add_ids inserts the ids.
  FilterPosition set_pending_filter(std::shared_ptr<KeyFilter> filter);
  void finish_pending_filter(bool is_complete);
  Result<std::uint64_t> insert_stored_ids(KeyFilter& filter, const std::stop_token& stop_token) const;
  Result<std::uint64_t> insert_id_range(KeyFilter& filter, const KeyRange& range,
                                        const std::stop_token& stop_token) const;
  std::uint64_t choose_byte_count() const;  // Requires mutex_.
  bool is_build_due() const;                // Requires mutex_.
  bool is_save_due() const;                 // Requires mutex_.

  const Dependencies dependencies_;
  const std::uint64_t max_byte_count_;
  const std::shared_ptr<rocksdb::Cache> block_cache_;
  const std::uint64_t shared_byte_count_;  // Of the block cache and the filters together.

  bool is_journal_failing_ = false;  // Guarded by the write mutex.

  mutable std::mutex mutex_;  // Locked after the write mutex.
  std::condition_variable_any condition_;
  std::shared_ptr<KeyFilter> complete_filter_;
  std::weak_ptr<const KeyFilter> loaded_filter_;
  // Invariant: each id is in a write that ended before this was set, so the scan or the load finds it, or
  // add_ids inserts it here.
  std::shared_ptr<KeyFilter> pending_filter_;
  std::uint64_t id_count_ = 0;  // An estimate, which only chooses the size.

  std::atomic<bool> is_loading_;
  std::jthread thread_;
};

}  // namespace sitelog::store
