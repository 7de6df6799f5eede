// The frames in a backup or a restored directory that no member had intact. See copy/damaged_frames.h.
#pragma once

#include <filesystem>

#include "admin/report.h"
#include "base/lsn_ranges.h"

namespace sitelog::admin {

// `directory` has `store/` and `log/`. Throws if `store/` cannot be listed.
LsnRanges list_damaged_log(const std::filesystem::path& directory);

// Adds the field `damaged_log`, and a warning for each range.
void add_damaged_log(const LsnRanges& ranges, Report& report);

}  // namespace sitelog::admin
