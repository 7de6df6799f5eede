#include "consensus/recovery/cluster_view.h"

#include <fmt/ranges.h>

#include "base/mutation.h"
#include "consensus/record/record.h"
#include "consensus/recovery/unusable_holders.h"
#include "rule/analysis.h"

namespace sitelog::consensus {
namespace {

std::string find_failover_blocker(const RecoveryContext& context) {
  const auto plan = check_record_size(context.record, context.config.etcd).and_then([&] {
    return probe_recovery(context, {}, context.record.primary());
  });
  return plan ? "" : plan.error().message;
}

std::string find_log_conflict(const RecoveryContext& context) {
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.peers.find_node(member.name());
    if (status != nullptr && !status->log_conflict().empty())
      return fmt::format("; node {} has a log conflict: {}", member.name(), status->log_conflict());
  }
  return "";
}

// Returns the running members whose reports are missing only because they have not adopted the record yet.
NameList find_joining_nodes(const RecoveryContext& context) {
  const NodeReports reports = predict_fence_reports(context);
  NameList names;
  for (const Member& member : context.record.configuration().members()) {
    const NodeStatus* status = context.peers.find_node(member.name());
    if (status == nullptr || reports.contains(member.name()) || status->is_disk_stalled() ||
        (status->cluster_id() != 0 && status->cluster_id() != context.record.cluster_id()))
      continue;
    if (!NodeCondition(*status).find_fault(
            {NodeFault::kSiteConflict, NodeFault::kLogConflict, NodeFault::kDiskFault}))
      *names.Add() = member.name();
  }
  return names;
}

// Returns why this monitor's own view is no ground for a command that gives up data.
std::string find_view_limit(const RecoveryContext& context) {
  const PeerTable& peers = context.peers;
  if (peers.get_reachable_nodes().empty()) return "this monitor reaches no node";
  const rule::NodeSet hidden_nodes = context.membership.select_nodes([&](std::size_t index) {
    const std::string& name = context.membership[index].name;
    return peers.find_node(name) == nullptr && !peers.is_refusing(name) &&
           peers.get_common_silence(name) < peers.get_reachability_timeout();
  });
  if (hidden_nodes != 0) {
    return fmt::format("this monitor does not reach {}, but other processes may",
                       fmt::join(context.membership.get_names(hidden_nodes), ", "));
  }
  return context.has_better_monitor ? "another monitor reaches nodes that this one does not" : "";
}

void explain_missing_standbys(const RecoveryContext& context, ClusterView& view) {
  const Membership& membership = context.membership;
  const rule::NodeSet running_nodes = membership.find_nodes(context.peers.get_reachable_nodes());
  if (membership.get_rule().is_satisfied(membership.find_index(context.record.primary()).value(),
                                         running_nodes)) {
    view.set_next_command("sitelog doctor");
  } else {
    view.set_next_command("start the missing standbys, and run sitelog status");
    view.set_last_resort(LAST_RESORT_WEAKEN_RULE);
  }
}

void explain_missing_primary(const RecoveryContext& context, const std::string& recovery_blocker,
                             ClusterView& view) {
  const ClusterRecord& record = context.record;
  if (record.epoch() == 0) {
    view.set_reason("waiting for enough nodes to choose the first primary");
    view.set_next_command("start any node that is not running, and run sitelog status --watch");
    return;
  }
  const std::string state = record.fence_epoch() > record.epoch()
                                ? fmt::format("recovery of epoch {} is in progress", record.fence_epoch())
                                : fmt::format("primary {} is not in service", record.primary());
  const auto plan = probe_recovery(context, {});
  if (plan) {
    view.set_reason(recovery_blocker.empty() ? state : fmt::format("{}: {}", state, recovery_blocker));
    view.set_next_command("sitelog status --watch");
    return;
  }
  view.set_reason(fmt::format("{}, and no node can be promoted: {}", state, plan.error().message));
  const RecoveryDecision decision =
      decide_recovery(make_quorum_input(context, predict_fence_reports(context)));
  const rule::NodeSet running_nodes = context.membership.find_nodes(context.peers.get_reachable_nodes());
  if (!decision) *view.mutable_recovery_wait() = decision.error();
  if (!decision && decision.error().remedy() == RecoveryWait::ATTESTATION) {
    view.set_next_command("start the missing nodes, or, if no disk was restored or cloned: sitelog attest");
  } else if (!decision && decision.error().remedy() == RecoveryWait::NONE_NEEDED) {
    view.set_next_command("sitelog status --watch");
  } else if (const std::string limit = find_view_limit(context); !limit.empty()) {
    view.mutable_reason()->append("; " + limit);
    view.set_next_command("sitelog doctor");
  } else if (const NameList joining_nodes = find_joining_nodes(context); !joining_nodes.empty()) {
    // Otherwise: right after a restore, the advice is a forced promotion, and the cluster then recovers.
    view.mutable_reason()->append(fmt::format("; still joining: {}", fmt::join(joining_nodes, ", ")));
    view.set_next_command("sitelog status --watch");
  } else if (decision && rule::find_writable_primaries(context.membership.get_rule(), running_nodes) == 0) {
    // The running nodes have every confirmed write, and under a weaker rule they are a commit set for the
    // rest.
    const NameList names = context.membership.get_names(~running_nodes);
    view.mutable_reason()->append(fmt::format("; this monitor does not reach {}", fmt::join(names, ", ")));
    view.set_next_command("start those nodes, and run sitelog status");
    view.set_last_resort(LAST_RESORT_WEAKEN_RULE);
  } else {
    view.set_next_command("start those nodes, and run sitelog status");
    view.set_last_resort(LAST_RESORT_FORCE_PROMOTION);
  }
}

void explain_unusable_holders(const RecoveryContext& context, const RecoveryWait& wait, ClusterView& view) {
  *view.mutable_recovery_wait() = wait;
  view.set_reason(describe_recovery_wait(wait));
  if (const std::string limit = find_view_limit(context); !limit.empty()) {
    view.mutable_reason()->append("; " + limit);
    view.set_next_command("sitelog doctor");
  } else {
    view.set_next_command("start every member that has an intact store, and run sitelog status");
    view.set_last_resort(LAST_RESORT_FORCE_PROMOTION);
  }
}

// The record says nothing about a later epoch, so only its primary's report counts.
void explain_later_epoch(const NodeStatus& status, const std::string& monitor_problem, ClusterView& view) {
  view.set_reason(status.primary().write_refusal());
  view.set_is_writable(view.reason().empty());
  view.set_failover_blocker(monitor_problem.empty()
                                ? fmt::format("this monitor has not read epoch {} from etcd", status.epoch())
                                : monitor_problem);
  if (!view.is_writable()) view.set_next_command("sitelog doctor");
}

}  // namespace

void explain_cluster(const RecoveryContext& context, const std::string& monitor_problem,
                     const std::string& recovery_blocker, ClusterView& view) {
  if (const NodeStatus* status = context.peers.find_node(view.serving_primary());
      status != nullptr && status->epoch() > context.record.epoch()) {
    return explain_later_epoch(*status, monitor_problem, view);
  }
  view.set_is_writable(context.is_writable());
  view.set_failover_blocker(monitor_problem.empty() ? find_failover_blocker(context) : monitor_problem);
  if (view.is_writable()) return;

  const PrimaryStatus* primary = context.find_primary_status();
  // Otherwise: the others try for ever to copy a corrupt store, and the reason says that they make progress.
  if (const auto wait = find_unusable_holders(context); wait && !is_mutated("await_unusable_holders")) {
    explain_unusable_holders(context, *wait, view);
  } else if (primary == nullptr) {
    explain_missing_primary(context, recovery_blocker, view);
  } else if (!primary->is_serving()) {
    view.set_reason(fmt::format("primary {} is replaying its log", context.record.primary()));
    view.set_next_command("sitelog status --watch");
  } else if (primary->is_awaiting_catch_up()) {
    view.set_reason(primary->write_refusal());
    view.set_next_command("wait for the standbys to catch up: sitelog status --watch");
  } else if (primary->is_awaiting_etcd()) {
    view.set_reason(primary->write_refusal());
    view.set_next_command(monitor_problem.empty() ? "sitelog status --watch"
                                                  : "start a monitor and etcd, and run sitelog doctor");
  } else {
    view.set_reason(primary->write_refusal());
    explain_missing_standbys(context, view);
  }
  view.mutable_reason()->append(find_log_conflict(context));
  if (const auto size = check_record_size(context.record, context.config.etcd); !size)
    view.mutable_reason()->append("; " + size.error().message);
  if (!monitor_problem.empty()) view.mutable_reason()->append("; " + monitor_problem);
}

}  // namespace sitelog::consensus
