// LsnRanges in the messages and files of a copy.
#pragma once

#include "base/lsn_ranges.h"
#include "base/result.h"
#include "replication/copy/copy.pb.h"
#include "store/model/storage.h"

namespace sitelog::replication {

using sitelog::LsnRanges;
using sitelog::subtract_ranges;
using LogRangeList = google::protobuf::RepeatedPtrField<LogRange>;

// Returns an error unless `list` meets the conditions of LsnRanges.
Result<LsnRanges> parse_ranges(const LogRangeList& list);
LogRangeList encode_ranges(const LsnRanges& ranges);

}  // namespace sitelog::replication
