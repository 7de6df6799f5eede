#include "consensus/recovery/recovery_routing.h"

namespace sitelog::consensus {
namespace {

replication::ProgressSnapshot make_snapshot(const RecoveryContext& context, const RecoveryPlan& plan,
                                            const NodeReports& reports) {
  replication::ProgressSnapshot snapshot{
      .members = std::vector<replication::ProgressSnapshot::Member>(context.membership.size()),
      .target_lsn = plan.end_lsn,
      .primary_index = context.membership.find_index(plan.get_primary())};
  for (const auto& [name, report] : reports) {
    const std::size_t index = context.membership.find_index(name).value();
    const NodeStatus& status = *report.status;
    replication::ProgressSnapshot::Member& member = snapshot.members[index];
    member = {.start_lsn = Lsn{status.log_start_lsn()},
              .end_lsn = report.verified_lsn,
              .reachable_nodes = context.membership.find_nodes(status.connected_peers()),
              .is_disk_stalled = status.is_disk_stalled(),
              .has_disk_fault = report.condition.has_fault(NodeFault::kDiskFault)};
    for (const auto& [source, source_report] : reports) {
      if (is_path_blocked(*source_report.status, name))
        member.reachable_nodes &= ~rule::make_node_set(context.membership.find_index(source).value());
    }
    if (status.catch_up().is_rebuilding()) member.checkpoint_bytes = status.catch_up().remaining_bytes();
    if (report.verified_lsn >= plan.end_lsn) {
      snapshot.holders |= rule::make_node_set(index);
    } else if (plan.membership.find_index(name)) {
      snapshot.receivers |= rule::make_node_set(index);
    }
  }
  snapshot.awaited = snapshot.receivers;
  return snapshot;
}

}  // namespace

std::map<std::string, FetchOrder> RecoveryRouter::make_fetch_orders(const RecoveryContext& context,
                                                                    const RecoveryPlan& plan,
                                                                    const NodeReports& reports) {
  const Membership& membership = context.membership;
  const replication::ProgressSnapshot snapshot = make_snapshot(context, plan, reports);
  const std::vector<rule::Member>& members = membership.get_rule().get_members();
  selector_.update(members, snapshot, context.peers.get_time());
  std::map<std::string, FetchOrder> orders;
  for (std::size_t index = 0; index < membership.size(); ++index) {
    if (!rule::contains(snapshot.receivers, index)) continue;
    FetchOrder& order = orders[membership[index].name];
    order.set_fence_epoch(context.record.fence_epoch());
    order.set_end_lsn(plan.end_lsn.get_offset());
    *order.mutable_sources() = make_source_order(members, snapshot, index, selector_.get_route(index));
  }
  return orders;
}

}  // namespace sitelog::consensus
