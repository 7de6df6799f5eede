#include "admin/reports/log_copies.h"

#include <algorithm>
#include <set>
#include <vector>

#include "admin/sites.h"
#include "base/text.h"
#include "consensus/health/ack_forecast.h"
#include "consensus/health/log_damage.h"
#include "consensus/record/history.h"

namespace sitelog::admin {
namespace {

using consensus::NodeStatus;
using consensus::NodeView;

// The nodes' heartbeats differ in age, so under load one shows a commit that another's does not hold yet. The
// primary's heartbeat compares them at one instant. Returns it if it is recent, and otherwise null.
const NodeStatus* find_primary_heartbeat(const ClusterState& state) {
  const consensus::ClusterView& view = state.view;
  if (!view.serving_primary().empty()) return &state.get_node(view.serving_primary()).status();
  const NodeView& node = state.get_node(view.record().primary());
  const bool is_recent = node.silence_ms() < to_milliseconds(replication::kMaxCurrentDelay);
  return is_recent && node.status().has_primary() && node.status().epoch() == view.record().epoch()
             ? &node.status()
             : nullptr;
}

Lsn find_confirmed_lsn(const ClusterState& state, const NodeStatus* primary) {
  if (primary != nullptr) return Lsn{primary->commit_lsn()};
  const consensus::ClusterRecord& record = state.view.record();
  Lsn lsn = consensus::History(record).get_last_start_lsn();
  for (const NodeView& node : state.view.nodes())
    lsn = std::max(lsn, limit_to_history(record, node.status(), node.status().commit_lsn()));
  return lsn;
}

std::vector<const NodeStatus*> list_reachable_statuses(const ClusterState& state) {
  std::vector<const NodeStatus*> statuses;
  for (const NodeView& node : state.view.nodes()) {
    if (node.is_reachable()) statuses.push_back(&node.status());
  }
  return statuses;
}

bool has_unreachable_member(const ClusterState& state) {
  return std::ranges::any_of(state.membership->get_rule().get_members(), [&](const rule::Member& member) {
    return !state.get_node(member.name).is_reachable();
  });
}

// Returns 0 for a node that nobody hears: it may have been destroyed. Likewise for a corrupt store or a
// damaged log.
Lsn find_held_lsn(const ClusterState& state, const NodeStatus* primary, const rule::Member& member) {
  const NodeView& node = state.get_node(member.name);
  const NodeStatus& status = node.status();
  const consensus::NodeCondition& condition = state.get_member(member.name).condition;
  if (condition.has_unusable_store()) return {};
  if (consensus::has_repairable_log_damage(status, list_reachable_statuses(state))) return {};
  // An unreachable member may have the only intact copy.
  if (condition.has_fault(consensus::NodeFault::kDamagedLog) && has_unreachable_member(state)) return {};
  const auto select_lsn = [&](const auto& log) {
    return member.ack_level == AckLevel::kReceived ? log.received_lsn() : log.flushed_lsn();
  };
  const Lsn reported_lsn =
      node.is_reachable() ? limit_to_history(state.view.record(), status, select_lsn(status)) : Lsn{};
  if (primary == nullptr) return reported_lsn;
  // A node with a new token can hold less than it acknowledged.
  const consensus::AckedLog& acked_log = consensus::get_acked_log(primary->primary(), member.name);
  const bool is_ack_valid = node.is_reachable()
                                ? status.token() == acked_log.token()
                                : consensus::contains_name(primary->primary().healthy_voters(), member.name);
  const Lsn acked_lsn{select_lsn(acked_log)};
  return is_ack_valid ? std::max(reported_lsn, acked_lsn) : reported_lsn;
}

// Without the primary, the nodes' commit LSNs are only a lower bound, which a restart can reset to 0.
bool is_confirmed_lsn_unknown(const ClusterState& state, const NodeStatus* primary, Lsn confirmed_lsn) {
  if (primary != nullptr) return false;
  const bool may_lack_recovery_quorum = state.view.has_recovery_wait() || state.monitor_name.empty();
  return confirmed_lsn == Lsn{} || (may_lack_recovery_quorum && has_unreachable_member(state));
}

// Returns the log that raises no alarm, because the operator has given it up (a retired archive, or skipped
// objects) and no running backfill can still copy it.
LsnRanges list_abandoned_log(const ClusterState& state, const consensus::PayloadCopies& copies,
                             const consensus::ArchiveEvidence& archive) {
  if (archive.status == nullptr) return {};
  LsnRanges ranges = copies.get_archived_log();
  if (!archive.is_retired())
    ranges = subtract_ranges(ranges, consensus::list_archived_ranges(archive.status->state(), Lsn::max()));
  // An unreachable member may hold any of it.
  const LsnRanges lost_log = has_unreachable_member(state) ? LsnRanges{} : copies.select_unheld_log(ranges);
  for (const NodeStatus* status : list_reachable_statuses(state)) {
    ranges = subtract_ranges(ranges, consensus::list_missing_payloads(*status));
    if (status->log_health().has_backfill())
      ranges = subtract_ranges(ranges, subtract_ranges(copies.list_trimmed_log(*status), lost_log));
  }
  return ranges;
}

SiteLossRisk find_single_site_payloads(const ClusterState& state, const consensus::PayloadCopies& copies,
                                       const consensus::ArchiveEvidence& archive) {
  const LsnRanges ranges = subtract_ranges(copies.select_unprotected_log({{Lsn{}, Lsn::max()}}),
                                           list_abandoned_log(state, copies, archive));
  if (ranges.empty()) return {};
  if (archive.is_unknown())
    return {"no primary reports whether the archive holds the log that the nodes lack", /*is_unknown=*/true};
  const bool is_archived = !intersect_ranges(ranges, copies.get_archived_log()).empty();
  constexpr std::string_view kProtection = "balances, outcomes and all newer writes are in two sites";
  if (const LsnRanges lost_ranges = copies.select_unheld_log(ranges); !lost_ranges.empty()) {
    return {fmt::format("no current node {}holds {} of old payloads; {}",
                        is_archived ? "or working archive location " : "",
                        format_rounded_byte_count(count_bytes(lost_ranges)), kProtection)};
  }
  const auto& [site, site_log] = *std::ranges::max_element(
      copies.get_site_logs(), {},
      [&](const auto& entry) { return count_bytes(intersect_ranges(ranges, entry.second)); });
  return {fmt::format("only site {} holds {} of old payloads, {}so losing that site loses them; {}", site,
                      format_rounded_byte_count(count_bytes(intersect_ranges(ranges, site_log))),
                      is_archived ? "counting nodes and working archive locations, " : "", kProtection)};
}

}  // namespace

consensus::ArchiveEvidence find_archive_evidence(const ClusterState& state) {
  consensus::ArchiveEvidence evidence;
  std::uint64_t epoch = 0;
  for (const NodeView& node : state.view.nodes()) {
    const NodeStatus& status = node.status();
    evidence.is_configured |= !consensus::get_archive_tables(status).empty();
    if (status.archive().state().branches().empty()) continue;
    if (status.epoch() < epoch || node.silence_ms() >= to_milliseconds(consensus::kMaxArchiveStatusAge))
      continue;
    evidence.status = &status.archive();
    epoch = status.epoch();
  }
  return evidence;
}

SiteLossRisk find_missing_site_copy(const ClusterState& state, std::span<const rule::Member> members) {
  const NodeStatus* primary = find_primary_heartbeat(state);
  const Lsn confirmed_lsn = find_confirmed_lsn(state, primary);
  if (primary != nullptr && confirmed_lsn == Lsn{}) return {};
  const consensus::ArchiveEvidence archive = find_archive_evidence(state);
  consensus::PayloadCopies copies(archive);
  std::set<std::string> sites;  // Those with a node that can continue from the confirmed log.
  for (const rule::Member& member : members) {
    if (find_held_lsn(state, primary, member) < confirmed_lsn) continue;
    sites.insert(member.site);
    copies.add_node(member.site, state.get_node(member.name).status(), Lsn::max());
  }
  if (sites.empty())
    return {fmt::format("no reachable node holds the confirmed log up to LSN {}", confirmed_lsn)};
  if (sites.size() == 1) {
    return {
        fmt::format("no reachable node outside site {} holds the confirmed log up to LSN {}, so losing that "
                    "site can lose "
                    "confirmed writes",
                    *sites.begin(), confirmed_lsn)};
  }
  if (is_confirmed_lsn_unknown(state, primary, confirmed_lsn))
    return {"the nodes that answer cannot tell where the confirmed log ends", /*is_unknown=*/true};
  return find_single_site_payloads(state, copies, archive);
}

std::string find_last_payload_holder(const ClusterState& state, const std::vector<std::string>& names) {
  const consensus::Membership& membership = *state.membership;
  std::vector<consensus::SiteNode> remaining_nodes;
  std::vector<rule::Member> leaving_members;
  for (const rule::Member& member : membership.get_rule().get_members()) {
    const NodeView& node = state.get_node(member.name);
    if (!node.is_reachable()) continue;
    if (std::ranges::count(names, member.name) == 0) {
      remaining_nodes.push_back({member.site, &node.status()});
    } else {
      leaving_members.push_back(member);
    }
  }
  const bool keeps_two_sites = consensus::needs_two_sites(
      membership.get_normal_rule(), membership.find_index(state.view.serving_primary()).value());
  for (const rule::Member& member : leaving_members) {
    const auto [ranges, is_last_copy] = consensus::find_endangered_payloads(
        remaining_nodes, {member.site, &state.get_node(member.name).status()}, find_archive_evidence(state),
        keeps_two_sites);
    if (ranges.empty()) continue;
    return fmt::format("{} holds the last reachable copy{} of {} of old payloads", member.name,
                       is_last_copy ? "" : " in site " + member.site,
                       format_rounded_byte_count(count_bytes(ranges)));
  }
  return "";
}

SiteLossRisk find_current_site_loss_risk(const ClusterState& state) {
  const rule::Rule& rule = state.membership->get_rule();
  const auto primary_index = state.membership->find_index(state.view.record().primary());
  const std::string risk =
      primary_index ? find_site_loss_risk(rule, rule::make_node_set(*primary_index)) : "";
  return risk.empty() ? find_missing_site_copy(state, rule.get_members()) : SiteLossRisk{risk};
}

}  // namespace sitelog::admin
