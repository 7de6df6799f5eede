#include "node/storage/log_retention.h"

#include <algorithm>
#include <functional>

#include "base/mutation.h"
#include "store/model/log_deletion.h"

namespace sitelog::node {
namespace {

// What may be removed once `state` is durable.
class TrimPlan {
 public:
  TrimPlan(store::StorageState state, Lsn end_lsn, Lsn retain_lsn, RetentionLimits limits) {
    const std::optional<Lsn> hold_lsn = state.archive.hold_lsn;
    const std::uint64_t retained_bytes =
        std::max(hold_lsn ? 0 : limits.min_bytes, std::min(end_lsn - retain_lsn, limits.max_bytes));
    trim_lsn_ = std::min(state.position.lsn, Lsn{end_lsn - Lsn{retained_bytes}});
    // Otherwise: log without live payloads is gone before it is archived, and no restore can pass it.
    if (is_mutated("trim_unarchived_log")) {
      state.archive.hold_lsn.reset();
    } else if (hold_lsn) {
      trim_lsn_ = std::min(trim_lsn_, Lsn{*hold_lsn - Lsn{limits.archived_bytes}});
    }
    // The archive's check covers all log below the hold, also if the store keeps the payloads itself.
    LsnRanges& archived_log = state.archive.ranges;
    const Lsn archived_lsn =
        std::max(hold_lsn.value_or(Lsn{}), archived_log.empty() ? Lsn{} : archived_log.back().end);
    if (archived_lsn > Lsn{}) archived_log = {{Lsn{}, archived_lsn}};
    undeletable_log_ = store::list_undeletable_log(state, {.archived_log = archived_log});
    unverified_log_ = store::list_undeletable_log(state, {});
  }

  Lsn get_trim_lsn() const { return trim_lsn_; }

  bool should_keep(Lsn start_lsn, Lsn end_lsn) const {
    return end_lsn > trim_lsn_ || overlaps_range(undeletable_log_, {start_lsn, end_lsn});
  }

  // For a segment that should_keep refuses.
  bool lacks_evidence(LsnRange segment, const ArchiveCheck& check_archive) const {
    return overlaps_range(unverified_log_, segment) &&
           std::ranges::any_of(check_archive(segment),
                               [&](LsnRange range) { return overlaps_range(unverified_log_, range); });
  }

 private:
  LsnRanges undeletable_log_;  // Even if the archive holds all that it should.
  LsnRanges unverified_log_;   // Undeletable without evidence.
  Lsn trim_lsn_;
};

}  // namespace

Result<> trim_log(NodeStorage& storage, Lsn retain_lsn, RetentionLimits limits,
                  const ArchiveCheck& check_archive, const log::Log::KeepPredicate& should_defer) {
  // Only the durable state counts. Otherwise: a crash restores older ranges, whose segments are then missing.
  const TrimPlan plan(storage.get_store().get_durable_state(), storage.get_end_lsn(), retain_lsn, limits);
  return storage.get_log().trim(plan.get_trim_lsn(), [&](Lsn start_lsn, Lsn end_lsn) {
    return plan.should_keep(start_lsn, end_lsn) || plan.lacks_evidence({start_lsn, end_lsn}, check_archive) ||
           (should_defer && should_defer(start_lsn, end_lsn));
  });
}

bool would_flush_free_log(NodeStorage& storage, const store::StorageState& applied_state, Lsn retain_lsn,
                          RetentionLimits limits) {
  const TrimPlan plan(applied_state, storage.get_end_lsn(), retain_lsn, limits);
  std::vector<log::SegmentInfo> segments = storage.get_log().list_segments();
  if (!segments.empty()) segments.pop_back();  // It is never removed.
  return !std::ranges::all_of(segments, [&](const log::SegmentInfo& segment) {
    return plan.should_keep(segment.start_lsn, segment.end_lsn);
  });
}

}  // namespace sitelog::node
