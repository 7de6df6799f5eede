// The cut is the position up to which a restore keeps the log. These functions throw on failure.
#pragma once

#include "admin/report.h"
#include "tools/backup/archive/archived_history.h"

namespace sitelog::admin {

// Returns the end of the last frame at or before `time_us`. The archive must hold the next frame, because
// only that proves that no other one belongs before the cut.
Position find_cut_at_time(ArchivedHistory& history, std::int64_t time_us);

// Throws unless `position` is in the branch's history, between the archive's start and its end.
void check_cut_position(const ArchivedHistory& history, Position position);
// Throws unless the archive holds a transaction or a frame that ends at `position`.
void check_cut_frame(ArchivedHistory& history, Position position);

// Returns the clients' last transactions before the cut and their first ones after it.
Report describe_cut(ArchivedHistory& history, Position position);

}  // namespace sitelog::admin
