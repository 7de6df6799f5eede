// Reads a store's directory without modifying it. Damage is returned as ErrorCode::kCorruption.
#pragma once

#include <filesystem>

#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

// Opens a store that no process writes, such as a checkpoint or its copy, and checks that each of its table
// and blob files exists with the recorded size. verify_store_file checks their content.
Result<StorageState> inspect_store(const std::filesystem::path& directory);

// Fails if opening the store for writing could silently lose rows, or delete files that hold the only copy of
// data. Accepts a directory without a store.
Result<> check_before_opening(const RocksDbOptions& options);

}  // namespace sitelog::store
