// An operator restores missing payloads by copying another log's segments into `log/`. Their boundaries
// differ from those of the parts that the backfill has fetched, so one segment can lie within another.
#pragma once

#include <filesystem>

#include "env/file_system.h"

namespace sitelog::replication {

// Blocks. Removes each segment of the log in `log_directory`, which is not open, whose bytes an enclosing
// segment has. One whose bytes cannot be merged gets the suffix `.nested` instead.
Result<> merge_nested_segments(env::FileSystem& file_system, const std::filesystem::path& log_directory);

}  // namespace sitelog::replication
