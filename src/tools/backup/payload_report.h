// Says which unexpired payloads a backup or a restored directory does not hold itself. A payload lies in the
// log just below its transfer's position.
#pragma once

#include "admin/report.h"
#include "store/model/storage.h"

namespace sitelog::admin {

// Returns the log that can hold unexpired payloads of `state`, that a trim record calls archived, and that
// `segments` lack.
LsnRanges list_archive_only_log(const store::StorageState& state, const LsnRanges& segments);

// Each adds the field of that name, and a line for each range.
void add_archive_only_log(const LsnRanges& ranges, Report& report);
void add_lost_log(const LsnRanges& ranges, Report& report);

}  // namespace sitelog::admin
