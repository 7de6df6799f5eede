// Invariant: the log has a segment for every byte of StorageState::log_payload_ranges, or lists it as
// missing. The names of the segments cannot tell a deleted file from a trimmed one; these ranges can. See
// journal/decisions/complete-copies.md.
#pragma once

#include "copy/lsn_ranges.h"
#include "log/log.h"

namespace sitelog::node {

// Returns the gaps in `log` that held retained payloads. Earlier releases let a range cover trimmed log, so a
// gap in a range causes a scan of the transfers, and leaves the ranges if it held no payload. Call it before
// a Database uses `storage`.
Result<replication::LsnRanges> find_missing_payloads(store::Storage& storage, const log::Log& log);

// Turns each of those gaps into a damaged segment, which repair fetches from a peer. Returns
// ErrorCode::kCorruption for a gap at the end of a range, whose frame boundaries are unknown.
Result<> schedule_payload_repair(store::Storage& storage, log::Log& log);

}  // namespace sitelog::node
