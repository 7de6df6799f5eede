#pragma once

#include <functional>

#include "log/log.h"
#include "store/database.h"

namespace sitelog::admin {

// Returns the next verified frames, of which the first starts at `lsn`, and none at or beyond the replay's
// target. Throws on failure.
using FrameSource = std::function<std::vector<log::Frame>(Lsn lsn)>;

// Returns the parts of `ranges` that an archive's objects hold now.
using ArchivedLogLister = std::function<Result<LsnRanges>(const LsnRanges& ranges)>;

// Returns `frame` without its records after `target`. Throws if no transaction ends there.
log::Frame cut_last_frame(const log::Frame& frame, Position target);

// Continues `log` up to `target`, and durably applies it to `database`, whose Storage is `store`. It trims
// the log that `list_archived_log` confirms as it goes, so it needs no more disk than a node. Without that
// function, it keeps every payload.
void replay_log(const FrameSource& read_frames, const ArchivedLogLister& list_archived_log, Position target,
                log::Log& log, store::Storage& store, store::Database& database);

}  // namespace sitelog::admin
