#include "monitor/node_records.h"

namespace sitelog::monitor {
namespace {

constexpr Duration kQueryInterval = std::chrono::seconds(1);

bool matches_status(const consensus::ClusterRecord& record, const consensus::NodeStatus& status) {
  return record.cluster_id() == status.cluster_id() && record.version() == status.record_version() &&
         record.claim_id() == status.claim_id();
}

}  // namespace

std::vector<consensus::NodeState> NodeRecords::collect_node_states(const consensus::ClusterView& view,
                                                                   TimePoint now,
                                                                   const SendMessage& send_message) {
  if (view.last_resort() != consensus::LAST_RESORT_CREATE_RECORD) {
    records_.clear();
    return {};
  }
  const bool is_query_due = now >= next_query_time_;
  if (is_query_due) next_query_time_ = now + kQueryInterval;
  consensus::PeerMessage query;
  query.mutable_record_query();
  std::vector<consensus::NodeState> nodes;
  for (const consensus::NodeView& node : view.nodes()) {
    if (!node.is_reachable()) continue;
    if (const consensus::ClusterRecord& record = records_[node.name()]; matches_status(record, node.status()))
      nodes.push_back({node.name(), node.status(), record});
    else if (is_query_due)
      send_message(node.name(), query);
  }
  return nodes;
}

}  // namespace sitelog::monitor
