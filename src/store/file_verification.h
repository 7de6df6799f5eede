// Verifies a single file of a store, such as a checkpoint's, without opening the store.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "store/rocksdb_storage.h"

namespace sitelog::store {

// Reads `path`, a table or blob file according to `extension`, and verifies its checksums. Accepts any other
// kind of file unread: RocksDB verifies those when it opens the store.
Result<> verify_store_file(const std::filesystem::path& path, const std::filesystem::path& extension,
                           const CorruptionHandler& on_corruption = {});

}  // namespace sitelog::store
