#include "archive/state/gap_planner.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "archive/state/state_changes.h"
#include "base/mutation.h"
#include "consensus/record/feature_level.h"

namespace sitelog::archive {
namespace {

using RangeList = google::protobuf::RepeatedPtrField<consensus::LogInventory::Range>;

constexpr std::size_t kMaxInventoryRangeCount = 64;

void encode_ranges(LsnRanges ranges, RangeList& list) {
  if (ranges.size() > kMaxInventoryRangeCount) {
    ranges[kMaxInventoryRangeCount - 1].end = ranges.back().end;
    ranges.resize(kMaxInventoryRangeCount);
  }
  for (const LsnRange range : ranges) {
    consensus::LogInventory::Range& entry = *list.Add();
    entry.set_begin_lsn(range.begin.get_offset());
    entry.set_end_lsn(range.end.get_offset());
  }
}

LsnRanges decode_ranges(const RangeList& list) {
  LsnRanges ranges;
  for (const consensus::LogInventory::Range& entry : list)
    ranges.push_back({Lsn{entry.begin_lsn()}, Lsn{entry.end_lsn()}});
  return ranges;
}

bool contains_lsn(const LsnRanges& ranges, Lsn lsn) { return contains_range(ranges, {lsn, lsn + 1}); }

}  // namespace

consensus::LogInventory make_log_inventory(const log::Log& log, Lsn start_lsn) {
  consensus::LogInventory inventory;
  // Read first, because a range moves from this list to the other one.
  encode_ranges(intersect_ranges(merge_ranges(log.get_missing_ranges()), {{start_lsn, Lsn::max()}}),
                *inventory.mutable_missing_ranges());
  // The primary can have a newer trim record, and need earlier log. So the list claims all that it omits.
  const LsnRanges earlier_log = subtract_ranges({{Lsn{}, Lsn::max()}}, {{start_lsn, Lsn::max()}});
  encode_ranges(log.get_start_lsn() <= start_lsn ? LsnRanges{{Lsn{}, Lsn::max()}}
                                                 : unite_ranges(earlier_log, list_stored_ranges(log)),
                *inventory.mutable_stored_ranges());
  return inventory;
}

GapPlanner::GapPlanner(const consensus::ClusterRecord& record, const NodeReports& reports)
    : reports_(reports),
      can_skip_lost_objects_(consensus::get_feature_level(record) >= FeatureLevel::kVerifiedCopies) {
  for (const consensus::Member& member : record.configuration().members()) members_.push_back(member.name());
}

// Without an inventory, a member may have any log.
LsnRanges GapPlanner::list_stored_log(const std::string& member) const {
  const auto node = reports_.find(member);
  if (node == reports_.end() || !node->second.report.has_inventory()) return {{Lsn{}, Lsn::max()}};
  return decode_ranges(node->second.report.inventory().stored_ranges());
}

LsnRanges GapPlanner::list_log_of_all_members() const {
  LsnRanges ranges;
  for (const auto& [name, node] : reports_)
    ranges = unite_ranges(ranges, decode_ranges(node.report.inventory().stored_ranges()));
  return ranges;
}

LsnRanges GapPlanner::list_obtainable_log(const std::string& member) const {
  const LsnRanges missing_log = decode_ranges(reports_.at(member).report.inventory().missing_ranges());
  return unite_ranges(list_stored_log(member), intersect_ranges(missing_log, list_log_of_all_members()));
}

void GapPlanner::record_failure(const ArchiveState& state, const ArchiveEntry& entry, const std::string& node,
                                const consensus::LocationReport& report) {
  remove_outdated_failures(state);
  const auto has_read_location = [&](const ArchiveEntry& other) {
    const consensus::LocationReport* location = reports_.at(node).find_location(other.site());
    return location != nullptr && location->location_id() == other.location_id();
  };
  failures_[Lsn{entry.end().lsn()}][node] = {
      report, !contains_lsn(list_stored_log(node), Lsn{report.unreadable_lsn()}),
      report.surviving_objects().is_complete() && std::ranges::all_of(state.archives(), has_read_location)};
}

void GapPlanner::remove_outdated_failures(const ArchiveState& state) {
  if (std::exchange(generation_, state.generation()) != state.generation()) failures_.clear();
  std::erase_if(failures_, [&](const auto& failures) {
    return std::ranges::none_of(state.archives(), [&](const ArchiveEntry& entry) {
      return Lsn{entry.end().lsn()} == failures.first;
    });
  });
  // A restart can follow a repair by the operator.
  for (auto& [end_lsn, failures] : failures_)
    std::erase_if(failures, [&](const auto& failure) { return !reports_.contains(failure.first); });
}

const GapPlanner::Failures& GapPlanner::get_failures(const ArchiveState& state,
                                                     const ArchiveEntry& entry) const {
  static const Failures kNoFailures;
  const auto failures = failures_.find(Lsn{entry.end().lsn()});
  return failures == failures_.end() || generation_ != state.generation() ? kNoFailures : failures->second;
}

std::optional<GapPlanner::Stall> GapPlanner::find_stall(const ArchiveState& state,
                                                        const ArchiveEntry& entry) const {
  const Failures& failures = get_failures(state, entry);
  if (failures.empty()) return std::nullopt;
  Stall stall;
  for (const auto& [node, failure] : failures)
    stall.unreadable_lsn = std::max(stall.unreadable_lsn, Lsn{failure.report.unreadable_lsn()});
  const LsnRange needed_log{find_next_object_range(state, Lsn{entry.end().lsn()}).begin,
                            stall.unreadable_lsn + 1};
  stall.has_unread_location =
      needed_log.begin < Lsn{state.head().lsn()} && std::ranges::none_of(failures, [](const auto& failure) {
        return failure.second.has_read_all_locations;
      });
  for (const std::string& member : members_) {
    if (!reports_.contains(member)) {
      stall.silent_members.push_back(member);
      continue;
    }
    // A member that failed for lack of the log can succeed once it has copied that. One with damage cannot.
    const auto failure = failures.find(member);
    if ((failure == failures.end() || failure->second.was_log_absent) &&
        contains_range(list_obtainable_log(member), needed_log))
      stall.suppliers.push_back(member);
  }
  return stall;
}

std::set<std::string> GapPlanner::list_unable_members(const ArchiveState& state,
                                                      const ArchiveEntry& entry) const {
  const std::optional<Stall> stall = find_stall(state, entry);
  // Below the head, any node can copy the other location.
  if (!stall && entry.end().lsn() < state.head().lsn()) return {};
  const Lsn start_lsn = find_next_object_range(state, Lsn{entry.end().lsn()}).begin;
  std::set<std::string> members;
  for (const std::string& member : members_) {
    if (!contains_range(list_stored_log(member),
                        {start_lsn, (stall ? stall->unreadable_lsn : start_lsn) + 1}) ||
        (stall && std::ranges::count(stall->suppliers, member) == 0))
      members.insert(member);
  }
  return members;
}

// Only the ends of segments are known to be frame boundaries.
Lsn GapPlanner::find_next_readable_lsn(const Failures& failures, Lsn unreadable_lsn, const log::Log& log,
                                       Lsn commit_lsn) const {
  Lsn next_lsn = commit_lsn;
  const auto add_candidate = [&](Lsn lsn) {
    if (lsn > unreadable_lsn) next_lsn = std::min(next_lsn, lsn);
  };
  add_candidate(find_next_segment_boundary(log, unreadable_lsn));
  for (const auto& [node, failure] : failures) add_candidate(Lsn{failure.report.unreadable_end_lsn()});
  for (const std::string& member : members_) {
    for (const LsnRange range : list_stored_log(member)) add_candidate(range.begin);
  }
  return next_lsn;
}

Result<> GapPlanner::skip_unreadable_log(ArchiveState& state, const std::set<std::string>& destroyed_nodes,
                                         const log::Log& log, Lsn commit_lsn) const {
  for (const std::string& node : destroyed_nodes) {
    if (std::ranges::count(members_, node) == 0) return make_error(R"("{}" is not a member)", node);
    if (reports_.contains(node)) return make_error("{} is running, so it is not destroyed", node);
  }
  Result<> result =
      make_error("no uploader has reported unreadable log after LSN {}, where the archived log ends",
                 state.head().lsn());
  for (const ArchiveEntry& entry : state.archives()) {
    std::optional<Stall> stall = find_stall(state, entry);
    if (!stall || stall->unreadable_lsn >= commit_lsn) continue;
    std::erase_if(stall->silent_members,
                  [&](const std::string& name) { return destroyed_nodes.contains(name); });
    // Otherwise: one node that has trimmed the log, or is still copying it, makes it unrestorable for ever.
    if (is_mutated("skip_log_that_a_member_has")) stall = {stall->unreadable_lsn};
    if (!stall->suppliers.empty()) {
      result = make_error("{} may have the log at LSN {}; check `sitelog archive status` in a few seconds",
                          fmt::join(stall->suppliers, ", "), stall->unreadable_lsn);
    } else if (!stall->silent_members.empty()) {
      result = make_error(
          "{0} may have the log at LSN {1}, but sent no report; start it or, if its data is gone, pass "
          "--destroyed {0}",
          fmt::join(stall->silent_members, ","), stall->unreadable_lsn);
    } else if (stall->has_unread_location) {
      result = make_error("an unreachable location may have the log at LSN {}", stall->unreadable_lsn);
    } else {
      const Lsn end_lsn =
          find_next_readable_lsn(get_failures(state, entry), stall->unreadable_lsn, log, commit_lsn);
      result = skip_stalled_log(state, entry, {stall->unreadable_lsn, end_lsn});
      if (result) break;
    }
  }
  return result;
}

Result<> GapPlanner::skip_stalled_log(ArchiveState& state, const ArchiveEntry& entry,
                                      LsnRange unreadable_log) const {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): `entry` is a part of `state`, which changes.
  const ArchivePoint end = entry.end();
  const Lsn start_lsn = find_next_object_range(state, Lsn{end.lsn()}).begin;
  std::optional<ArchivePoint> next_start;
  Lsn last_end_lsn;
  for (const auto& [node, failure] : get_failures(state, entry)) {
    const consensus::SurvivingObjects& objects = failure.report.surviving_objects();
    if (objects.has_next_start() && (!next_start || objects.next_start().lsn() < next_start->lsn()))
      next_start = objects.next_start();
    last_end_lsn = std::max(last_end_lsn, Lsn{objects.last_end_lsn()});
  }
  if (start_lsn < Lsn{std::max(state.head().lsn(), state.archived_lsn())} && !can_skip_lost_objects_)
    return make_error("a gap in archived log needs feature level 2; run: sitelog upgrade finalize");
  if (start_lsn < Lsn{state.head().lsn()}) {
    // The chain must reach the next object that has counted, and the base of the next branch, unchanged.
    std::optional<ArchivePoint> fixed_point = find_next_branch_base(state, start_lsn);
    if (next_start && next_start->lsn() < fixed_point.value_or(state.head()).lsn()) fixed_point = next_start;
    if (fixed_point) {
      skip_lost_objects(state, start_lsn, *fixed_point);
      return {};
    }
    if (std::ranges::any_of(state.archives(),
                            [&](const ArchiveEntry& other) { return other.end().lsn() > end.lsn(); }))
      return make_error("an uploader has not yet noticed the loss of LSN {}; repeat the command", start_lsn);
    rewind_head(state, end);
  }
  if (start_lsn < Lsn{state.archived_lsn()}) {
    ArchivePoint gap_end;
    gap_end.set_lsn(unreadable_log.end.get_offset());
    gap_end.set_chain(encode_chain(find_next_chain(state, end)));
    skip_lost_objects(state, start_lsn, gap_end);
  } else {
    add_gaps(state, {unreadable_log});
  }
  // An object that never counted has the chain from before the gap, so no later one may need its name.
  if (next_start && Lsn{next_start->lsn()} < last_end_lsn)
    add_gaps(state, {{Lsn{next_start->lsn()}, last_end_lsn}});
  return {};
}

bool GapPlanner::add_absent_gaps(ArchiveState& state) {
  if (!expected_gaps_) return false;
  const auto [end_lsn, follows_stop] = *expected_gaps_;
  const LsnRanges needed_log =
      intersect_ranges(list_object_ranges(state, end_lsn), {{Lsn{state.head().lsn()}, Lsn::max()}});
  if (needed_log.empty()) expected_gaps_.reset();
  const auto has_inventory = [&](const std::string& member) {
    return reports_.contains(member) && reports_.at(member).report.has_inventory();
  };
  if (needed_log.empty() || !std::ranges::all_of(members_, has_inventory)) return false;

  LsnRanges gaps = subtract_ranges(needed_log, list_log_of_all_members());
  if (follows_stop) {
    // It covers the whole stop, because objects that never counted can have the names of that log.
    const bool has_supplier = std::ranges::any_of(members_, [&](const std::string& member) {
      return subtract_ranges(needed_log, list_obtainable_log(member)).empty();
    });
    // The log of lost objects is left to `archive skip`.
    gaps = has_supplier || needed_log.front().begin < Lsn{state.archived_lsn()} ? LsnRanges{} : needed_log;
  }
  if (!gaps.empty()) add_gaps(state, gaps);
  return !gaps.empty();
}

}  // namespace sitelog::archive
