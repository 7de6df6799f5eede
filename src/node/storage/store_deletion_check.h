#pragma once

#include <filesystem>
#include <set>

#include "env/file_system.h"
#include "store/model/storage.h"

namespace sitelog::node {

// For RocksDbOptions::check_deletion. Fails with ErrorCode::kCorruption unless the log in `log_directory` can
// reproduce whatever `unlisted_paths` hold beyond `state`.
Result<> check_store_deletion(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                              const store::StorageState& state,
                              const std::set<std::filesystem::path>& unlisted_paths);

}  // namespace sitelog::node
