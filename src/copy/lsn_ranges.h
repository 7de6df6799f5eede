#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "replication/copy/copy.pb.h"
#include "store/model/storage.h"

namespace sitelog::replication {

// In LSN order. No range is empty or overlaps another, but ranges may be adjacent.
using LsnRanges = std::vector<store::LsnRange>;
using LogRangeList = google::protobuf::RepeatedPtrField<LogRange>;

// Both keep the boundaries between adjacent elements of `ranges`.
LsnRanges subtract_ranges(const LsnRanges& ranges, const LsnRanges& removed_ranges);
LsnRanges intersect_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges);

// Joins adjacent ranges.
LsnRanges merge_ranges(const LsnRanges& ranges);

// Whether one of `ranges` has all of `range`; and whether one has any of it.
bool contains_range(const LsnRanges& ranges, store::LsnRange range);
bool overlaps_range(const LsnRanges& ranges, store::LsnRange range);

// Returns the number of bytes in `ranges` below `end_lsn`.
std::uint64_t count_bytes(const LsnRanges& ranges, Lsn end_lsn = Lsn::max());

// Returns an error unless `list` meets the conditions of LsnRanges.
Result<LsnRanges> parse_ranges(const LogRangeList& list);
LogRangeList encode_ranges(const LsnRanges& ranges);

}  // namespace sitelog::replication
