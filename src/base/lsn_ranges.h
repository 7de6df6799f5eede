// Sets of log bytes.
#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace sitelog {

struct LsnRange {
  Lsn begin;
  Lsn end;
  bool operator==(const LsnRange&) const = default;
};

// In LSN order. No range is empty or overlaps another, but ranges may be adjacent.
using LsnRanges = std::vector<LsnRange>;

// Both keep the boundaries between adjacent elements of `ranges`.
LsnRanges subtract_ranges(const LsnRanges& ranges, const LsnRanges& removed_ranges);
LsnRanges intersect_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges);

// Joins adjacent ranges.
LsnRanges merge_ranges(const LsnRanges& ranges);

// Returns the bytes of both, with adjacent ranges joined.
LsnRanges unite_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges);

// Whether one of `ranges` has all of `range`; and whether one has any of it.
bool contains_range(const LsnRanges& ranges, LsnRange range);
bool overlaps_range(const LsnRanges& ranges, LsnRange range);

// Returns the number of bytes in `ranges` below `end_lsn`.
std::uint64_t count_bytes(const LsnRanges& ranges, Lsn end_lsn = Lsn::max());

}  // namespace sitelog
