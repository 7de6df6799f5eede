#include "archive/state/state_changes.h"

#include <algorithm>

#include "base/mutation.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/record.h"

namespace sitelog::archive {
namespace {

// Every trim record repeats the gaps, so the archive of an old log starts after all but this many.
constexpr std::size_t kMaxInitialGapCount = 64;
constexpr int kMaxReplacedArchiveCount = 4;

consensus::ArchiveBranch& add_branch(ArchiveState& state, const consensus::ClusterRecord& record) {
  const Epoch parent_epoch = state.branches().empty() ? Epoch{} : get_last_branch_id(state).epoch;
  const Epoch epoch = consensus::find_last_branch_epoch(record);
  consensus::ArchiveBranch& branch = *state.add_branches();
  branch.set_cluster_id(record.cluster_id());
  branch.set_epoch(get_number(epoch));
  Lsn fork_lsn = Lsn::max();
  for (const consensus::EpochView& view : consensus::list_epochs(record)) {
    if (view.epoch == epoch) branch.set_claim_id(view.claim_id.value_or(0));
    if (view.epoch == epoch || (view.is_forced && view.epoch > parent_epoch))
      fork_lsn = std::min(fork_lsn, view.start_lsn);
  }
  branch.set_fork_lsn(state.branches_size() == 1 ? 0 : fork_lsn.get_offset());
  branch.set_base_lsn(state.head().lsn());
  branch.set_base_chain(state.head().chain());
  state.set_generation(state.generation() + 1);
  return branch;
}

LsnRanges list_gaps(const ArchiveState& state) {
  return subtract_ranges({{Lsn{get_start_point(state).lsn()}, Lsn::max()}}, list_object_ranges(state));
}

// Gaps of lost objects are never joined with others, whose payloads the nodes and the checkpoints keep.
void insert_gaps(ArchiveState& state, const LsnRanges& ranges, const std::string& end_chain) {
  for (const LsnRange range : ranges) {
    consensus::ArchiveGap& gap = *state.add_gaps();
    gap.set_begin_lsn(range.begin.get_offset());
    gap.set_end_lsn(range.end.get_offset());
    gap.set_end_chain(end_chain);
  }
  std::sort(state.mutable_gaps()->begin(), state.mutable_gaps()->end(),
            [](const auto& left, const auto& right) { return left.begin_lsn() < right.begin_lsn(); });
  state.set_generation(state.generation() + 1);
}

void add_replaced_entry(ArchiveState& state, const ArchiveEntry& entry) {
  if (entry.location_id().empty()) return;
  auto& entries = *state.mutable_replaced_archives();
  *entries.Add() = entry;
  if (entries.size() > kMaxReplacedArchiveCount) entries.erase(entries.begin());
}

}  // namespace

ArchiveState make_initial_state(const consensus::ClusterRecord& record, const LsnRanges& segments) {
  const LsnRanges ranges = merge_ranges(segments);
  const Lsn start_lsn = ranges.at(ranges.size() - std::min(ranges.size(), kMaxInitialGapCount + 1)).begin;
  ArchiveState state;
  state.mutable_head()->set_lsn(start_lsn.get_offset());
  state.set_archived_lsn(start_lsn.get_offset());
  add_branch(state, record);
  add_gaps(state, subtract_ranges({{start_lsn, Lsn::max()}}, ranges));
  return state;
}

void start_branch(ArchiveState& state, const consensus::ClusterRecord& record, const LsnRanges& segments) {
  const bool is_restored = get_last_branch_id(state).cluster_id != record.cluster_id();
  add_branch(state, record);
  // After a forced promotion, another node may have what the primary lacks.
  if (is_restored) add_gaps(state, subtract_ranges({{Lsn{state.head().lsn()}, Lsn::max()}}, segments));
}

void set_sites(ArchiveState& state, std::span<const std::string> sites) {
  auto& entries = *state.mutable_archives();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const bool is_removed = std::ranges::count(sites, entry->site()) == 0;
    if (is_removed) add_replaced_entry(state, *entry);
    entry = is_removed ? entries.erase(entry) : std::next(entry);
  }
  for (const std::string& site : sites) {
    if (find_entry(state, site) != nullptr) continue;
    ArchiveEntry& entry = *entries.Add();
    entry.set_site(site);
    *entry.mutable_end() = get_start_point(state);
  }
}

void set_location_id(ArchiveState& state, ArchiveEntry& entry, const std::string& location_id) {
  const ArchiveEntry old_entry = entry;
  entry.set_location_id(location_id);
  // Otherwise: an emptied bucket counts as a copy of everything that it once held.
  if (!is_mutated("trust_emptied_archive")) *entry.mutable_end() = get_start_point(state);
  auto& replaced_entries = *state.mutable_replaced_archives();
  if (const auto known = std::ranges::find(replaced_entries, location_id, &ArchiveEntry::location_id);
      known != replaced_entries.end()) {
    *entry.mutable_end() = known->end();
    replaced_entries.erase(known);
  }
  add_replaced_entry(state, old_entry);
}

Result<> advance_entry(ArchiveState& state, ArchiveEntry& entry, const ArchivePoint& end) {
  if (end.lsn() <= entry.end().lsn()) return {};
  if (end.lsn() == state.head().lsn() && end.chain() != state.head().chain())
    return make_error("its chain hash at LSN {} differs from the logged one", end.lsn());
  *entry.mutable_end() = end;
  if (end.lsn() > state.head().lsn()) *state.mutable_head() = end;
  return {};
}

// The new generation voids the reports that are in flight, which have the old end.
void rewind_entry(ArchiveState& state, ArchiveEntry& entry, const ArchivePoint& end) {
  if (end.lsn() < entry.end().lsn()) *entry.mutable_end() = end;
  state.set_generation(state.generation() + 1);
}

void rewind_head(ArchiveState& state, const ArchivePoint& end) {
  *state.mutable_head() = end;
  for (ArchiveEntry& entry : *state.mutable_replaced_archives()) {
    if (entry.end().lsn() > end.lsn()) *entry.mutable_end() = end;
  }
}

void add_gaps(ArchiveState& state, const LsnRanges& gaps) {
  const LsnRanges all_gaps = unite_ranges(list_gaps(state), gaps);
  const LsnRanges ordinary_gaps = subtract_ranges(all_gaps, list_lost_ranges(state));
  auto& entries = *state.mutable_gaps();
  for (auto gap = entries.begin(); gap != entries.end();)
    gap = gap->end_chain().empty() ? entries.erase(gap) : std::next(gap);
  insert_gaps(state, ordinary_gaps, /*end_chain=*/"");
}

void skip_lost_objects(ArchiveState& state, Lsn start_lsn, const ArchivePoint& next_start) {
  insert_gaps(state, subtract_ranges({{start_lsn, Lsn{next_start.lsn()}}}, list_gaps(state)),
              encode_chain(decode_chain(next_start.chain())));
}

}  // namespace sitelog::archive
