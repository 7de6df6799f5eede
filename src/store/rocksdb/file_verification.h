// Verifies a single file of a store, such as a checkpoint's, without opening the store.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "env/file_system.h"
#include "store/rocksdb/rocksdb_storage.h"

namespace sitelog::store {

struct ScrubHooks {
  std::function<bool(std::uint64_t byte_count)> before_read;  // May sleep. False fails the verification.
  ReadErrorHandler on_read_error;
};

// Reads `path`, a table or blob file according to `extension`, and verifies its checksums. Accepts any other
// kind of file unread: opening the store verifies those. With `hooks`, the reads bypass
// the page cache. A file that shrinks meanwhile fails with ErrorCode::kCorruption.
Result<> verify_store_file(const std::filesystem::path& path, const std::filesystem::path& extension,
                           const ScrubHooks* hooks = nullptr);

// For a store that does not open. Returns false only if each blob file in `directory` provably holds values
// of keys instead of payloads.
bool may_have_payload_files(env::FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace sitelog::store
