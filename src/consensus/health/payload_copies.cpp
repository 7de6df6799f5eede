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

// A location that fails may have been destroyed. Two entries with one id are in one site, and nothing says
// which.
bool is_location_confirmed(const ArchiveStatus& status, const ArchiveEntry& entry) {
  const auto health = std::ranges::find(status.archives(), entry.site(), &ArchiveHealth::site);
  return health != status.archives().end() && health->error().empty() &&
         std::ranges::count(status.state().archives(), entry.location_id(), &ArchiveEntry::location_id) == 1;
}

// Returns the log whose payloads the stores leave to the archive. It includes the gaps that replace lost
// objects.
LsnRanges list_trimmable_log(const ArchiveState& state) {
  ArchiveState trim_state = state;
  trim_state.clear_gaps();
  for (const ArchiveGap& gap : state.gaps()) {
    if (gap.end_chain().empty()) *trim_state.add_gaps() = gap;
  }
  return list_archived_ranges(trim_state, Lsn{state.archived_lsn()});
}

// Returns the absent log of a node that other nodes must keep. Log that the operator has given up (a retired
// archive, or skipped objects) counts only during the node's backfill: no later event copies it, so a refusal
// would never end.
LsnRanges list_needed_log(const PayloadCopies& copies, const ArchiveEvidence& archive,
                          const NodeStatus& status) {
  if (archive.status == nullptr || status.log_health().has_backfill()) return copies.list_absent_log(status);
  if (archive.is_retired()) return {};
  return intersect_ranges(copies.list_trimmed_log(status),
                          list_archived_ranges(archive.status->state(), Lsn::max()));
}

// Returns the log that `node` may hold. Joined ranges hide what it holds between them, so then its byte count
// is compared with those of `peers`, which would have to replace it.
LsnRanges list_possible_log(const PayloadCopies& copies, const SiteNode& node,
                            std::span<const SiteNode> peers) {
  if (node.status == nullptr) return {{Lsn{}, Lsn::max()}};
  const NodeStatus& status = *node.status;
  const auto lacks_more = [&](const SiteNode& peer) {
    return get_missing_bytes(peer.status) == 0 || get_missing_bytes(peer.status) > get_missing_bytes(&status);
  };
  const bool may_hold_more = count_bytes(list_missing_payloads(status)) != get_missing_bytes(&status) &&
                             std::ranges::all_of(peers, lacks_more);
  return subtract_ranges({{Lsn{}, Lsn{status.flushed_lsn()}}},
                         may_hold_more ? copies.list_trimmed_log(status) : copies.list_absent_log(status));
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

LsnRanges list_archived_ranges(const ArchiveState& state, Lsn end_lsn) {
  const Lsn start_lsn{state.branches(0).base_lsn()};
  if (start_lsn >= end_lsn) return {};
  LsnRanges gaps;
  for (const ArchiveGap& gap : state.gaps()) gaps.push_back({Lsn{gap.begin_lsn()}, Lsn{gap.end_lsn()}});
  return subtract_ranges({{start_lsn, end_lsn}}, gaps);
}

std::string get_archive_tables(const NodeStatus& status) {
  const auto& settings = status.file_settings().settings();
  const auto setting = std::ranges::find(settings, kArchiveTablesKey, &Setting::key);
  return setting == settings.end() ? "" : setting->value();
}

PayloadCopies::PayloadCopies(const ArchiveEvidence& archive) {
  if (archive.is_unknown()) archived_log_ = {{Lsn{}, Lsn::max()}};
  if (archive.status == nullptr) return;
  const ArchiveState& state = archive.status->state();
  archived_log_ = list_trimmable_log(state);
  if (archive.is_retired()) return;
  for (const ArchiveEntry& entry : state.archives()) {
    if (is_location_confirmed(*archive.status, entry))
      add_copy(entry.site(), list_archived_ranges(state, Lsn{entry.end().lsn()}));
  }
}

void PayloadCopies::add_node(const std::string& site, const NodeStatus& status, Lsn end_lsn) {
  if (end_lsn > Lsn{}) add_copy(site, subtract_ranges({{Lsn{}, end_lsn}}, list_absent_log(status)));
}

void PayloadCopies::add_copy(const std::string& site, const LsnRanges& ranges) {
  LsnRanges& site_log = site_logs_[site];
  site_log = unite_ranges(site_log, ranges);
}

LsnRanges PayloadCopies::list_trimmed_log(const NodeStatus& status) const {
  return subtract_ranges(archived_log_, {{Lsn{status.log_start_lsn()}, Lsn::max()}});
}

LsnRanges PayloadCopies::list_absent_log(const NodeStatus& status) const {
  return unite_ranges(list_missing_payloads(status), list_trimmed_log(status));
}

LsnRanges PayloadCopies::select_unheld_log(const LsnRanges& ranges) const {
  LsnRanges result = ranges;
  for (const auto& [site, site_log] : site_logs_) result = subtract_ranges(result, site_log);
  return result;
}

LsnRanges PayloadCopies::select_unprotected_log(const LsnRanges& ranges) const {
  LsnRanges result = ranges;
  LsnRanges held_log;
  for (const auto& [site, site_log] : site_logs_) {
    result = subtract_ranges(result, intersect_ranges(site_log, held_log));
    held_log = unite_ranges(held_log, site_log);
  }
  return result;
}

bool needs_two_sites(const rule::Rule& rule, std::size_t primary_index) {
  const rule::NodeSet site_nodes =
      rule::get_site_nodes(rule.get_members()[primary_index].site, rule.get_members());
  return !rule.is_satisfied(primary_index, site_nodes & ~rule::make_node_set(primary_index));
}

EndangeredPayloads find_endangered_payloads(std::span<const SiteNode> remaining_nodes,
                                            const SiteNode& leaving_node, const ArchiveEvidence& archive,
                                            bool keeps_two_sites) {
  PayloadCopies copies(archive);
  std::vector<const NodeStatus*> statuses;
  std::ranges::transform(remaining_nodes, std::back_inserter(statuses), &SiteNode::status);
  LsnRanges ranges;  // The rule covers the other log, on which heartbeats of different ages would disagree.
  std::vector<SiteNode> site_peers;
  for (const SiteNode& node : remaining_nodes) {
    const NodeStatus& status = *node.status;
    ranges = unite_ranges(ranges, leaving_node.status == nullptr ? list_missing_payloads(status)
                                                                 : list_needed_log(copies, archive, status));
    if (node.site == leaving_node.site) site_peers.push_back(node);
    if (!NodeCondition(status).has_unusable_store() && status.log_conflict().empty() &&
        !has_repairable_log_damage(status, statuses))
      copies.add_node(node.site, status, Lsn{status.flushed_lsn()});
  }
  const LsnRanges last_copies = copies.select_unheld_log(
      intersect_ranges(ranges, list_possible_log(copies, leaving_node, remaining_nodes)));
  if (!last_copies.empty() || !keeps_two_sites) return {last_copies, /*is_last_copy=*/true};

  // Otherwise: the replacements of a site's nodes are voters, the operator retires the old nodes before the
  // payloads are copied, and the other site is destroyed.
  ranges = intersect_ranges(ranges, list_possible_log(copies, leaving_node, site_peers));
  if (const auto site_log = copies.get_site_logs().find(leaving_node.site);
      site_log != copies.get_site_logs().end())
    ranges = subtract_ranges(ranges, site_log->second);
  // `archive set-rule --only-site` is the operator's consent to one copy of the archived log.
  if (archive.status != nullptr && !archive.status->state().only_site().empty())
    ranges = subtract_ranges(ranges, copies.get_archived_log());
  return {copies.select_unprotected_log(ranges)};
}

}  // namespace sitelog::consensus
