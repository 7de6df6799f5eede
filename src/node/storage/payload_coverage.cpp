#include "node/storage/payload_coverage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "copy/copy_check.h"

namespace sitelog::node {

Result<LsnRanges> find_missing_payloads(store::Storage& storage, const log::Log& log) {
  store::StorageState state = storage.get_applied_state();
  LsnRanges segments;
  for (const log::SegmentInfo& segment : log.list_segments()) {
    if (segment.start_lsn < segment.end_lsn) segments.push_back({segment.start_lsn, segment.end_lsn});
  }
  const LsnRanges gaps =
      subtract_ranges(state.log_payload_ranges, unite_ranges(segments, log.get_missing_ranges()));
  if (gaps.empty()) return gaps;

  spdlog::info("searching the transfers for payloads in {} gaps of the log", gaps.size());
  LsnRanges unreferenced_gaps = gaps;
  for (const store::KeySpace space : {store::KeySpace::kTransfer, store::KeySpace::kReservationEnd}) {
    SITELOG_RETURN_IF_ERROR(storage.create_snapshot()->scan({space, ""}, [&](const store::Row& row) {
      const store::PayloadReference& payload = row.version.payload;
      const auto gap =
          std::ranges::upper_bound(unreferenced_gaps, payload.address, {}, &store::LsnRange::end);
      if (payload.size != 0 && gap != unreferenced_gaps.end() && gap->begin <= payload.address)
        unreferenced_gaps.erase(gap);
      return !unreferenced_gaps.empty();
    }));
  }
  if (!unreferenced_gaps.empty()) {
    state.log_payload_ranges = subtract_ranges(state.log_payload_ranges, unreferenced_gaps);
    SITELOG_RETURN_IF_ERROR(storage.write({.state = std::move(state)}));
  }
  return subtract_ranges(gaps, unreferenced_gaps);
}

Result<> schedule_payload_repair(store::Storage& storage, log::Log& log) {
  const Result<LsnRanges> gaps = find_missing_payloads(storage, log);
  SITELOG_RETURN_IF_ERROR(gaps);
  for (const store::LsnRange gap : *gaps) {
    if (!log.add_missing_segment(gap.begin, gap.end))
      return tl::unexpected(replication::make_missing_payload_error(gap));
  }
  return {};
}

}  // namespace sitelog::node
