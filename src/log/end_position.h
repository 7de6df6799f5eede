#pragma once

#include "base/types.h"
#include "env/file_system.h"

namespace sitelog::log {

// Returns where the valid frames of the last segment that has any end, or the zero position, in a log that is
// not open. Changes nothing. `probe_path` is as for BadBlockReader.
Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory,
                                   const std::filesystem::path& probe_path);

}  // namespace sitelog::log
