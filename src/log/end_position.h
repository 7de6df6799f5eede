#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// Returns where the valid frames of the last segment that has any end, or the zero position, in a log that is
// not open. Changes nothing. A read error is returned, because more frames may follow it.
Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory);

// Returns an upper bound of the flushed end of such a log, in spite of a few unreadable blocks. There is none
// if they may hide the last write marker or the start of a spare.
std::optional<Lsn> read_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory);

// Returns where the valid and readable frames end that follow the start of the segment with `applied_lsn`
// without a gap. Recovery cuts no log below that position.
Position read_intact_end_position(env::FileSystem& file_system, const std::filesystem::path& directory,
                                  Lsn applied_lsn);

// Returns the valid frames of one segment of such a log within `max_bytes` of `lsn`; the first may be larger.
Result<std::vector<Frame>> read_unopened_frames(env::FileSystem& file_system,
                                                const std::filesystem::path& directory, Lsn lsn,
                                                std::size_t max_bytes);

}  // namespace sitelog::log
