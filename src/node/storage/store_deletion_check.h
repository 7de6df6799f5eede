#pragma once

#include <filesystem>
#include <set>

#include "copy/lsn_ranges.h"
#include "env/file_system.h"
#include "store/model/storage.h"

namespace sitelog::node {

// Returns the parts of `payload_ranges`, and of the log from `applied_lsn`, for which `log_directory` has no
// segment. It goes by the segments' names, so the last one has no end.
Result<replication::LsnRanges> find_log_gaps(env::FileSystem& file_system,
                                             const std::filesystem::path& log_directory, Lsn applied_lsn,
                                             replication::LsnRanges payload_ranges);

// For RocksDbOptions::check_deletion. Fails with ErrorCode::kCorruption unless the log in `log_directory` can
// reproduce whatever `unlisted_paths` hold beyond `state`.
Result<> check_store_deletion(env::FileSystem& file_system, const std::filesystem::path& log_directory,
                              const store::StorageState& state,
                              const std::set<std::filesystem::path>& unlisted_paths);

}  // namespace sitelog::node
