#pragma once

#include <vector>

#include "base/types.h"
#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// Returns where the valid frames of the last segment that has any end, or the zero position, in a log that is
// not open. Changes nothing. A read error is returned, because more frames may follow it.
Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory);

// Returns the valid frames of one segment of such a log within `max_bytes` of `lsn`; the first may be larger.
Result<std::vector<Frame>> read_unopened_frames(env::FileSystem& file_system,
                                                const std::filesystem::path& directory, Lsn lsn,
                                                std::size_t max_bytes);

}  // namespace sitelog::log
