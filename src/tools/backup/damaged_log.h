// The frames in a backup or a restored directory that no member had intact. See copy/damaged_frames.h.
#pragma once

#include <filesystem>

#include "admin/report.h"
#include "base/lsn_ranges.h"

namespace sitelog::admin {

// `directory` has `store/` and `log/`. Throws if `store/` cannot be listed.
LsnRanges list_damaged_log(const std::filesystem::path& directory);

// Adds `ranges` as `field`, and for each a warning that ends with `predicate`.
void add_log_ranges(const LsnRanges& ranges, const std::string& field, std::string_view predicate,
                    Report& report);

// Adds the field `damaged_log`, and a warning for each range.
void add_damaged_log(const LsnRanges& ranges, Report& report);

}  // namespace sitelog::admin
