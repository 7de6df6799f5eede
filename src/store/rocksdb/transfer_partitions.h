// Stores the transfers whose ids arrive in time order in files that are written once. Their column family has
// no compactions, and its keys begin with the number of the partition, so that files never overlap. RocksDB's
// MANIFEST is therefore the catalog. See journal/decisions/store-partitions.md.
#pragma once

#include <rocksdb/db.h>

#include "base/result.h"
#include "store/checkpoint/generation.h"
#include "store/partitions/partition_index.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// A partition's key is this prefix followed by the id.
std::string encode_partition_prefix(std::uint64_t number);

// Visits the metadata of every file of `family`. Returns kCorruption if a file is not one partition.
Result<std::shared_ptr<const PartitionIndex>> load_partition_index(rocksdb::DB& database,
                                                                   rocksdb::ColumnFamilyHandle* family);

// The transfers of one checkpoint. Each list is ascending.
struct TransferSplit {
  std::vector<std::vector<PendingRow>> partitions;
  std::vector<PendingRow> other_rows;
};

// A partition gets the ids of one format whose time is near the log time of `generation`, if there are at
// least `min_row_count`. That bounds the number of partitions whose ranges include any one id.
TransferSplit split_transfers(const Generation& generation, std::size_t min_row_count);

// Reads the rows of all partitions in ascending order of their ids, for scan_overlay. It opens a partition
// only while the current id is in its range.
class PartitionCursor {
 public:
  // All arguments must outlive the object. Call `advance` before get_row.
  PartitionCursor(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                  const rocksdb::Snapshot* snapshot, const PartitionIndex& index, const KeyRange& range,
                  const CorruptionHandler& on_corruption);
  ~PartitionCursor();

  const Row* get_row() const { return row_ ? &*row_ : nullptr; }
  Result<> advance();

 private:
  struct Reader;

  // Adds `reader` to the heap unless it has reached its end.
  Result<> add_reader(std::unique_ptr<Reader> reader);

  rocksdb::DB& database_;
  rocksdb::ColumnFamilyHandle* const family_;
  const rocksdb::Snapshot* const snapshot_;
  const KeyRange range_;
  const CorruptionHandler& on_corruption_;
  std::vector<const Partition*> unopened_partitions_;  // Descending by first_id.
  std::vector<std::unique_ptr<Reader>> readers_;       // A min-heap by the current id.
  std::optional<Row> row_;                             // Of the first reader.
};

}  // namespace sitelog::store
