#include "archive/upload/checkpoint_planner.h"

#include <algorithm>

namespace sitelog::archive {
namespace {

constexpr std::int64_t kMaxClockSkewMs = 60'000;

}  // namespace

LsnRanges list_unarchived_ranges(const ArchiveState& state) {
  return subtract_ranges({{Lsn{}, Lsn::max()}}, list_object_ranges(state));
}

bool CheckpointAssessment::is_due(std::int64_t unix_time_ms, Duration interval) const {
  if (!defect.empty()) return false;
  return time_ms == 0 || std::chrono::milliseconds(unix_time_ms - time_ms) >= interval ||
         time_ms > unix_time_ms + kMaxClockSkewMs;
}

Result<CheckpointAssessment> CheckpointPlanner::assess_checkpoints(const ArchiveState& state, Lsn end_lsn,
                                                                   std::int64_t unix_time_ms) {
  const Result<std::vector<CheckpointName>> names = list_checkpoints({store_}, branch_);
  SITELOG_RETURN_IF_ERROR(names);
  const Result<Restorability> restorability = scanner_.find_restorable_ranges({.cut_lsn = end_lsn});
  SITELOG_RETURN_IF_ERROR(restorability);
  const RestorableRange* range = restorability->find_range(end_lsn);
  const std::optional<CheckpointName> base = range != nullptr ? range->checkpoint : std::nullopt;
  if (range != nullptr && !range->missing_log.empty()) range = nullptr;
  // A restore takes the frame before the checkpoint from a log object.
  const Lsn gap_end_lsn = list_object_ranges(state).back().begin;
  CheckpointAssessment assessment{.min_lsn = gap_end_lsn + 1, .defect = restorability->defect};
  if (range != nullptr && end_lsn > gap_end_lsn) assessment.restorable_lsn = range->first_lsn;
  if (end_lsn == Lsn{} && gap_end_lsn == Lsn{}) assessment.restorable_lsn = Lsn{};

  for (const CheckpointName& name : *names) {
    const bool is_base = range != nullptr && base && name.lsn == base->lsn && name <= *base;
    if (name.lsn <= gap_end_lsn || !(is_base || name.lsn > end_lsn)) continue;
    assessment.newest = name;
    // A checkpoint from a clock that was far ahead must not postpone the next one.
    if (name.unix_time_ms <= unix_time_ms + kMaxClockSkewMs)
      assessment.time_ms = std::max(assessment.time_ms, name.unix_time_ms);
  }
  if (const auto last = names->empty() ? base : assessment.newest.value_or(names->back()))
    assessment.earlier_checkpoints.push_back(*last);
  const auto first = std::ranges::upper_bound(*names, gap_end_lsn, {}, &CheckpointName::lsn);
  if (first != names->end() && *first != assessment.earlier_checkpoints.front())
    assessment.earlier_checkpoints.push_back(*first);
  if (assessment.newest) assessment.min_lsn = assessment.newest->lsn;
  return assessment;
}

Result<std::optional<CheckpointName>> CheckpointPlanner::find_missing_checkpoint(
    const ArchiveState& state, Lsn end_lsn, const std::shared_ptr<ObjectStore>& source) {
  if (std::exchange(generation_, state.generation()) != state.generation()) covered_names_.clear();
  // A replay from LSN 0 needs no checkpoint. In each other range, the first usable one restores the most.
  LsnRanges ranges = list_object_ranges(state, end_lsn);
  std::erase_if(ranges, [](LsnRange range) { return range.begin == Lsn{}; });
  std::vector<CheckpointName> names;
  for (int index = 0; !ranges.empty() && index < state.branches_size(); ++index) {
    const Result<std::vector<CheckpointName>> listed =
        list_checkpoints({source}, make_branch(state, index).id);
    SITELOG_RETURN_IF_ERROR(listed);
    names.insert(names.end(), listed->begin(), listed->end());
  }
  std::ranges::sort(names);
  RestorabilityScanner source_scanner({source}, branch_, {.stop_token = stop_token_});
  for (const LsnRange range : ranges) {
    for (const CheckpointName& name : names) {
      if (name.lsn <= range.begin || name.lsn > range.end) continue;
      if (covered_names_.contains(name)) break;
      const RestorabilityQuery query{.cut_lsn = name.lsn, .verified_log = list_object_ranges(state, end_lsn)};
      const Result<Restorability> own = scanner_.find_restorable_ranges(query);
      SITELOG_RETURN_IF_ERROR(own);
      const RestorableRange* own_range = own->find_range(name.lsn);
      if (own_range != nullptr && own_range->missing_log.empty()) {
        covered_names_.insert(name);
        break;
      }
      const Result<Restorability> other = source_scanner.find_restorable_ranges(query);
      SITELOG_RETURN_IF_ERROR(other);
      const RestorableRange* source_range = other->find_range(name.lsn);
      if (source_range != nullptr && source_range->checkpoint == name &&
          (own_range == nullptr || source_range->missing_log.empty()))
        return name;
    }
  }
  return std::nullopt;
}

}  // namespace sitelog::archive
