#pragma once

#include <absl/container/inlined_vector.h>
#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>

#include <span>

#include "store/partitions/partition_index.h"
#include "store/rocksdb/cache_miss_tracker.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "store/rocksdb/transfer_filter.h"

namespace sitelog::store {

class RocksDbSnapshot final : public StorageSnapshot {
 public:
  // `families` are those of Schema::families. `transfer_filter` may be null. The references must outlive the
  // snapshot.
  RocksDbSnapshot(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> families,
                  const TransferFilter* transfer_filter, CacheMissTracker& cache_misses,
                  const CorruptionHandler& on_corruption,
                  std::shared_ptr<const PartitionIndex> partitions = std::make_shared<PartitionIndex>());

  Result<> get_versions(std::span<const Key> keys, IoMode mode, const VersionVisitor& visit) const override;
  Result<> scan_range(KeySpace space, const KeyRange& range, const RowVisitor& visit) const override;

 private:
  using KeyIndexes = absl::InlinedVector<std::size_t, 32>;

  // Visits the keys that the filter and the partitions' ranges prove absent, and returns the indexes of the
  // others.
  KeyIndexes filter_keys(std::span<const Key> keys, const VersionVisitor& visit) const;

  // Returns NotFound only if every location that can hold `key` lacks it.
  rocksdb::Status get_row(const rocksdb::ReadOptions& options, Key key, rocksdb::PinnableSlice& value) const;
  Result<> scan_family(KeySpace space, const KeyRange& range, const RowVisitor& visit) const;

  // These visit the keys at `indexes`; the first, only those that RocksDB's cache answers.
  Result<> get_cached_versions(std::span<const Key> keys, const KeyIndexes& indexes,
                               const VersionVisitor& visit) const;
  Result<> read_versions(std::span<const Key> keys, const KeyIndexes& indexes,
                         const VersionVisitor& visit) const;
  Result<> read_together(std::span<const Key> keys, KeyIndexes indexes, const VersionVisitor& visit) const;
  Result<Version> decode_lookup(const rocksdb::Status& status, const rocksdb::Slice& value) const;

  rocksdb::ColumnFamilyHandle* get_family(KeySpace space) const {
    return families_[static_cast<std::size_t>(space)];
  }

  rocksdb::DB& database_;
  std::span<rocksdb::ColumnFamilyHandle* const> families_;
  const TransferFilter* transfer_filter_;
  std::shared_ptr<const KeyFilter> initial_filter_;  // Null if there was none when the snapshot was created.
  CacheMissTracker& cache_misses_;
  const CorruptionHandler& on_corruption_;
  const std::shared_ptr<const PartitionIndex> partitions_;
  rocksdb::ManagedSnapshot snapshot_;
  rocksdb::ReadOptions read_options_;
};

}  // namespace sitelog::store
