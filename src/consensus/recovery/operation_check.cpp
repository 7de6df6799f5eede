#include "consensus/recovery/operation_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "consensus/health/ack_forecast.h"
#include "consensus/record/record.h"
#include "consensus/recovery/commit_sets.h"
#include "consensus/recovery/forced_promotion.h"

namespace sitelog::consensus {
namespace {

Result<> check_base_epoch(const ClusterRecord& record, const Operation& operation) {
  if (!operation.has_configuration()) return {};
  for (auto entry = record.history().rbegin(); entry != record.history().rend(); ++entry) {
    if (entry->epoch() <= operation.base_epoch()) break;
    if (entry->has_configuration()) {
      return make_error("the configuration changed in epoch {} while this request was prepared; run it again",
                        entry->epoch());
    }
  }
  return {};
}

bool is_healthy_voter(const RecoveryContext& context, const std::string& name) {
  const PrimaryStatus* primary = context.find_primary_status();
  return primary != nullptr && contains_name(primary->healthy_voters(), name);
}

// Returns the committed log beyond `lsn` of node `name`. The nodes' heartbeats differ in age, which under
// load looks like megabytes of lag. The primary's own heartbeat compares its standbys at one instant, so its
// `get_acked_lsn` is evidence too.
std::uint64_t find_backlog(const RecoveryContext& context, const std::string& name, Lsn lsn,
                           std::uint64_t (AckedLog::*get_acked_lsn)() const) {
  const std::uint64_t backlog_bytes = context.known_commit_lsn - lsn;
  const PrimaryStatus* primary = context.find_primary_status();
  const auto index = context.membership.find_index(name);
  if (!index || !is_healthy_voter(context, name) ||
      std::cmp_greater_equal(*index, primary->acked_logs_size())) {
    return backlog_bytes;
  }
  const Lsn commit_lsn{context.find_registered_node(context.record.primary())->commit_lsn()};
  return std::min(backlog_bytes,
                  commit_lsn - Lsn{(primary->acked_logs(static_cast<int>(*index)).*get_acked_lsn)()});
}

// Writes pause while a node fetches the log that it lacks, and `max_voter_lag` can take minutes on its link.
bool has_long_fetch(const RecoveryContext& context, const std::string& name, const NodeStatus& status) {
  const Lsn received_lsn{status.received_lsn()};
  return received_lsn < context.earlier_commit_lsn &&
         find_backlog(context, name, received_lsn, &AckedLog::received_lsn) >
             context.config.replication.window_bytes;
}

rule::NodeSet find_ready_nodes(const RecoveryContext& context, const RecoveryPlan& plan) {
  const NameList& peers = context.find_registered_node(plan.get_primary())->connected_peers();
  return plan.membership.select_nodes([&](std::size_t index) {
    const std::string& name = plan.membership[index].name;
    const NodeStatus* status = context.find_registered_node(name);
    if (status == nullptr || has_long_fetch(context, name, *status)) return false;
    return rule::contains(plan.ready_nodes, index) ||
           (context.is_writable() && !NodeCondition(*status).has_fault(NodeFault::kDiskFault) &&
            (index == plan.primary_index || contains_name(peers, name)) &&
            (name == context.record.primary() || is_healthy_voter(context, name)));
  });
}

AckDelays find_ack_delays(const RecoveryContext& context, const std::string& name) {
  const NodeStatus* status = context.find_registered_node(name);
  if (status == nullptr) return {};
  const PrimaryStatus* primary = context.find_primary_status();
  const AckedLog& log =
      get_acked_log(primary == nullptr ? PrimaryStatus::default_instance() : *primary, name);
  AckDelays delays = read_ack_delays(log);
  // A current node needs no estimate, which the primary has only for standbys that acknowledge in its epoch.
  if (!delays.received && (log.node().empty() || Lsn{status->received_lsn()} >= context.earlier_commit_lsn))
    delays = kZeroAckDelays;
  delays.apply_faults(*status);
  return delays;
}

// The recovery waits for a commit set, and drops an operation whose copy is slow. So a standby whose rate is
// not measured yet counts as ready here.
AckForecast make_ack_forecast(const RecoveryContext& context, const RecoveryPlan& plan) {
  std::vector<AckDelays> delays;
  for (const rule::Member& member : plan.membership.get_rule().get_members())
    delays.push_back(find_ack_delays(context, member.name));
  return {plan.membership.get_rule(), plan.primary_index, std::move(delays), kUnmeasuredAckDelay};
}

// Writes pause while the target replays its backlog. A healthy voter has that log, so `max_voter_lag`, which
// limits the log that is missing, does not apply to it.
std::uint64_t get_max_replay_backlog(const RecoveryContext& context, const std::string& name) {
  const config::ReplicationConfig& replication = context.config.replication;
  return is_healthy_voter(context, name) ? replication.max_replay_lag_bytes / 4
                                         : replication.max_voter_lag_bytes;
}

Result<> check_target(const RecoveryContext& context, const std::string& name) {
  const NodeStatus* status = context.find_registered_node(name);
  if (status == nullptr) return {};  // The plan names the problem.
  const NodeCondition condition(*status);
  if (condition.has_fault(NodeFault::kDataLoss) && context.record.epoch() != 0)
    return make_error("node {} is suspect until it has caught up: {}", name,
                      condition.get_detail(NodeFault::kDataLoss));
  if (condition.has_fault(NodeFault::kCorruptStore)) {
    return make_error("the store of node {} is corrupt; wait until it is rebuilt: {}", name,
                      condition.get_detail(NodeFault::kCorruptStore));
  }
  if (status->is_replay_paused())
    return make_error("the replay of node {0} is paused; run `sitelog replay resume --node {0}`", name);
  const std::uint64_t backlog_bytes =
      find_backlog(context, name, Lsn{status->replayed_lsn()}, &AckedLog::replayed_lsn);
  const bool is_lagging = backlog_bytes > get_max_replay_backlog(context, name) &&
                          !context.is_within_lag_limit(name, Lsn{status->replayed_lsn()});
  if (condition.has_fault(NodeFault::kBlockedReplay) || is_lagging ||
      has_long_fetch(context, name, *status)) {
    return make_error("node {} has {} bytes of log left to replay; wait until it has caught up", name,
                      backlog_bytes);
  }
  return {};
}

// Returns the rule that the loss of a site would put in force.
rule::Rule get_rule_after_site_loss(const Membership& membership) {
  Configuration configuration = membership.get_configuration();
  configuration.set_is_site_loss_rule_active(!configuration.site_loss_rule().empty() &&
                                             !configuration.is_site_loss_rule_suspended());
  return Membership::parse(configuration).value_or(membership).get_rule();
}

// Returns the members that `plan` adds, if failed nodes block the old rule. No monitor hears a node before it
// is a member, so the operator's host verifies that it runs and can connect.
rule::NodeSet find_replacement_nodes(const RecoveryContext& context, const RecoveryPlan& plan,
                                     std::size_t old_primary_index) {
  const Membership& old_membership = context.membership;
  const rule::NodeSet surviving_nodes = old_membership.select_nodes(
      [&](std::size_t index) { return !context.has_node_failed(old_membership[index].name); });
  if (old_membership.get_rule().is_satisfied(old_primary_index, surviving_nodes)) return 0;
  return plan.membership.select_nodes(
      [&](std::size_t index) { return !old_membership.find_index(plan.membership[index].name); });
}

// The nodes in `names` return, but acknowledge at most `max_level`.
struct LevelLimit {
  std::vector<std::string> names;
  AckLevel max_level = AckLevel::kReplayed;
};

rule::Rule apply_level_limit(const rule::Rule& rule, const LevelLimit& limit) {
  std::vector<std::optional<AckLevel>> levels;
  for (const rule::Member& member : rule.get_members()) {
    const bool is_limited = std::ranges::count(limit.names, member.name) > 0;
    levels.emplace_back(is_limited ? limit.max_level : AckLevel::kReplayed);
  }
  return rule.limit_levels(levels);
}

// Returns no limit, and each lower level for each old member outside `ready_nodes` and for all of them.
std::vector<LevelLimit> list_level_limits(const RecoveryContext& context, const RecoveryPlan& plan,
                                          rule::NodeSet ready_nodes) {
  std::vector<std::string> names = rule::get_node_names(plan.membership.get_all_nodes() & ~ready_nodes,
                                                        plan.membership.get_rule().get_members());
  std::erase_if(names, [&](const std::string& name) { return !context.membership.find_index(name); });
  std::vector<LevelLimit> limits(1);
  for (const AckLevel level : {AckLevel::kFlushed, AckLevel::kReceived}) {
    limits.push_back({names, level});
    for (const std::string& name : names) limits.push_back({{name}, level});
  }
  return limits;
}

// While writes are stopped, nothing shows which nodes will return. Returns whether all nodes that would
// resume writes without `operation` do so under `plan` too, with the help of `ready_nodes` and without its
// `unverified_nodes`.
bool keeps_commit_sets(const RecoveryContext& context, const Operation& operation, const RecoveryPlan& plan,
                       rule::NodeSet ready_nodes, const LevelLimit& limit) {
  const Membership& old_membership = context.membership;
  const bool is_switchover = !operation.primary().empty() && context.record.epoch() != 0;
  const std::size_t old_primary_index =
      old_membership.find_index(is_switchover ? context.record.primary() : plan.get_primary()).value();
  ready_nodes |= find_replacement_nodes(context, plan, old_primary_index);
  const rule::Rule new_rule = apply_level_limit(plan.membership.get_rule(), limit);
  const rule::NodeSet unverified_nodes = plan.membership.find_nodes(operation.unverified_nodes());
  const auto meets_rule = [&](const rule::Rule& rule, rule::NodeSet nodes) {
    return rule.is_satisfied(plan.primary_index, (nodes | ready_nodes) & ~unverified_nodes);
  };
  const auto is_commit_set = [&](rule::NodeSet nodes) { return meets_rule(new_rule, nodes); };
  if (!holds_for_every_commit_set(apply_level_limit(old_membership.get_rule(), limit), old_primary_index,
                                  plan.membership, is_commit_set))
    return false;
  // Setting the normal rule again is the documented way to suspend `site_loss_rule`.
  const Configuration& configuration = plan.membership.get_configuration();
  if (configuration.is_site_loss_rule_suspended() &&
      plan.membership.get_normal_rule().format() == old_membership.get_normal_rule().format())
    return true;
  const rule::Rule site_loss_rule = apply_level_limit(get_rule_after_site_loss(plan.membership), limit);
  return holds_for_every_commit_set(
      apply_level_limit(get_rule_after_site_loss(old_membership), limit), old_primary_index, plan.membership,
      [&](rule::NodeSet nodes) { return is_commit_set(nodes) || meets_rule(site_loss_rule, nodes); });
}

// A member that has resumed at its old address since the operator's host probed it would count in the plan.
Result<> check_unverified_nodes(const RecoveryContext& context, const Operation& operation) {
  for (const std::string& name : operation.unverified_nodes()) {
    if (context.membership.find_index(name) && context.peers.find_node(name) != nullptr)
      return make_error("node {} runs at its old peer_address; first start it at the new one", name);
  }
  return {};
}

// The plan disregards damage that every report has, but a silent member may have the only intact copy.
Result<> check_silent_removals(const RecoveryContext& context, const NodeReports& reports,
                               const RecoveryPlan& plan) {
  const auto is_intact = [](const auto& entry) {
    return entry.second.status->log_health().damaged_segment_count() == 0;
  };
  if (std::ranges::any_of(reports, is_intact)) return {};
  for (const Member& member : context.record.configuration().members()) {
    if (plan.membership.find_index(member.name()) || reports.contains(member.name())) continue;
    return make_error(
        "the log of every reachable member is damaged, and node {0} may have the only intact copy; first "
        "start "
        "{0}, with an empty data directory if its disk is lost",
        member.name());
  }
  return {};
}

Result<> check_availability(const RecoveryContext& context, const RecoveryPlan& plan,
                            ApprovedOperation& approval) {
  Operation& operation = approval.operation;
  const rule::NodeSet ready_nodes = find_ready_nodes(context, plan);
  const bool is_primary_ready = rule::contains(ready_nodes, plan.primary_index);
  const AckForecast forecast = make_ack_forecast(context, plan);
  std::string blocker = forecast.describe_unmet_clauses(ready_nodes);
  if (blocker.empty() && !is_primary_ready) blocker = "it is lagging or has a disk fault";
  approval.expected_result.set_write_blocker(blocker);

  const auto is_harmless = [&](rule::NodeSet assumed_nodes) {
    return operation.may_stop_writes() ||
           (!context.is_writable() && (is_primary_ready || operation.primary().empty()) &&
            std::ranges::all_of(list_level_limits(context, plan, assumed_nodes),
                                [&](const LevelLimit& limit) {
                                  return keeps_commit_sets(context, operation, plan, assumed_nodes, limit);
                                }));
  };
  if (!blocker.empty() && !is_harmless(ready_nodes & forecast.find_ready_nodes())) {
    if (!operation.unverified_nodes().empty()) {
      return make_error(
          "writes could depend on {}, which cannot acknowledge them at the peer_address in this file: {}",
          fmt::join(operation.unverified_nodes(), ", "), blocker);
    }
    const Configuration& old_configuration = context.record.configuration();
    const Configuration& configuration = plan.membership.get_configuration();
    const bool is_new_rule = configuration.rule() != old_configuration.rule() ||
                             configuration.site_loss_rule() != old_configuration.site_loss_rule();
    return make_error("writes would stop with {} as the primary: {}{}", plan.get_primary(), blocker,
                      is_new_rule ? "; to set this rule anyway, add --stop-writes" : "");
  }
  // The check used heartbeats, which can show a standby that has just failed as healthy.
  if (blocker.empty() && !is_harmless(0)) operation.set_needs_commit_set(true);

  // Otherwise the claim could fence the primary, and the activation, which is larger, be refused by etcd.
  const auto default_plan = probe_recovery(context, {});
  return context.is_writable() || (default_plan && default_plan->can_meet_rule)
             ? check_record_size(context.record, context.config.etcd)
             : Result<>{};
}

}  // namespace

Result<ApprovedOperation> check_operation(const RecoveryContext& context, const Operation& operation) {
  const NodeReports reports = predict_fence_reports(context);
  const auto plan = check_base_epoch(context.record, operation)
                        .and_then([&] { return check_unverified_nodes(context, operation); })
                        .and_then([&] {
                          return operation.accept_data_loss() ? check_destroyed_nodes(context, operation)
                                                              : check_target(context, operation.primary());
                        })
                        .and_then([&] { return probe_recovery(context, operation); });
  SITELOG_RETURN_IF_ERROR(plan);
  SITELOG_RETURN_IF_ERROR(check_silent_removals(context, reports, *plan));
  ApprovedOperation approval{operation, make_operation_result(context, reports, *plan)};
  approval.expected_result.set_epoch(context.record.fence_epoch() + 1);
  if (operation.accept_data_loss()) {
    approval.operation.set_min_start_lsn(plan->end_lsn.get_offset());
  } else {
    SITELOG_RETURN_IF_ERROR(check_availability(context, *plan, approval));
  }
  return approval;
}

bool is_view_outdated(const RecoveryContext& context, const Operation& operation) {
  return std::ranges::any_of(operation.healthy_voters(), [&](const std::string& name) {
    const NodeStatus* status = context.find_registered_node(name);
    return !context.is_writable() || !is_healthy_voter(context, name) || status == nullptr ||
           status->is_behind_since_start();
  });
}

OperationResult make_operation_result(const RecoveryContext& context, const NodeReports& reports,
                                      const RecoveryPlan& plan) {
  OperationResult result;
  result.set_primary(plan.get_primary());
  result.set_start_lsn(plan.end_lsn.get_offset());
  result.set_known_commit_lsn(
      std::max(context.known_commit_lsn, plan.permitted_ends.committed_lsn).get_offset());
  result.set_is_lossless(plan.permitted_ends.proof != RecoveryProof::kForced);
  for (const Member& member : context.record.configuration().members()) {
    const auto report = reports.find(member.name());
    if (report == reports.end() || (!result.is_lossless() && report->second.max_end_lsn > plan.end_lsn))
      result.add_unreported_nodes(member.name());
  }
  return result;
}

}  // namespace sitelog::consensus
