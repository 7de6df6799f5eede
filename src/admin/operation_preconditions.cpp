#include "admin/operation_preconditions.h"

#include <algorithm>
#include <thread>

#include "base/system.h"
#include "consensus/recovery/commit_sets.h"

namespace sitelog::admin {
namespace {

using consensus::Member;

constexpr Duration kRestartTimeout = 10s;
constexpr Duration kRestartPollInterval = 50ms;

struct ObservedNode {
  std::string observer;
  std::string name;
  consensus::NodeStatus status;
  bool is_observer_active = false;  // The active monitor reaches the node, and so can fence it.
};

// Returns one entry for each node and for each of this host and the monitors that reach it.
std::vector<ObservedNode> observe_nodes(const ClusterClient& client) {
  std::vector<ObservedNode> nodes;
  for (const consensus::NodeState& node : fetch_node_states(client))
    nodes.push_back({"this host", node.name, node.status});
  const std::vector<config::ProcessConfig>& monitors = client.get_config().monitors;
  const auto views = map_in_parallel(
      monitors, [&](const config::ProcessConfig& monitor) { return client.fetch_view(monitor); });
  for (std::size_t index = 0; index < monitors.size(); ++index) {
    if (!views[index]) continue;
    const std::string& name = monitors[index].name;
    const bool is_active =
        std::ranges::any_of(views[index]->monitors(), [&](const consensus::MonitorView& entry) {
          return entry.name() == name && entry.status().is_active() && entry.status().is_etcd_reachable();
        });
    for (const consensus::NodeView& node : views[index]->nodes()) {
      if (node.is_reachable()) nodes.push_back({name, node.name(), node.status(), is_active});
    }
  }
  return nodes;
}

// A primary that has answered nobody may only be paused. A refused connection is no evidence against
// that, because it can come from a firewall.
Result<> check_silent_primary(const ClusterState& state, const std::vector<ObservedNode>& nodes,
                              rule::NodeSet hidden_nodes) {
  const consensus::Membership& membership = state.membership.value();
  const std::string& name = state.view.record().primary();
  const auto index = membership.find_index(name);
  const bool has_answered = std::ranges::count(nodes, name, &ObservedNode::name) != 0;
  if (!index || has_answered || !membership.get_rule().is_satisfied(*index, hidden_nodes)) return {};
  return make_error(
      "the primary {0} does not answer, but can resume confirming writes with {1}, which the active monitor "
      "cannot fence; stop or reconnect those nodes first",
      name, rule::format_node_set(hidden_nodes, membership.get_rule().get_members()));
}

Result<> request_resignation(const ClusterClient& client, const Member& member,
                             const consensus::NodeStatus& status, consensus::Operation operation) {
  operation.set_is_dry_run(true);
  SITELOG_RETURN_IF_ERROR(client.submit_operation(operation));
  node::NodeRequest request;
  request.mutable_resign()->set_incarnation(status.incarnation());
  const Result<node::NodeResponse> response = client.call_member(member, request, kProbeTimeout);
  if (response) return {};
  // The restart usually closes the connection before the response is sent.
  for (const TimePoint deadline = get_time() + kRestartTimeout; get_time() < deadline;) {
    const auto state = client.fetch_node_state(member);
    if (state && state->status().incarnation() != status.incarnation()) return {};
    std::this_thread::sleep_for(kRestartPollInterval);
  }
  return make_error("{} may still be the primary of epoch {}: {}; stop it, or run the command again",
                    member.name(), status.epoch(), response.error().message);
}

bool has_same_addresses(const Member& left, const Member& right) {
  return left.peer_address() == right.peer_address() && left.client_address() == right.client_address();
}

// Returns the entry of `member` in the file of its running process.
Result<Member> fetch_own_entry(const ClusterClient& client, const ClusterState& state, const Member& member) {
  const consensus::NodeView& node = state.get_node(member.name());
  if (node.is_reachable()) return node.status().file_settings().member();
  return client.fetch_node_state(member).map(
      [](const node::GetStateResponse& response) { return response.status().file_settings().member(); });
}

// Fails if writes could depend on one of `unverified_names`, which do not answer at their addresses in
// `configuration`. The monitor compares commit sets by name, so it assumes that these nodes will run.
Result<> check_unverified_nodes(const ClusterState& state, const consensus::Configuration& configuration,
                                const consensus::NameList& unverified_names) {
  const consensus::Membership& old_membership = state.membership.value();
  const std::string& primary = state.view.record().primary();
  if (unverified_names.empty() || primary.empty()) return {};
  const auto membership = consensus::Membership::parse(configuration);
  SITELOG_RETURN_IF_ERROR(membership);
  const std::size_t primary_index = membership->find_index(primary).value();
  const rule::NodeSet reachable_nodes =
      membership->find_nodes(old_membership.get_names(state.get_reachable_nodes()));
  const rule::NodeSet unverified_nodes = membership->find_nodes(unverified_names);
  const auto is_commit_set = [&](rule::NodeSet nodes) {
    return membership->get_rule().is_satisfied(primary_index, (nodes | reachable_nodes) & ~unverified_nodes);
  };
  if (consensus::holds_for_every_commit_set(
          old_membership.get_rule(), old_membership.find_index(primary).value(), *membership, is_commit_set))
    return {};
  return make_error(
      "writes could depend on {}, which does not answer at the peer_address in this file; first start it "
      "there",
      fmt::join(unverified_names, ", "));
}

}  // namespace

Result<> depose_old_primary(const ClusterClient& client, const ClusterState& state,
                            const consensus::Operation& operation) {
  const std::vector<ObservedNode> nodes = observe_nodes(client);
  const consensus::Membership& membership = state.membership.value();
  consensus::NameList running_names;
  consensus::NameList fenceable_names;
  for (const ObservedNode& node : nodes)
    *(node.is_observer_active ? fenceable_names : running_names).Add() = node.name;
  const rule::NodeSet hidden_nodes =
      membership.find_nodes(running_names) & ~membership.find_nodes(fenceable_names);
  for (const ObservedNode& node : nodes) {
    if (!node.status.has_primary() || node.status.cluster_id() != state.view.record().cluster_id()) continue;
    const auto index = membership.find_index(node.name);
    const bool is_committing = node.status.primary().write_refusal().empty();
    const bool can_resume = index && rule::contains(hidden_nodes, *index) &&
                            membership.get_rule().is_satisfied(*index, hidden_nodes);
    if (!is_committing && !can_resume) {
      if (index && rule::contains(hidden_nodes, *index) && !operation.is_dry_run())
        SITELOG_RETURN_IF_ERROR(
            request_resignation(client, membership.get_member(*index), node.status, operation));
      continue;
    }
    return make_error(
        "{0} reaches {1}, which is still the primary of epoch {2} and {3} writes that a forced promotion "
        "would lose; use `sitelog switchover`, or stop {1} first",
        node.observer, node.name, node.status.epoch(), is_committing ? "confirms" : "can resume confirming");
  }
  return check_silent_primary(state, nodes, hidden_nodes);
}

Result<std::vector<std::string>> check_new_addresses(const ClusterClient& client, const ClusterState& state,
                                                     const consensus::Configuration& configuration) {
  std::vector<std::string> warnings;
  consensus::NameList unverified_names;
  for (const Member& member : configuration.members()) {
    const auto old_index = state.membership->find_index(member.name());
    const Member* old_member = old_index ? &state.membership->get_member(*old_index) : nullptr;
    if (old_member != nullptr && has_same_addresses(member, *old_member)) continue;
    const Result<Member> own_entry = fetch_own_entry(client, state, member);
    if (own_entry && !has_same_addresses(member, *own_entry)) {
      return make_error(
          R"(node {} runs with peer_address = "{}" and client_address = "{}"; first start it with "{}" and "{}" )"
          "in its own file",
          member.name(), own_entry->peer_address(), own_entry->client_address(), member.peer_address(),
          member.client_address());
    }
    if (own_entry) continue;
    *unverified_names.Add() = member.name();
    if (old_member == nullptr) continue;
    if (member.peer_address() == old_member->peer_address()) {
      return make_error(R"(first start {} with client_address = "{}" in its own file: {})", member.name(),
                        member.client_address(), own_entry.error().message);
    }
    warnings.push_back(fmt::format("{} counts for nothing until it runs at its new peer_address: {}",
                                   member.name(), own_entry.error().message));
  }
  SITELOG_RETURN_IF_ERROR(check_unverified_nodes(state, configuration, unverified_names));
  return warnings;
}

}  // namespace sitelog::admin
