#include "archive/state/archive_state.h"

#include <algorithm>

#include "base/mutation.h"
#include "consensus/health/payload_copies.h"
#include "consensus/record/record.h"
#include "store/record.h"

namespace sitelog::archive {
namespace {

BranchId get_branch_id(const consensus::ArchiveBranch& branch) {
  return {branch.cluster_id(), Epoch{branch.epoch()}, branch.claim_id()};
}

}  // namespace

Result<VisibleState> read_archive_state(const store::Database& database) {
  store::ReadSet keys;
  const store::ReadSet::Index index = keys.add_key(kArchiveStateKey);
  SITELOG_RETURN_IF_ERROR(database.read(keys, store::IoMode::kBlocking));
  VisibleState result{keys.get_position().lsn};
  const std::optional<std::string_view> value = keys.get_version(index).value;
  if (!value) return result;
  ArchiveState& state = result.state.emplace();
  if (state.ParseFromArray(value->data(), static_cast<int>(value->size())) && !state.branches().empty())
    return result;
  return make_error(ErrorCode::kCorruption, "the trim record of {} bytes is malformed", value->size());
}

std::string encode_chain(const Sha256& chain) { return {chain.begin(), chain.end()}; }

Sha256 decode_chain(std::string_view bytes) {
  Sha256 chain{};
  std::ranges::copy(bytes.substr(0, chain.size()), chain.begin());
  return chain;
}

int find_branch_index(const ArchiveState& state, Lsn lsn) {
  int index = state.branches_size() - 1;
  while (index > 0 && Lsn{state.branches(index).base_lsn()} > lsn) --index;
  return index;
}

Branch make_branch(const ArchiveState& state, int index) {
  const consensus::ArchiveBranch& branch = state.branches(index);
  return {.id = get_branch_id(branch),
          .parent = index == 0 ? std::nullopt : std::optional(get_branch_id(state.branches(index - 1))),
          .fork_lsn = Lsn{branch.fork_lsn()},
          .base_lsn = Lsn{branch.base_lsn()},
          .base_chain = decode_chain(branch.base_chain())};
}

BranchId get_last_branch_id(const ArchiveState& state) { return get_branch_id(*state.branches().rbegin()); }

bool is_on_branch(const ArchiveState& state, const consensus::ClusterRecord& record) {
  const BranchId branch = get_last_branch_id(state);
  // Otherwise: after a forced promotion, two histories compete for the names of one branch.
  return branch.cluster_id == record.cluster_id() &&
         (branch.epoch == consensus::find_last_branch_epoch(record) ||
          is_mutated("archive_without_branches"));
}

const ArchiveEntry* find_entry(const ArchiveState& state, std::string_view site) {
  const auto entry = std::ranges::find(state.archives(), site, &ArchiveEntry::site);
  return entry == state.archives().end() ? nullptr : &*entry;
}

ArchivePoint get_start_point(const ArchiveState& state) {
  ArchivePoint point;
  point.set_lsn(state.branches(0).base_lsn());
  return point;
}

bool is_rule_met(const ArchiveState& state, const std::function<bool(const ArchiveEntry&)>& has_copy) {
  return std::ranges::any_of(state.archives(), [&](const ArchiveEntry& entry) {
    // Otherwise: the nodes trim log whose only copy is in one site, or in one bucket with two URLs.
    const auto is_second_copy = [&](const ArchiveEntry& other) {
      return (other.location_id() != entry.location_id() && has_copy(other)) ||
             is_mutated("trim_after_one_archive");
    };
    return has_copy(entry) &&
           (state.only_site().empty() ? std::ranges::any_of(state.archives(), is_second_copy)
                                      : entry.site() == state.only_site());
  });
}

ArchivePoint find_hold_point(const ArchiveState& state) {
  ArchivePoint point = get_start_point(state);
  for (const ArchiveEntry& entry : state.archives()) {
    if (entry.end().lsn() > point.lsn() &&
        is_rule_met(state, [&](const ArchiveEntry& other) { return other.end().lsn() >= entry.end().lsn(); }))
      point = entry.end();
  }
  return point;
}

LsnRanges list_object_ranges(const ArchiveState& state, Lsn end_lsn) {
  return consensus::list_archived_ranges(state, end_lsn);
}

LsnRange find_next_object_range(const ArchiveState& state, Lsn lsn) {
  return intersect_ranges(list_object_ranges(state), {{lsn, Lsn::max()}}).front();
}

Sha256 find_next_chain(const ArchiveState& state, const ArchivePoint& end) {
  const Lsn start_lsn = find_next_object_range(state, Lsn{end.lsn()}).begin;
  std::string_view chain = end.chain();
  for (const consensus::ArchiveGap& gap : state.gaps()) {
    if (end.lsn() < gap.end_lsn() && Lsn{gap.end_lsn()} <= start_lsn && !gap.end_chain().empty())
      chain = gap.end_chain();
  }
  return decode_chain(chain);
}

LsnRanges list_lost_ranges(const ArchiveState& state) {
  LsnRanges ranges;
  for (const consensus::ArchiveGap& gap : state.gaps()) {
    if (!gap.end_chain().empty()) ranges.push_back({Lsn{gap.begin_lsn()}, Lsn{gap.end_lsn()}});
  }
  return ranges;
}

std::optional<ArchivePoint> find_next_branch_base(const ArchiveState& state, Lsn lsn) {
  const int index = find_branch_index(state, lsn) + 1;
  if (index == state.branches_size()) return std::nullopt;
  ArchivePoint point;
  point.set_lsn(state.branches(index).base_lsn());
  point.set_chain(state.branches(index).base_chain());
  return point;
}

store::ArchiveCoverage make_coverage(const ArchiveState& state) {
  // The stores have handed the payloads of lost objects over too, and must not expect them elsewhere.
  const Lsn archived_lsn{state.archived_lsn()};
  const LsnRanges lost_log = subtract_ranges(list_lost_ranges(state), {{archived_lsn, Lsn::max()}});
  return {.ranges = unite_ranges(list_object_ranges(state, archived_lsn), lost_log),
          .hold_lsn = state.is_stopped() ? std::nullopt : std::optional(Lsn{find_hold_point(state).lsn()})};
}

LsnRanges list_stored_ranges(const log::Log& log) {
  LsnRanges segments;
  for (const auto& [start_lsn, end_lsn] : log.list_segment_ranges()) {
    if (start_lsn < end_lsn) segments.push_back({start_lsn, end_lsn});
  }
  return unite_ranges(segments, {{log.get_start_lsn(), Lsn::max()}});
}

Lsn find_next_segment_boundary(const log::Log& log, Lsn lsn) {
  const std::optional<log::SegmentInfo> segment = log.find_segment_from(lsn);
  if (!segment) return Lsn::max();
  return segment->start_lsn > lsn ? segment->start_lsn : segment->end_lsn;
}

Result<FrameContent> inspect_frame(const log::Frame& frame) {
  thread_local std::vector<store::Change> changes;
  FrameContent content;
  for (const log::Record record : frame) {
    SITELOG_RETURN_IF_ERROR(store::decode_record(record.bytes, changes));
    const bool is_client_write = std::ranges::any_of(
        changes, [](const store::Change& change) { return change.key.space != store::KeySpace::kMeta; });
    content.client_write_count += is_client_write ? 1 : 0;
    content.has_cut |=
        !is_client_write && std::ranges::count(changes, kArchiveCutKey, &store::Change::key) != 0;
  }
  return content;
}

}  // namespace sitelog::archive
