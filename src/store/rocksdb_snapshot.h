#pragma once

#include <rocksdb/db.h>
#include <rocksdb/snapshot.h>

#include <span>

#include "store/storage.h"

namespace sitelog::store {

class RocksDbSnapshot final : public StorageSnapshot {
 public:
  // `families` is indexed by key space. Both arguments must outlive the snapshot.
  RocksDbSnapshot(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> families);

  Result<> get_versions(std::span<const Key> keys, IoMode mode, const VersionVisitor& visit) const override;
  Result<> scan(Key start, const RowVisitor& visit) const override;

 private:
  rocksdb::ColumnFamilyHandle* get_family(KeySpace space) const {
    return families_[static_cast<std::size_t>(space)];
  }

  rocksdb::DB& database_;
  std::span<rocksdb::ColumnFamilyHandle* const> families_;
  rocksdb::ManagedSnapshot snapshot_;
  rocksdb::ReadOptions read_options_;
};

}  // namespace sitelog::store
