// Decides whether a node with a damaged log counts as a copy of the confirmed writes.
#pragma once

#include <algorithm>
#include <span>

#include "consensus/messages.pb.h"

namespace sitelog::consensus {

// Whether the log of `status` has damage of which another node may hold an intact copy. That is ruled out
// only if the repair has failed on all `reachable_statuses`, which include `status`, and none has less
// damage.
inline bool has_repairable_log_damage(const NodeStatus& status,
                                      std::span<const NodeStatus* const> reachable_statuses) {
  const std::uint64_t segment_count = status.log_health().damaged_segment_count();
  return segment_count != 0 && std::ranges::any_of(reachable_statuses, [&](const NodeStatus* other) {
           return other->log_health().repair_error().empty() ||
                  other->log_health().damaged_segment_count() < segment_count;
         });
}

}  // namespace sitelog::consensus
