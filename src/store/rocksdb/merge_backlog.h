#pragma once

#include <rocksdb/db.h>

namespace sitelog::store {

// Sorted runs beyond those that start a merge of their column family.
inline constexpr int kLateMergeRunCount = 24;
inline constexpr int kWriteStopRunCount = 48;

// Returns by how many runs those that no running merge has taken exceed the number that starts a merge. The
// store limits this itself. RocksDB's own limit ignores ingested files, and counts the inputs of running
// merges, which for a merge of all accounts can stop writes for minutes. See
// journal/decisions/merge-write-stop.md. Visits the metadata of every file of `family`.
int count_excess_runs(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* family);

}  // namespace sitelog::store
