#include "consensus/record/record.h"

#include <algorithm>

#include "consensus/record/cluster_settings.h"
#include "consensus/record/epoch_list.h"
#include "consensus/record/history.h"
#include "consensus/record/membership.h"

namespace sitelog::consensus {
namespace {

// The lost etcd can have issued versions and claims that no surviving node has seen. A rebuilt record
// skips this many, so that it reuses none of them.
constexpr std::uint64_t kRebuildVersionGap = 1'000'000;
constexpr std::uint64_t kRebuildEpochGap = 1'000;
// For the rest of a request, and for the automatic recoveries that follow the first refusal.
constexpr std::uint64_t kRecordMarginBytes = 18 * kKiB;

// Only the primary is certain to know every voter that it has counted. Any superset is safe for recovery.
NameList choose_rebuilt_voters(const ClusterRecord& record, const std::vector<NodeState>& nodes) {
  const auto primary = std::ranges::find(nodes, record.primary(), &NodeState::name);
  NameList voters;
  const bool is_primary_current = primary != nodes.end() && primary->record.version() == record.version() &&
                                  primary->status.incarnation() == record.primary_incarnation();
  if (is_primary_current) return record.voters();
  for (const Member& member : record.configuration().members()) {
    if (member.name() != record.primary()) *voters.Add() = member.name();
  }
  return voters;
}

}  // namespace

// A write carries the old and the new record.
std::uint64_t get_max_record_bytes(const config::EtcdConfig& etcd) {
  return etcd.max_request_bytes / 2 - kRecordMarginBytes;
}

Result<> check_record_size(const ClusterRecord& record, const config::EtcdConfig& etcd,
                           unsigned max_percent) {
  const std::uint64_t percent = 100 * record.ByteSizeLong() / get_max_record_bytes(etcd);
  if (percent < max_percent) return {};
  return make_error(
      "the history fills {}% of the cluster record; raise etcd's --max-request-bytes, and then "
      "etcd.max_request_bytes",
      percent);
}

Member make_member(const config::NodeConfig& node) {
  Member member;
  member.set_name(node.name);
  member.set_site(node.site);
  member.set_ack_level(std::string(format_ack_level(node.ack_level)));
  member.set_priority(node.priority);
  member.set_peer_address(node.peer_address);
  member.set_client_address(node.client_address);
  return member;
}

Result<ClusterRecord> make_initial_record(const config::Config& config, std::uint64_t cluster_id) {
  ClusterRecord record;
  record.set_format_version(kRecordFormatVersion);
  record.set_cluster_id(cluster_id);
  record.set_version(1);
  Configuration& configuration = *record.mutable_configuration();
  for (const config::NodeConfig& node : config.nodes) *configuration.add_members() = make_member(node);
  configuration.set_rule(config.rule);
  configuration.set_site_loss_rule(config.site_loss_rule);
  configuration.set_preferred_site(config.preferred_site);
  store_cluster_settings(config::list_settings(config), configuration);
  return Membership::parse(configuration).map([&](const Membership&) { return record; });
}

bool is_successor(const ClusterRecord& older, const ClusterRecord& newer) {
  if (newer.cluster_id() != older.cluster_id() || newer.fence_epoch() < older.fence_epoch()) return false;
  if (newer.fence_epoch() == older.fence_epoch() && newer.claim_id() != older.claim_id()) return false;
  if (older.history().empty()) return true;
  const EpochEntry& last = *older.history().rbegin();
  return std::ranges::any_of(list_epochs(newer), [&](const EpochView& view) {
    return view.epoch == Epoch{last.epoch()} && view.start_lsn == Lsn{last.start_lsn()} &&
           view.primary == last.primary() && view.claim_id.value_or(last.claim_id()) == last.claim_id();
  });
}

bool is_cut_by_force(const ClusterRecord& record, Position end) {
  Lsn valid_lsn = end.lsn;
  for (const EpochView& view : list_epochs(record)) {
    if (view.epoch <= end.epoch || view.start_lsn >= valid_lsn) continue;
    if (view.is_forced) return true;
    valid_lsn = view.start_lsn;
  }
  return false;
}

bool voids_committed_log(const ClusterRecord& record, Position end, Lsn commit_lsn) {
  if (Epoch{record.epoch()} <= end.epoch) return false;
  return History(record).get_cut_lsn(end.epoch) < std::min(commit_lsn, end.lsn) &&
         !is_cut_by_force(record, end);
}

bool has_forced_epoch_after(const ClusterRecord& record, Epoch epoch) {
  return std::ranges::any_of(list_epochs(record),
                             [&](const EpochView& view) { return view.is_forced && view.epoch > epoch; });
}

Result<RebuiltRecords> rebuild_records(const std::vector<NodeState>& nodes,
                                       const ClusterRecord& stored_record,
                                       const std::set<std::string>& destroyed_nodes, std::uint64_t claim_id) {
  const auto newest =
      std::ranges::max_element(nodes, {}, [](const NodeState& node) { return node.record.version(); });
  if (newest == nodes.end() || newest->record.version() == 0) {
    return make_error("no reachable node holds a cluster record");
  }
  RebuiltRecords records{newest->record, {}};
  ClusterRecord& record = records.record;
  for (const Member& member : record.configuration().members()) {
    if (std::ranges::count(nodes, member.name(), &NodeState::name) == 0 &&
        !destroyed_nodes.contains(member.name())) {
      return make_error(
          "member {0} did not answer; start it, or state that it is destroyed with --destroyed {0}",
          member.name());
    }
  }
  for (const NodeState& node : nodes) {
    if (destroyed_nodes.contains(node.name))
      return make_error("node {} is stated as destroyed but answered", node.name);
    if (node.record.version() == 0) continue;
    if (node.record.cluster_id() != record.cluster_id()) {
      return make_error("node {} belongs to cluster {:016x}, but node {} to cluster {:016x}", node.name,
                        node.record.cluster_id(), newest->name, record.cluster_id());
    }
    if (!is_successor(node.record, record)) {
      return make_error("the records of nodes {} and {} are from different histories", node.name,
                        newest->name);
    }
    if (!node.status.is_registered()) continue;
    Observation& observation = (*records.observations.mutable_nodes())[node.name];
    observation.set_start_count(node.status.start_count());
    observation.set_incarnation(node.status.incarnation());
    observation.set_epoch(node.status.epoch());
    observation.set_durable_commit_lsn(std::min(node.status.commit_lsn(), node.status.flushed_lsn()));
  }
  *record.mutable_voters() = choose_rebuilt_voters(record, nodes);
  record.set_version(std::max(record.version(), stored_record.version()) + kRebuildVersionGap);
  record.set_fence_epoch(std::max(record.fence_epoch(), stored_record.fence_epoch()) + kRebuildEpochGap);
  record.set_claim_id(claim_id);
  return records;
}

}  // namespace sitelog::consensus
