// RocksDB's own reader of MANIFEST silently skips the rest of a block after zeros, and takes a damaged record
// type for the end of the file. It would open the store without those edits. These functions accept neither,
// bypass the page cache, and return damage as ErrorCode::kCorruption.
#pragma once

#include <rocksdb/db.h>

#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// For a store that no process writes. Accepts the incomplete end that a crash during an append leaves.
Result<> verify_closed_manifest(const std::filesystem::path& directory,
                                const ReadErrorHandler& on_read_error);

// For an open store, which appends to MANIFEST and never reads it. Verifies all that it has synced.
Result<> verify_open_manifest(rocksdb::DB& database, const std::filesystem::path& directory,
                              const ReadErrorHandler& on_read_error);

}  // namespace sitelog::store
