#pragma once

#include "archive/format/checkpoint.h"

namespace sitelog::archive {

// Blocks. Adds to `log_directory` what it lacks of the segments that the checkpoint `name` carries and that
// overlap `needed_log`. The directory's segments must have both ends in their names. It skips a missing or
// damaged chunk. Returns the rest of `needed_log`.
Result<LsnRanges> download_carried_log(const Locations& locations, const CheckpointName& name,
                                       const LsnRanges& needed_log, const replication::CopyDisk& disk,
                                       const std::filesystem::path& log_directory);

// Returns the parts of `needed_log` that no such segment of `log_directory` has.
Result<LsnRanges> list_absent_log(const LsnRanges& needed_log, env::FileSystem& file_system,
                                  const std::filesystem::path& log_directory);

}  // namespace sitelog::archive
