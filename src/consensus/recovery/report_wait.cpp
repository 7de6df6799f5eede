#include "consensus/recovery/report_wait.h"

#include <algorithm>

#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

// What a forced promotion leaves out is lost, so it waits longer.
constexpr Duration kForcedReportWait = 1s;
// The shortest wait for a candidate that is only preferred to another one of its site.
constexpr Duration kMinCandidateWait = 50ms;
// A flush is two calls, so it stalls on a disk whose calls are each just below kStallTimeout. A save is
// three.
constexpr Duration kStalledReportWait = 3 * kStallTimeout;

// Returns null unless `name` is reachable, has not reported, and has no fault that keeps it from reporting.
const NodeStatus* find_missing_reporter(const RecoveryContext& context, const NodeReports& reports,
                                        const std::string& name) {
  const NodeStatus* status = reports.contains(name) ? nullptr : context.peers.find_node(name);
  return status != nullptr && NodeCondition(*status).find_fault(
                                  {NodeFault::kDiskFault, NodeFault::kSiteConflict}) == nullptr
             ? status
             : nullptr;
}

bool is_report_pending(const RecoveryContext& context, const NodeReports& reports, const std::string& name) {
  const NodeStatus* status = find_missing_reporter(context, reports, name);
  return status != nullptr && status->is_registered() && status->claim_id() == context.record.claim_id() &&
         !is_mutated("ignore_saving_nodes");
}

bool has_stalled_report(const RecoveryContext& context, const NodeReports& reports) {
  return std::ranges::any_of(context.record.configuration().members(), [&](const Member& member) {
    const NodeStatus* status = context.find_registered_node(member.name());
    return status != nullptr && status->is_disk_stalled() && !reports.contains(member.name());
  });
}

bool can_resume_writes(const RecoveryPlan& plan) {
  return plan.can_meet_rule || plan.can_meet_rule_with_old_primary;
}

}  // namespace

bool has_pending_report(const RecoveryContext& context, const NodeReports& reports) {
  return std::ranges::any_of(context.record.configuration().members(), [&](const Member& member) {
    return is_report_pending(context, reports, member.name());
  });
}

bool ReportWait::needs_pending_report(const RecoveryContext& context, const Operation& operation,
                                      const RecoveryPlan& plan, const NodeReports& reports) const {
  // Otherwise: the primary that cannot commit is elected again whenever a slow flush counts as a stall, and
  // each attempt gives the slow nodes two more saves.
  if (plan.get_primary() == operation.replaced_primary() && !can_resume_writes(plan) &&
      context.peers.get_time() - claim_time_ < kStalledReportWait && has_stalled_report(context, reports) &&
      !is_mutated("ignore_stalled_nodes"))
    return true;
  if (!has_pending_report(context, reports)) return false;
  // Otherwise the speed of one save would choose the first primary, instead of the priority.
  if (context.record.epoch() == 0 && is_report_pending(context, reports, expected_primary_)) return true;
  if (operation.accept_data_loss()) return true;
  // Otherwise: one standby's slow disk stops writes, although the others have reported and meet the rule.
  if (is_mutated("wait_for_any_saving_node")) return true;
  if (can_resume_writes(plan)) return false;
  // Otherwise: the primary is cut off from a site with slow disks, reports first, and is elected again.
  const auto later_plan = probe_recovery(context, operation);
  return later_plan && can_resume_writes(*later_plan);
}

void ReportWait::update(const RecoveryContext& context, const Operation& operation, const RecoveryPlan* plan,
                        const NodeReports& reports) {
  timer_.update(plan != nullptr && !needs_pending_report(context, operation, *plan, reports),
                context.peers.get_time());
}

// Whether the primary has to move anyway, and `plan` resumes writes from the site that the probe chose.
bool ReportWait::is_equal_to_expected(const RecoveryContext& context, const RecoveryPlan& plan) const {
  const auto index = plan.membership.find_index(expected_primary_);
  return plan.can_meet_rule && index && context.record.epoch() != 0 &&
         expected_primary_ != context.record.primary() &&
         plan.membership[*index].site == plan.membership[plan.primary_index].site;
}

Duration ReportWait::get_timeout(const RecoveryContext& context, const Operation& operation,
                                 const RecoveryPlan& plan) const {
  if (operation.accept_data_loss()) return kForcedReportWait;
  // The primary that is to be replaced may report long before its standbys.
  if (plan.get_primary() == operation.replaced_primary()) return kStallTimeout;
  // Once the expected primary can meet the rule, a missing report costs only a voter, which is added later.
  if (plan.can_meet_rule && plan.get_primary() == expected_primary_) return kVoterWait;
  if (context.record.epoch() == 0) return kStallTimeout;
  if (!is_equal_to_expected(context, plan) || is_mutated("wait_for_slow_candidate")) return kReportWait;
  // A candidate that needs three times as long as the others would be a slow primary too.
  const Duration report_duration = context.peers.get_time() - timer_.get_duration() - claim_time_;
  return std::clamp(2 * report_duration, kMinCandidateWait, kReportWait);
}

bool ReportWait::is_waiting(const RecoveryContext& context, const Operation& operation,
                            const RecoveryPlan& plan, const NodeReports& reports) const {
  if (!timer_.has_held_for({})) return true;
  if (timer_.has_held_for(get_timeout(context, operation, plan))) return false;
  return std::ranges::any_of(context.record.configuration().members(), [&](const Member& member) {
    return find_missing_reporter(context, reports, member.name()) != nullptr &&
           !(plan.can_meet_rule && member.name() == operation.replaced_primary());
  });
}

}  // namespace sitelog::consensus
