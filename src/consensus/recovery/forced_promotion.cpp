#include "consensus/recovery/forced_promotion.h"

#include <algorithm>

#include "base/mutation.h"
#include "base/text.h"
#include "consensus/record/history.h"

namespace sitelog::consensus {
namespace {

// A forced promotion needs no recovery quorum, so it must not replace a primary that it could have fenced.
Result<> check_primary_is_stopped(const RecoveryContext& context) {
  const std::string& primary = context.record.primary();
  const auto primary_index = context.membership.find_index(primary);
  if (!primary_index) return {};
  if (const NodeStatus* status = context.peers.find_node(primary)) {
    const bool is_claimed = context.record.fence_epoch() > context.record.epoch();
    if (!status->has_primary() || (!is_claimed && !status->primary().write_refusal().empty())) return {};
    return make_error("{0} is still the primary; use `sitelog switchover`, or stop {0} first", primary);
  }
  const auto make_refusal = [&](const std::string& observer) {
    return make_error(
        "{0} reaches the primary {1}, but the active monitor does not; repair that connection, or stop {1} "
        "first",
        observer, primary);
  };
  for (const config::ProcessConfig& monitor : context.config.monitors) {
    const MonitorStatus* status = context.peers.find_monitor(monitor.name);
    if (status != nullptr && contains_name(status->reachable_nodes(), primary))
      return make_refusal(monitor.name);
  }
  for (const std::string& name : context.peers.get_reachable_nodes()) {
    const NodeStatus* status = context.find_registered_node(name);
    if (status != nullptr && rule::contains(find_connected_nodes(context.membership, *status,
                                                                 context.peers.get_reachability_timeout()),
                                            *primary_index)) {
      return make_refusal(name);
    }
  }
  return {};
}

// Returns the LSN up to which the running node of `status` may hold the log of this history.
Lsn get_max_held_lsn(const ClusterRecord& record, const NodeStatus& status) {
  const Lsn max_end_lsn{std::max(status.max_end_lsn(), status.flushed_lsn())};
  if (status.cluster_id() == 0) return max_end_lsn;  // Its state file may be lost, and its log intact.
  if (status.cluster_id() != record.cluster_id() || !status.log_conflict().empty()) return {};
  return std::min(max_end_lsn, History(record).get_cut_lsn(Epoch{status.epoch()}));
}

// Says why a running node among the awaited ones makes no report.
std::string describe_running_nodes(const RecoveryContext& context, const RecoveryWait& wait) {
  std::string text;
  for (const std::string& name : wait.awaited_nodes()) {
    const NodeStatus* status = context.peers.find_node(name);
    if (status == nullptr || wait.reason() != RecoveryWait::UNNAMED_SILENT_NODE) continue;
    text += fmt::format("; node {} is running, but {}, so stop it before you name it", name,
                        status->disk_fault().empty() ? "has not answered the fence" : status->disk_fault());
  }
  return text;
}

}  // namespace

Result<> check_destroyed_nodes(const RecoveryContext& context, const Operation& operation) {
  if (context.has_better_monitor)
    return make_error("another monitor reaches nodes that this one does not; run the command again");
  for (const std::string& name : operation.destroyed_nodes()) {
    if (!context.membership.find_index(name))
      return make_error(R"(--destroyed: the cluster has no member named "{}")", make_printable(name));
    if (context.peers.find_node(name) != nullptr)
      return make_error("node {} is named as destroyed, but answers the active monitor", name);
    // Otherwise: the only holder is paused, or is cut off from this monitor alone.
    if (!context.has_node_failed(name)) {
      return make_error(
          "node {} is named as destroyed, but may be running: it has not been silent everywhere for "
          "failure_timeout; wait, or stop it",
          name);
    }
  }
  return {};
}

Result<RecoveryEnd> choose_forced_end(const RecoveryContext& context, const NodeReports& reports,
                                      const Operation& operation) {
  SITELOG_RETURN_IF_ERROR(check_primary_is_stopped(context));
  const Lsn longest_lsn = find_longest_log(reports);
  // Otherwise: the holder of the log that the operator was shown fails after the approval.
  if (longest_lsn < Lsn{operation.min_start_lsn()} && !is_mutated("force_shorter_log")) {
    return make_error(
        "the promotion must keep the log up to LSN {}, but the nodes that report hold it only up to LSN {}; "
        "restore its holder, or see the new loss with --dry-run",
        operation.min_start_lsn(), longest_lsn);
  }
  // A node that answers is not destroyed, whatever the operator has said. The target gives up only the log
  // that it cannot read, and the result says so.
  const rule::NodeSet abandoned_nodes = context.membership.select_nodes([&](std::size_t index) {
    const std::string& name = context.membership[index].name;
    if (reports.contains(name)) return name == operation.primary();
    const NodeStatus* status = context.peers.find_node(name);
    return status == nullptr ? contains_name(operation.destroyed_nodes(), name)
                             : get_max_held_lsn(context.record, *status) <= longest_lsn;
  });
  const RecoveryDecision end = decide_forced_recovery(make_quorum_input(context, reports), abandoned_nodes);
  if (end) return *end;
  return make_error("{}{}", describe_recovery_wait(end.error()),
                    describe_running_nodes(context, end.error()));
}

}  // namespace sitelog::consensus
