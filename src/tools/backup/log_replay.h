#pragma once

#include <filesystem>

#include "consensus/record/history.h"
#include "log/log.h"
#include "store/database.h"

namespace sitelog::admin {

// Continues `log` up to `target` with the segments in `source_directory`, which it only reads, and applies
// that log to `database`. If `target` is inside a frame, that frame is written without its later records.
// Throws DamagedFileError if the segments are damaged or not of `history`, and another error if no
// transaction ends at `target`.
void replay_backup_log(const std::filesystem::path& source_directory, const consensus::History& history,
                       Position target, log::Log& log, store::Database& database);

}  // namespace sitelog::admin
