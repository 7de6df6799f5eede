// Reads a store's directory without modifying it. Damage is returned as ErrorCode::kCorruption.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "store/model/storage.h"

namespace sitelog::store {

// Opens a store that no process writes, such as a checkpoint or its copy, and checks that each of its table
// and blob files exists with the recorded size. verify_store_file checks their content.
Result<StorageState> inspect_store(const std::filesystem::path& directory);

// Verifies that the MANIFEST file, which an open store appends to and never reads, exists and is intact.
Result<> verify_store_manifest(const std::filesystem::path& directory);

}  // namespace sitelog::store
