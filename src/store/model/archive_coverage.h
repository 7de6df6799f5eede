// The part of the trim record that decides which log a node keeps. docs/archive.md describes the record.
#pragma once

#include <optional>
#include <string>

#include "base/lsn_ranges.h"
#include "store/model/change.h"
#include "store/model/coding.h"

namespace sitelog::store {

struct ArchiveCoverage {
  // Ascending, at frame boundaries. The required archives have held this log, so a node need not.
  LsnRanges ranges;
  // No node trims the log from here on. It decreases if an archive is replaced. Unset while archiving is off.
  std::optional<Lsn> hold_lsn;
  bool operator==(const ArchiveCoverage&) const = default;
};

inline constexpr Key kArchiveCoverageKey{KeySpace::kMeta, "archive_coverage"};

void append_archive_coverage(std::string& output, const ArchiveCoverage& coverage);
ArchiveCoverage read_archive_coverage(ByteReader& reader);

}  // namespace sitelog::store
