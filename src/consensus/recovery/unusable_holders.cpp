#include "consensus/recovery/unusable_holders.h"

#include <algorithm>

#include "rule/analysis.h"

namespace sitelog::consensus {
namespace {

bool can_supply_log(const NodeStatus& status, Lsn lsn) {
  const LogHealth& health = status.log_health();
  return Lsn{status.log_start_lsn()} <= lsn &&
         (!health.has_last_unrepairable_lsn() || Lsn{health.last_unrepairable_lsn()} < lsn);
}

// Returns the LSN that a node with an intact store can reach, if there is such a node.
std::optional<Lsn> find_obtainable_lsn(const NodeReports& reports) {
  std::optional<Lsn> lsn;
  for (const auto& [name, report] : reports) {
    if (!report.condition.has_unusable_store()) lsn = std::max(lsn.value_or(Lsn{}), report.verified_lsn);
  }
  for (std::optional<Lsn> previous_lsn; lsn != previous_lsn;) {
    previous_lsn = lsn;
    for (const auto& [name, report] : reports) {
      if (lsn && can_supply_log(*report.status, *lsn)) lsn = std::max(*lsn, report.verified_lsn);
    }
  }
  return lsn;
}

}  // namespace

std::optional<RecoveryWait> find_unusable_holders(const RecoveryContext& context) {
  const NodeReports reports = predict_fence_reports(context);
  const std::optional<Lsn> lsn = find_obtainable_lsn(reports);
  if (!lsn) return std::nullopt;
  const Membership& membership = context.membership;
  const MemberReports members(membership, reports);
  const rule::NodeSet holders = members.get_holders(*lsn + 1);
  const rule::NodeSet candidates = members.select_reporters(
      [](const NodeReport& report) { return !report.condition.has_fault(NodeFault::kNoStore); });
  if (holders == 0 || (rule::find_writable_primaries(membership.get_rule(), holders) & candidates) != 0)
    return std::nullopt;
  RecoveryWait wait;
  wait.set_reason(RecoveryWait::UNUSABLE_HOLDERS);
  wait.set_remedy(RecoveryWait::FORCED_PROMOTION);
  *wait.mutable_awaited_nodes() = membership.get_names(membership.get_all_nodes() & ~members.get_reporters());
  *wait.mutable_damaged_nodes() = membership.get_names(holders);
  wait.set_verified_lsn(lsn->get_offset());
  wait.set_committed_lsn(context.known_commit_lsn.get_offset());
  return wait;
}

}  // namespace sitelog::consensus
