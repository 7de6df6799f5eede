#include "consensus/health/payload_copies.h"

#include <algorithm>

#include "consensus/health/log_damage.h"
#include "consensus/health/member_state.h"

namespace sitelog::consensus {
namespace {

// Every heartbeat carries them.
constexpr int kMaxReportedRangeCount = 32;

std::uint64_t get_missing_bytes(const NodeStatus* status) {
  return status->log_health().backfill().missing_payload_bytes();
}

}  // namespace

void set_missing_payloads(const LsnRanges& ranges, BackfillStatus& status) {
  status.set_missing_payload_bytes(count_bytes(ranges));
  auto& entries = *status.mutable_missing_payloads();
  for (auto range = ranges.begin(); range != ranges.end(); ++range) {
    if (entries.empty() || ranges.end() - range < kMaxReportedRangeCount)
      entries.Add()->set_start_lsn(range->begin.get_offset());
    entries.rbegin()->set_end_lsn(range->end.get_offset());
  }
}

LsnRanges list_missing_payloads(const NodeStatus& status) {
  LsnRanges ranges;
  for (const BackfillStatus::Range& entry : status.log_health().backfill().missing_payloads()) {
    if (entry.start_lsn() < entry.end_lsn())
      ranges = unite_ranges(ranges, {{Lsn{entry.start_lsn()}, Lsn{entry.end_lsn()}}});
  }
  return ranges;
}

LsnRanges find_last_payload_copies(std::span<const NodeStatus* const> remaining_statuses,
                                   const NodeStatus* leaving_status) {
  LsnRanges ranges;
  for (const NodeStatus* status : remaining_statuses)
    ranges = unite_ranges(ranges, list_missing_payloads(*status));
  if (ranges.empty()) return ranges;
  const auto list_held_log = [](const NodeStatus& status, const LsnRanges& missing_payloads) {
    return subtract_ranges({{Lsn{}, Lsn{status.flushed_lsn()}}}, missing_payloads);
  };
  for (const NodeStatus* status : remaining_statuses) {
    if (!NodeCondition(*status).has_unusable_store() && status->log_conflict().empty() &&
        !has_repairable_log_damage(*status, remaining_statuses))
      ranges = subtract_ranges(ranges, list_held_log(*status, list_missing_payloads(*status)));
  }
  if (leaving_status == nullptr) return ranges;
  // Joined ranges hide what the node holds between them, so then the byte counts decide.
  LsnRanges missing_payloads = list_missing_payloads(*leaving_status);
  const auto lacks_more = [&](const NodeStatus* status) {
    return get_missing_bytes(status) == 0 || get_missing_bytes(status) > get_missing_bytes(leaving_status);
  };
  if (count_bytes(missing_payloads) != get_missing_bytes(leaving_status) &&
      std::ranges::all_of(remaining_statuses, lacks_more))
    missing_payloads.clear();
  return intersect_ranges(ranges, list_held_log(*leaving_status, missing_payloads));
}

}  // namespace sitelog::consensus
