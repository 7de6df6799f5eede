// Writes a large batch as one sorted file for each column family, bypassing the memtables and their flush.
// journal/decisions/rocksdb-tuning.md compares the two paths.
#pragma once

#include <rocksdb/db.h>

#include <span>

#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// Ingestion writes no blob files, so it cannot store payloads, and leaves large values for a compaction to
// copy. Returns false if `batch` has payloads, or so many large values that the memtables are cheaper.
bool suits_ingestion(const StorageBatch& batch);

// Atomic and durable. Requires empty memtables and a batch without payloads. `families` are those of
// Schema::families. The files are staged in the directory of the database.
Result<> ingest_batch(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> families,
                      const RocksDbOptions& options, const StorageBatch& batch);

}  // namespace sitelog::store
