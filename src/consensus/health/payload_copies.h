// Decides which nodes hold the old payloads, which a rebuilt node copies after it has become a voter. No
// proof of a recovery depends on it.
#pragma once

#include <span>

#include "base/lsn_ranges.h"
#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// Sets the ranges and the byte count of `status`. Many ranges are joined to fewer that cover them.
void set_missing_payloads(const LsnRanges& ranges, BackfillStatus& status);
LsnRanges list_missing_payloads(const NodeStatus& status);

// Returns the payloads that one of `remaining_statuses` lacks, that none of them holds, and that the node of
// `leaving_status` may hold. That is null for a node that does not answer.
LsnRanges find_last_payload_copies(std::span<const NodeStatus* const> remaining_statuses,
                                   const NodeStatus* leaving_status);

}  // namespace sitelog::consensus
