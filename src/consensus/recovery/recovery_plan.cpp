#include "consensus/recovery/recovery_plan.h"

#include <algorithm>

#include "base/mutation.h"
#include "consensus/recovery/candidate_ranking.h"
#include "consensus/recovery/forced_promotion.h"
#include "consensus/recovery/log_copies.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;

// What the plans for all configurations and end LSNs share.
struct PlanRequest {
  const RecoveryContext& context;
  const Operation& operation;
  RecoveryEnd permitted_ends;
};

// Plans for one end LSN and one configuration.
class Planner {
 public:
  Planner(const PlanRequest& request, const NodeReports& reports, const Membership& membership, Lsn end_lsn)
      : request_(request),
        membership_(membership),
        end_lsn_(end_lsn),
        copies_(request.context, reports, membership, end_lsn),
        ranking_(request.context, reports, membership, end_lsn, request.operation.has_configuration()) {}

  const LogCopies& get_copies() const { return copies_; }
  NodeSet get_current_nodes() const { return ranking_.get_current_nodes(); }

  Result<RecoveryPlan> make_plan(const std::string& requested_primary) const {
    return ranking_.choose_primary(requested_primary).map([&](std::size_t index) {
      const NodeSet holders = copies_.get_holders();
      const NodeSet ready_nodes = ranking_.get_ready_nodes(index);
      return RecoveryPlan{
          .membership = membership_,
          .primary_index = index,
          .permitted_ends = request_.permitted_ends,
          .end_lsn = end_lsn_,
          .holders = holders,
          .ready_nodes = ready_nodes,
          .can_meet_rule = ranking_.can_commit(index, ready_nodes),
          .can_meet_rule_with_old_primary = ranking_.can_commit_with_old_primary(index, ready_nodes),
          .is_log_protected = copies_.is_log_protected(index, holders),
          .leaving_holder = copies_.find_leaving_holder(index, holders)};
    });
  }

 private:
  const PlanRequest& request_;
  const Membership& membership_;
  Lsn end_lsn_;
  LogCopies copies_;
  CandidateRanking ranking_;
};

// Keeps the longest log if it can be copied promptly, and otherwise tries the other permitted ends.
Result<RecoveryPlan> plan_for_membership(const PlanRequest& request, const NodeReports& reports,
                                         const Membership& membership) {
  const Operation& operation = request.operation;
  const RecoveryEnd& ends = request.permitted_ends;
  const Lsn longest_lsn = find_longest_log(reports);
  const Planner planner(request, reports, membership, longest_lsn);
  const LogCopies& copies = planner.get_copies();
  const NodeSet all_nodes = membership.get_all_nodes();
  auto plan = planner.make_plan(operation.primary());
  if (!plan) return plan;
  if (operation.accept_data_loss()) {
    if (rule::contains(copies.find_future_holders(all_nodes), plan->primary_index)) return plan;
    return make_error(
        "node {} cannot fetch the log up to LSN {}: it has a disk fault or no connection to a holder; repair "
        "that, promote a holder, or stop the holders to give up their log",
        plan->get_primary(), longest_lsn);
  }

  SITELOG_RETURN_IF_ERROR(copies.check_leaving_holders(plan->primary_index));
  // Otherwise: the unconfirmed log is only on a host with a slow interface, and no write is confirmed until
  // it has been copied. Log that the next primary and a commit set have already costs no time.
  if (request.context.prefers_short_log && ends.min_end_lsn < longest_lsn &&
      !(rule::contains(plan->holders, plan->primary_index) &&
        membership.get_rule().is_satisfied(plan->primary_index, plan->holders)) &&
      !is_mutated("wait_for_slow_source")) {
    const Planner short_planner(request, reports, membership, ends.min_end_lsn);
    auto short_plan = short_planner.make_plan(operation.primary());
    if (short_plan && short_planner.get_copies().can_activate(short_plan->primary_index, all_nodes))
      return short_plan;
  }
  if (copies.can_activate(plan->primary_index, planner.get_current_nodes())) return plan;
  // Nothing beyond that LSN was confirmed or read, and the log below it needs no further copy.
  if (ends.min_end_lsn <= ends.committed_lsn)
    return Planner(request, reports, membership, ends.min_end_lsn).make_plan(operation.primary());
  if (copies.can_activate(plan->primary_index, all_nodes)) return plan;

  // The nodes with the longest log may reach only the monitors.
  NodeReports shorter_reports = reports;
  std::erase_if(shorter_reports, [&](const auto& entry) { return entry.second.verified_lsn == longest_lsn; });
  if (find_longest_log(shorter_reports) >= ends.min_end_lsn) {
    if (auto shorter_plan = plan_for_membership(request, shorter_reports, membership)) return shorter_plan;
  }
  // The rule may allow only a candidate of lower rank to form a commit set.
  for (const auto& [name, report] : reports) {
    if (!operation.primary().empty() && name != operation.primary()) continue;
    auto other_plan = planner.make_plan(name);
    if (other_plan && copies.can_activate(other_plan->primary_index, all_nodes)) return other_plan;
  }
  return make_error("the log up to LSN {} cannot be copied to a commit set or to another site", longest_lsn);
}

// A node that awaits its data is ready if it lacks at most `max_voter_lag_bytes`, but its copy can be slow.
bool can_meet_rule_without_copies(const RecoveryPlan& plan, const NodeReports& reports, Lsn commit_lsn) {
  const NodeSet nodes_with_data = plan.membership.select_nodes([&](std::size_t index) {
    if (!rule::contains(plan.ready_nodes, index)) return false;
    const NodeReport& report = reports.at(plan.membership[index].name);
    return !is_awaiting_data(*report.status, report.verified_lsn, commit_lsn);
  });
  return plan.can_meet_rule && plan.membership.get_rule().is_satisfied(plan.primary_index, nodes_with_data);
}

// Chooses between the normal rule and the site-loss rule.
Result<RecoveryPlan> plan_with_best_rule(const PlanRequest& request, const NodeReports& reports) {
  const RecoveryContext& context = request.context;
  const Operation& operation = request.operation;
  const Configuration& requested =
      operation.has_configuration() ? operation.configuration() : context.record.configuration();
  const auto make_plan = [&](bool is_site_loss_rule_active, bool is_site_loss_rule_suspended) {
    const Configuration& current = context.record.configuration();
    if (!operation.has_configuration() && current.is_site_loss_rule_active() == is_site_loss_rule_active &&
        current.is_site_loss_rule_suspended() == is_site_loss_rule_suspended)
      return plan_for_membership(request, reports, context.membership);  // Parsing costs more than planning.
    Configuration configuration = requested;
    configuration.set_is_site_loss_rule_active(is_site_loss_rule_active);
    configuration.set_is_site_loss_rule_suspended(is_site_loss_rule_suspended);
    return Membership::parse(configuration).and_then([&](const Membership& membership) {
      return plan_for_membership(request, reports, membership);
    });
  };
  auto normal_plan = make_plan(/*is_site_loss_rule_active=*/false, /*is_site_loss_rule_suspended=*/false);
  if ((normal_plan && can_meet_rule_without_copies(*normal_plan, reports, context.known_commit_lsn)) ||
      requested.site_loss_rule().empty())
    return normal_plan;
  // Otherwise: an operator sets the normal rule to stop one-site commits, and the next recovery resumes them.
  if (requested.is_site_loss_rule_suspended() &&
      (operation.has_configuration() || !is_mutated("weaken_while_suspended")))
    return make_plan(/*is_site_loss_rule_active=*/false, /*is_site_loss_rule_suspended=*/true);

  // A change of the configuration never starts the site-loss rule, because the evidence concerns the old one.
  const bool was_weak = requested.is_site_loss_rule_active();
  const bool may_weaken =
      !operation.has_configuration() && context.peers.is_required_site_lost(context.membership);
  if (!was_weak && !may_weaken) return normal_plan;
  auto weak_plan = make_plan(/*is_site_loss_rule_active=*/true, /*is_site_loss_rule_suspended=*/false);
  return weak_plan && (weak_plan->can_meet_rule || was_weak) ? weak_plan : normal_plan;
}

Result<RecoveryEnd> choose_permitted_ends(const RecoveryContext& context, const NodeReports& reports,
                                          const Operation& operation) {
  if (operation.accept_data_loss()) return choose_forced_end(context, reports, operation);
  const RecoveryDecision decision = decide_recovery(make_quorum_input(context, reports));
  if (decision) return *decision;
  std::string text = describe_recovery_wait(decision.error());
  for (const std::string& name : decision.error().awaited_nodes()) {
    const NodeStatus* status = context.peers.find_node(name);
    if (status != nullptr && status->is_disk_stalled())
      text += fmt::format("; {} runs, but cannot write to its disk", name);
  }
  for (const std::string& name : decision.error().unlisted_nodes()) {
    const NodeStatus& status = *reports.at(name).status;
    if (status.has_loss()) text += fmt::format("; {} runs, but {}", name, status.loss().detail());
  }
  return make_error("{}", text);
}

}  // namespace

Result<RecoveryPlan> plan_recovery(const RecoveryContext& context, const NodeReports& reports,
                                   const Operation& operation) {
  if (reports.contains(operation.replaced_primary())) {
    NodeReports other_reports = reports;
    other_reports.erase(operation.replaced_primary());
    if (auto plan = plan_recovery(context, other_reports, operation); plan && plan->can_meet_rule)
      return plan;
  }
  const Result<RecoveryEnd> permitted_ends = choose_permitted_ends(context, reports, operation);
  SITELOG_RETURN_IF_ERROR(permitted_ends);
  RecoveryContext plan_context = context;
  plan_context.known_commit_lsn = permitted_ends->committed_lsn;
  return plan_with_best_rule({plan_context, operation, *permitted_ends}, reports);
}

Result<RecoveryPlan> probe_recovery(const RecoveryContext& context, const Operation& operation,
                                    const std::string& excluded_node) {
  NodeReports reports = predict_fence_reports(context);
  reports.erase(excluded_node);
  if (!context.is_writable()) return plan_recovery(context, reports, operation);

  // While the log advances, a heartbeat or a view can show a commit beyond the log in an older heartbeat.
  RecoveryContext probe_context = context;
  probe_context.known_commit_lsn = std::min(context.known_commit_lsn, find_longest_log(reports));
  View view = context.record.view();
  view.set_commit_lsn(std::min(view.commit_lsn(), probe_context.known_commit_lsn.get_offset()));
  probe_context.view = &view;
  return plan_recovery(probe_context, reports, operation);
}

}  // namespace sitelog::consensus
