#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "node/node_rpc.pb.h"
#include "store/storage.h"

namespace sitelog::node {

// In LSN order. No range is empty or overlaps another, but ranges may be adjacent.
using LsnRanges = std::vector<store::LsnRange>;
using LogRangeList = google::protobuf::RepeatedPtrField<LogRange>;

// Both keep the boundaries between adjacent elements of `ranges`.
LsnRanges subtract_ranges(const LsnRanges& ranges, const LsnRanges& removed_ranges);
LsnRanges intersect_ranges(const LsnRanges& ranges, const LsnRanges& other_ranges);

// Returns the number of bytes in `ranges` below `end_lsn`.
std::uint64_t count_bytes(const LsnRanges& ranges, Lsn end_lsn = Lsn::max());

// Returns an error unless `list` meets the conditions of LsnRanges.
Result<LsnRanges> parse_ranges(const LogRangeList& list);
void append_range(LogRangeList& list, store::LsnRange range);

inline bool is_for_rebuild(const CheckpointManifest& manifest) { return !manifest.log_ranges().empty(); }

}  // namespace sitelog::node
