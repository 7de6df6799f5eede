// A copy counts only once these checks pass. They modify nothing, and return ErrorCode::kCorruption for a
// copy that is damaged or incomplete. They rely on each file's content having been verified on its arrival.
#pragma once

#include <filesystem>

#include "copy/copy_host.h"
#include "copy/lsn_ranges.h"

namespace sitelog::replication {

// Opens the store in `store_directory`, which must be at `expected_position`.
Result<store::StorageState> check_store_copy(const CopyDisk& disk,
                                             const std::filesystem::path& store_directory,
                                             Position expected_position);

// The same for `<directory>/store`. `<directory>/log` must have its payloads or list them as missing, and be
// contiguous from its position.
Result<> check_copy(const CopyDisk& disk, const std::filesystem::path& directory, Position expected_position);

// Returns the ranges of the segments in `log_directory` by their names, so the last one has no end.
Result<LsnRanges> list_named_ranges(env::FileSystem& file_system, const std::filesystem::path& log_directory);

Error make_missing_payload_error(store::LsnRange gap);

}  // namespace sitelog::replication
