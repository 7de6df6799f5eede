#include "admin/reports/log_copies.h"

#include <algorithm>
#include <map>
#include <vector>

#include "admin/sites.h"
#include "base/text.h"
#include "consensus/health/ack_forecast.h"
#include "consensus/health/log_damage.h"
#include "consensus/health/payload_copies.h"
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

// `missing_payloads` has, for each site with the confirmed log, the payloads that all its holders lack.
std::string describe_single_site_payloads(const std::map<std::string, LsnRanges>& missing_payloads) {
  LsnRanges lost_ranges{{Lsn{}, Lsn::max()}};
  for (const auto& [site, ranges] : missing_payloads) lost_ranges = intersect_ranges(lost_ranges, ranges);
  constexpr std::string_view kProtection = "balances, outcomes and all newer writes are in two sites";
  if (!lost_ranges.empty()) {
    return fmt::format("no current node holds {} of old payloads; {}",
                       format_rounded_byte_count(count_bytes(lost_ranges)), kProtection);
  }
  for (const auto& [site, own_ranges] : missing_payloads) {
    LsnRanges ranges{{Lsn{}, Lsn::max()}};
    for (const auto& [other_site, other_ranges] : missing_payloads) {
      if (other_site != site) ranges = intersect_ranges(ranges, other_ranges);
    }
    if (ranges.empty()) continue;
    return fmt::format("only site {} holds {} of old payloads, so losing that site loses them; {}", site,
                       format_rounded_byte_count(count_bytes(ranges)), kProtection);
  }
  return "";
}

}  // namespace

std::string find_missing_site_copy(const ClusterState& state, std::span<const rule::Member> members) {
  const NodeStatus* primary = find_primary_heartbeat(state);
  const Lsn confirmed_lsn = find_confirmed_lsn(state, primary);
  if (confirmed_lsn == Lsn{}) return "";
  std::map<std::string, LsnRanges> sites;  // The payloads that each lacks.
  for (const rule::Member& member : members) {
    if (find_held_lsn(state, primary, member) < confirmed_lsn) continue;
    const LsnRanges ranges = consensus::list_missing_payloads(state.get_node(member.name).status());
    LsnRanges& site_ranges = sites.emplace(member.site, ranges).first->second;
    site_ranges = intersect_ranges(site_ranges, ranges);
  }
  if (sites.size() >= 2) return describe_single_site_payloads(sites);
  if (sites.empty())
    return fmt::format("no reachable node holds the confirmed log up to LSN {}", confirmed_lsn);
  return fmt::format(
      "no reachable node outside site {} holds the confirmed log up to LSN {}, so losing that site can lose "
      "confirmed writes",
      sites.begin()->first, confirmed_lsn);
}

std::string find_last_payload_holder(const ClusterState& state, const std::vector<std::string>& names) {
  std::vector<const NodeStatus*> statuses;
  for (const rule::Member& member : state.membership->get_rule().get_members()) {
    const NodeView& node = state.get_node(member.name);
    if (node.is_reachable() && std::ranges::count(names, member.name) == 0)
      statuses.push_back(&node.status());
  }
  for (const std::string& name : names) {
    const NodeView& node = state.get_node(name);
    if (!node.is_reachable()) continue;
    if (const LsnRanges ranges = consensus::find_last_payload_copies(statuses, &node.status());
        !ranges.empty()) {
      return fmt::format("{} holds the last reachable copy of {} of old payloads", name,
                         format_rounded_byte_count(count_bytes(ranges)));
    }
  }
  return "";
}

std::string find_current_site_loss_risk(const ClusterState& state) {
  const rule::Rule& rule = state.membership->get_rule();
  const auto primary_index = state.membership->find_index(state.view.record().primary());
  const std::string risk =
      primary_index ? find_site_loss_risk(rule, rule::make_node_set(*primary_index)) : "";
  return risk.empty() ? find_missing_site_copy(state, rule.get_members()) : risk;
}

}  // namespace sitelog::admin
