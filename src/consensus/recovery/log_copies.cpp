#include "consensus/recovery/log_copies.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/mutation.h"
#include "base/text.h"
#include "consensus/health/log_damage.h"
#include "consensus/health/payload_copies.h"
#include "consensus/recovery/commit_sets.h"

namespace sitelog::consensus {

using rule::contains;
using rule::NodeSet;

LogCopies::LogCopies(const RecoveryContext& context, const NodeReports& reports, const Membership& membership,
                     Lsn end_lsn)
    : context_(context),
      reports_(reports),
      membership_(membership),
      members_(membership, reports),
      end_lsn_(end_lsn) {}

// A node that leaves the cluster can be a source.
NodeSet LogCopies::find_future_holders(NodeSet fetching_nodes) const {
  NameList sources;
  for (const auto& [name, report] : reports_) {
    if (report.verified_lsn >= end_lsn_) *sources.Add() = name;
  }
  NodeSet holders = membership_.find_nodes(sources);
  for (int index = 0; index < sources.size() && (fetching_nodes & ~holders) != 0; ++index) {
    const NodeSet receivers = membership_.select_nodes([&](std::size_t receiver_index) {
      const NodeReport* report = members_.find_report(receiver_index);
      return contains(fetching_nodes & ~holders, receiver_index) && report != nullptr &&
             !report->condition.has_fault(NodeFault::kDiskFault) &&
             contains_name(report->status->connected_peers(), sources[index]) &&
             !is_path_blocked(*reports_.at(sources[index]).status, membership_[receiver_index].name);
    });
    sources.MergeFrom(membership_.get_names(receivers));
    holders |= receivers;
  }
  return holders;
}

// Otherwise: the activation decides an unconfirmed tail that only the old primary's site has, a client reads
// it, and that site is destroyed.
bool LogCopies::is_log_protected(std::size_t primary_index, NodeSet holders) const {
  if (!find_leaving_holder(primary_index, holders).empty()) return false;
  if (end_lsn_ <= context_.known_commit_lsn) return true;
  const Membership& old_membership = context_.membership;
  const auto old_primary_index = old_membership.find_index(context_.record.primary());
  if (!old_primary_index) return true;
  const NodeSet old_site_nodes = membership_.get_site_nodes(old_membership[*old_primary_index].site);
  return (holders & ~old_site_nodes) != 0;
}

bool LogCopies::can_activate(std::size_t primary_index, NodeSet fetching_nodes) const {
  const NodeSet future_holders = find_future_holders(fetching_nodes);
  return contains(future_holders, primary_index) &&
         (is_log_protected(primary_index, future_holders) ||
          membership_.get_rule().is_satisfied(primary_index, future_holders));
}

std::string LogCopies::find_leaving_holder(std::size_t primary_index, NodeSet holders) const {
  const Membership& old_membership = context_.membership;
  const auto old_primary_index = old_membership.find_index(context_.record.primary());
  const rule::Rule& rule = membership_.get_normal_rule();
  const NodeSet corrupt_nodes = is_mutated("count_corrupt_copy") ? 0 : find_corrupt_nodes();
  const NodeSet intact_nodes = ~corrupt_nodes & ~find_damaged_nodes();
  if (!old_primary_index ||
      (contains(intact_nodes, primary_index) && rule.is_satisfied(primary_index, holders & intact_nodes)))
    return "";
  for (const rule::Member& member : old_membership.get_rule().get_members()) {
    if (membership_.find_index(member.name)) continue;
    const auto report = reports_.find(member.name);
    // Otherwise: the only remote copy is on a node that is down, and is removed from the cluster.
    const Lsn silent_node_lsn = is_mutated("remove_silent_holder") ? Lsn{} : end_lsn_;
    const Lsn held_lsn =
        report == reports_.end() ? silent_node_lsn : std::min(report->second.max_end_lsn, end_lsn_);
    if (held_lsn == Lsn{}) continue;
    const NodeSet copies = intact_nodes & (holders | members_.get_holders(held_lsn));
    const auto is_replaced = [&](NodeSet commit_set) {
      return rule.is_satisfied(primary_index, commit_set | copies);
    };
    if ((copies & membership_.get_site_nodes(member.site)) == 0 ||
        !holds_for_every_commit_set(old_membership.get_normal_rule(), *old_primary_index, membership_,
                                    is_replaced)) {
      return member.name;
    }
  }
  return "";
}

Result<> LogCopies::check_leaving_holders(std::size_t primary_index) const {
  const NodeSet reporters = members_.get_reporters();
  const std::string name = find_leaving_holder(primary_index, reporters);
  if (name.empty()) return check_leaving_payloads(primary_index);
  constexpr std::string_view kRisk =
      "may hold confirmed writes that the remaining members do not hold as the rule requires";
  if (const NodeSet corrupt_nodes = find_corrupt_nodes(); corrupt_nodes != 0) {
    return make_error(
        "node {} {}, because the store of {} is corrupt; wait until that is replaced, or first start or add "
        "standbys",
        name, kRisk, fmt::join(membership_.get_names(corrupt_nodes), ", "));
  }
  if (const NodeSet damaged_nodes = find_damaged_nodes(); damaged_nodes != 0) {
    return make_error(
        "node {} {}, because the log of {} is damaged; wait until that is repaired, or first start or add "
        "standbys",
        name, kRisk, fmt::join(membership_.get_names(damaged_nodes), ", "));
  }
  return make_error(
      "writes would stop without node {}, and it {}: {}; first start or add standbys, or `sitelog rule set` "
      "a rule that they meet",
      name, kRisk, membership_.get_normal_rule().describe_unmet_clauses(primary_index, reporters));
}

// Otherwise: the remaining members are rebuilt and meet the rule, and the operator removes the only node from
// which they could copy the old payloads.
Result<> LogCopies::check_leaving_payloads(std::size_t primary_index) const {
  std::vector<SiteNode> remaining_nodes;
  ArchiveEvidence archive{context_.peers.find_archive_status()};
  for (const auto& [name, report] : reports_) {
    archive.is_configured |= !get_archive_tables(*report.status).empty();
    if (const auto index = membership_.find_index(name))
      remaining_nodes.push_back({membership_[*index].site, report.status});
  }
  for (const rule::Member& member : context_.membership.get_rule().get_members()) {
    if (membership_.find_index(member.name) || is_mutated("remove_last_payload_copy")) continue;
    const auto report = reports_.find(member.name);
    const bool is_silent = report == reports_.end();
    const auto [ranges, is_last_copy] =
        find_endangered_payloads(remaining_nodes, {member.site, is_silent ? nullptr : report->second.status},
                                 archive, needs_two_sites(membership_.get_normal_rule(), primary_index));
    if (ranges.empty()) continue;
    return make_error(
        "node {} may hold the last copy{} of {} of old payloads; {}", member.name,
        is_last_copy ? "" : " in site " + member.site, format_rounded_byte_count(count_bytes(ranges)),
        is_silent && is_last_copy
            ? "first start it, with an empty data directory if its disk is lost"
            : "wait until another member or the archive has them, which `sitelog status` shows");
  }
  return {};
}

NodeSet LogCopies::find_corrupt_nodes() const {
  return members_.select_reporters(
      [](const NodeReport& report) { return report.condition.has_unusable_store(); });
}

NodeSet LogCopies::find_damaged_nodes() const {
  std::vector<const NodeStatus*> statuses;
  statuses.reserve(reports_.size());
  for (const auto& [name, report] : reports_) statuses.push_back(report.status);
  return members_.select_reporters(
      [&](const NodeReport& report) { return has_repairable_log_damage(*report.status, statuses); });
}

}  // namespace sitelog::consensus
