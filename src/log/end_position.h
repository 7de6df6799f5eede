#pragma once

#include <optional>
#include <vector>

#include "base/types.h"
#include "env/file_system.h"
#include "log/frame.h"

namespace sitelog::log {

// Returns where the valid frames of the last segment that has any end, or the zero position, in a log that is
// not open. Changes nothing. A read error or a damaged spare is an error, because more frames may follow it.
Result<Position> read_end_position(env::FileSystem& file_system, const std::filesystem::path& directory);

// Returns an upper bound of the flushed end of such a log, in spite of a few unreadable blocks. There is none
// if they may hide the last write marker or the start of a spare.
std::optional<Lsn> read_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory);

// The same for a readable log whose valid frames end at `valid_end_lsn`. A torn write was never flushed, but
// flushed frames can follow damage.
std::optional<Lsn> read_max_end_lsn(env::FileSystem& file_system, const std::filesystem::path& directory,
                                    Lsn valid_end_lsn);

// Returns where the valid and readable frames end that follow the start of the segment with `applied_lsn`
// without a gap. Recovery cuts no log below that position. Its epoch is 0 if there is no such frame.
Position read_intact_end_position(env::FileSystem& file_system, const std::filesystem::path& directory,
                                  Lsn applied_lsn);

// Returns the start of the last segment that precedes the newest by `min_bytes`, or else of the first after
// which retention has left no gap.
Lsn find_recent_start_lsn(env::FileSystem& file_system, const std::filesystem::path& directory,
                          std::uint64_t min_bytes);

// Returns the valid frames of one segment of such a log within `max_bytes` of `lsn`; the first may be larger.
Result<std::vector<Frame>> read_unopened_frames(env::FileSystem& file_system,
                                                const std::filesystem::path& directory, Lsn lsn,
                                                std::size_t max_bytes);

}  // namespace sitelog::log
