// Turns RocksDB's garbage collection of blob files on only while they hold much garbage. While it is on,
// every compaction copies the values that it meets, garbage or not. See journal/decisions/large-values.md.
#pragma once

#include <rocksdb/db.h>

#include <cstdint>

#include "base/result.h"

namespace sitelog::store {

// The age cutoff that selects no blob file. It must not be 0: RocksDB before 8.8 then keeps its list of the
// files to collect, and aborts at an assertion when it picks one of them twice.
inline constexpr double kIdleAgeCutoff = 1e-6;

struct BlobUsage {
  std::uint64_t total_bytes = 0;  // Includes garbage_bytes.
  std::uint64_t garbage_bytes = 0;
};

// Returns the share of the blob files, oldest first, whose values compactions should copy. It is 0 until the
// garbage exceeds both the live values and `min_garbage_bytes`. Then it is the largest multiple of 0.1 whose
// copies fit in `spare_bytes` of disk.
double choose_collected_share(BlobUsage usage, std::uint64_t min_garbage_bytes, std::uint64_t spare_bytes);

// Applies choose_collected_share to `family`. Call it periodically.
Result<> update_blob_collection(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family,
                                std::uint64_t spare_bytes);

}  // namespace sitelog::store
