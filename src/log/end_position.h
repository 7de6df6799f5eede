#pragma once

#include "base/types.h"
#include "env/file_system.h"

namespace sitelog::log {

// Returns where the valid frames of the last segment that has any end, or the zero position, in a log that is
// not open. Changes nothing. A read error is returned, because more frames may follow it.
Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace sitelog::log
