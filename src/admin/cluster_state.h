// Finds out the cluster's state from the monitors, or else from the nodes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster_client.h"
#include "consensus/health/member_state.h"
#include "consensus/record/membership.h"
#include "consensus/record/record.h"

namespace sitelog::admin {

struct ClusterState {
  // Returns the node's entry in `view`, or an unreachable one with an empty status.
  const consensus::NodeView& get_node(std::string_view name) const;
  const consensus::MonitorView& get_monitor(std::string_view name) const;  // Likewise.
  // Those of the record, or without one the nodes of `config`.
  std::vector<consensus::Member> list_members(const config::Config& config) const;
  // Empty unless a primary is in service.
  const consensus::PrimaryStatus& get_primary_status() const;
  // By member index. Empty unless a primary is in service in the epoch of `membership`.
  std::vector<rule::AckedLsns> get_acked_lsns() const;
  // Any name without an entry in `view` is an unreachable member.
  const consensus::MemberState& get_member(std::string_view name) const;

  // The following require `membership`.
  Result<std::size_t> find_member_index(std::string_view name) const;
  rule::NodeSet get_reachable_nodes() const;
  rule::NodeSet select_members(consensus::MemberRole role) const;
  rule::NodeSet get_healthy_voters() const { return select_members(consensus::MemberRole::kHealthyVoter); }
  // A standby with a corrupt store still acknowledges, but can stop at any time, so it is no spare.
  rule::NodeSet find_corrupt_standbys() const;

  consensus::ClusterView view;
  std::string monitor_name;                         // The source of `view`; empty if no monitor answered.
  std::optional<consensus::Membership> membership;  // Of `view.record`; unset if nobody has a record.
  std::map<std::string, consensus::MemberState, std::less<>> members;  // Derived from `view`.
  std::map<std::string, std::string> node_errors;                      // By node name; see fetch_node_errors.
  std::vector<node::LinkedGateway> gateways;                           // See fetch_gateways.
  std::string unknown_reason;  // Set if a primary that `view` lacks may be accepting writes.
};

// Returns the part of `lsn`, which `status` reports, that is on the history of `record`.
Lsn limit_to_history(const consensus::ClusterRecord& record, const consensus::NodeStatus& status,
                     std::uint64_t lsn);

// Asks the configured nodes, and the members that their records add. Returns those that answered.
std::vector<consensus::NodeState> fetch_node_states(const ClusterClient& client);

// Builds the view that a monitor would give, as far as the nodes know it.
consensus::ClusterView make_view_from_nodes(const std::vector<consensus::NodeState>& nodes);

// Fails only if the record is invalid, or has a feature level that this release does not support.
Result<ClusterState> make_cluster_state(consensus::ClusterView view, std::string monitor_name);

// Selects the cluster that the file describes, for all later calls of `client`. Prefers the newest epoch,
// then the active monitor. Fails if the record is invalid, or if only another cluster answers.
Result<ClusterState> fetch_cluster_state(const ClusterClient& client);

// Also fails if there is no record.
Result<ClusterState> fetch_initialized_state(const ClusterClient& client);

// Returns `state` with the statuses of `nodes`, and with their record if the monitors have missed an epoch.
Result<ClusterState> update_state(const ClusterState& state, const std::vector<consensus::NodeState>& nodes);

// fetch_initialized_state, followed by update_state if the monitor has missed an epoch or the primary.
Result<ClusterState> fetch_current_state(const ClusterClient& client);

}  // namespace sitelog::admin
