#include "admin/operations/operation_preconditions.h"

#include <algorithm>
#include <functional>
#include <map>
#include <thread>

#include "admin/operations/address_change.h"
#include "base/system.h"
#include "node/opening_report_delay.h"

namespace sitelog::admin {
namespace {

using consensus::Member;

constexpr Duration kRestartTimeout = 10s;
constexpr Duration kRestartPollInterval = 50ms;
constexpr Duration kConnectionProbeTimeout = 5s;  // Exceeds the node's own timeout for the attempt.
// The margin is for a monitor to connect and to receive a report.
constexpr Duration kObservationDuration = node::kOpeningReportDelay + 500ms;
constexpr Duration kObservationInterval = 100ms;

struct ObservedNode {
  std::string observer;
  std::string name;
  consensus::NodeStatus status;
  bool is_observer_active = false;  // The active monitor reaches the node, and so can fence it.
};

// Returns one entry for each node and for each of this host and the monitors that reach it. Adds the
// monitors' other entries to the `unreachable_nodes` of `operation`.
std::vector<ObservedNode> observe_nodes(const ClusterClient& client, consensus::Operation& operation) {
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
      if (node.is_reachable()) {
        nodes.push_back({name, node.name(), node.status(), is_active});
      } else {
        *operation.add_unreachable_nodes() = node;
      }
    }
  }
  return nodes;
}

// Returns an entry with the end of the data that `member` cannot open, if it answers this host in that way.
consensus::NodeView probe_unopened_node(const ClusterClient& client, const Member& member) {
  node::NodeRequest request;
  request.mutable_get_state();
  const node::NodeResponse response =
      client.connect(member.name(), member.peer_address())
          .and_then([&](const std::unique_ptr<net::RpcClient>& connection) {
            return connection->call_message<node::NodeResponse>(request, kProbeTimeout);
          })
          .value_or(node::NodeResponse{});
  consensus::NodeView node;
  node.set_name(member.name());
  node.set_unopened_end_epoch(response.unopened_store().max_data_end_epoch());
  node.set_unopened_end_lsn(response.unopened_store().max_data_end_lsn());
  return node;
}

// Returns the entries that show a running process, from repeated queries of each member and each monitor. One
// query could fall into the time in which a node that starts or restarts has a closed port.
std::vector<consensus::NodeView> poll_running_nodes(const ClusterClient& client, const ClusterState& state) {
  using NodeViews = std::vector<consensus::NodeView>;
  std::vector<std::function<NodeViews()>> queries;
  for (const Member& member : state.view.record().configuration().members())
    queries.emplace_back([&] { return NodeViews{probe_unopened_node(client, member)}; });
  queries.emplace_back([&] {
    NodeViews nodes;
    for (const consensus::NodeState& node_state : fetch_node_states(client)) {
      consensus::NodeView& node = nodes.emplace_back();
      node.set_name(node_state.name);
      node.set_is_reachable(true);
      *node.mutable_status() = node_state.status;
    }
    return nodes;
  });
  for (const config::ProcessConfig& monitor : client.get_config().monitors) {
    queries.emplace_back([&] {
      const consensus::ClusterView view = client.fetch_view(monitor).value_or(consensus::ClusterView{});
      return NodeViews(view.nodes().begin(), view.nodes().end());
    });
  }
  const TimePoint deadline = get_time() + kObservationDuration;
  const auto results = map_in_parallel(queries, [&](const std::function<NodeViews()>& query) {
    std::map<std::string, consensus::NodeView> last_nodes;
    do {
      std::this_thread::sleep_for(kObservationInterval);
      for (const consensus::NodeView& node : query())
        if (node.is_reachable() || node.unopened_end_lsn() != 0) last_nodes[node.name()] = node;
    } while (get_time() < deadline);
    return last_nodes;
  });
  NodeViews nodes;
  for (const auto& last_nodes : results)
    for (const auto& [name, node] : last_nodes) nodes.push_back(node);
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

// Returns the status of the running process of `member`.
Result<consensus::NodeStatus> fetch_own_status(const ClusterClient& client, const ClusterState& state,
                                               const Member& member) {
  const consensus::NodeView& node = state.get_node(member.name());
  if (node.is_reachable()) return node.status();
  return client.fetch_node_state(member).map(
      [](const node::GetStateResponse& response) { return response.status(); });
}

// No monitor hears a node before it is a member at its address, so only this host can see that it would not
// acknowledge.
Result<> check_new_member(const Member& member, const consensus::NodeStatus& status) {
  if (const std::string& site = status.file_settings().member().site(); site != member.site())
    return make_error(R"({} runs with site = "{}" instead of "{}")", member.name(), site, member.site());
  if (!status.disk_fault().empty())
    return make_error("{} cannot flush: {}", member.name(), status.disk_fault());
  return {};
}

Result<> probe_connection(const ClusterClient& client, const Member& source, const std::string& name,
                          const std::string& peer_address) {
  node::NodeRequest request;
  request.mutable_probe_peer()->set_name(name);
  request.mutable_probe_peer()->set_peer_address(peer_address);
  if (const auto response = client.call_member(source, request, kConnectionProbeTimeout); !response)
    return make_error("{} cannot connect to {}: {}", source.name(), name, response.error().message);
  return {};
}

// That this host reaches `member` does not show that the cluster does. Probes its connections to the monitor,
// and to and from the primary, or every possible one if none is in service.
Result<> check_connections(const ClusterClient& client, const ClusterState& state, const Member& member) {
  if (const auto monitor = client.get_config().find_monitor(state.monitor_name))
    SITELOG_RETURN_IF_ERROR(probe_connection(client, member, (*monitor)->name, (*monitor)->peer_address));
  const std::string& primary = state.view.serving_primary();
  for (const Member& peer : state.view.record().configuration().members()) {
    if (primary.empty() ? !state.get_node(peer.name()).is_reachable() : peer.name() != primary) continue;
    SITELOG_RETURN_IF_ERROR(probe_connection(client, member, peer.name(), peer.peer_address()));
    SITELOG_RETURN_IF_ERROR(probe_connection(client, peer, member.name(), member.peer_address()));
  }
  return {};
}

}  // namespace

Result<> depose_old_primary(const ClusterClient& client, const ClusterState& state,
                            consensus::Operation& operation) {
  auto running_nodes = std::async(std::launch::async, [&] { return poll_running_nodes(client, state); });
  std::vector<ObservedNode> nodes = observe_nodes(client, operation);
  for (const consensus::NodeView& node : running_nodes.get()) {
    if (!node.is_reachable()) {
      *operation.add_unreachable_nodes() = node;
    } else if (std::ranges::count(nodes, node.name(), &ObservedNode::name) == 0) {
      nodes.push_back({"this host or a monitor", node.name(), node.status()});
    }
  }
  for (const ObservedNode& node : nodes) {
    if (std::ranges::count(operation.observed_nodes(), node.name, &consensus::NodeView::name) != 0) continue;
    consensus::NodeView& entry = *operation.add_observed_nodes();
    entry.set_name(node.name);
    *entry.mutable_status() = node.status;
  }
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
                                                     consensus::Operation& operation) {
  std::vector<std::string> warnings;
  for (const Member& member : operation.configuration().members()) {
    const auto old_index = state.membership->find_index(member.name());
    const Member* old_member = old_index ? &state.membership->get_member(*old_index) : nullptr;
    if (old_member != nullptr && has_same_addresses(member, *old_member)) continue;
    const Result<consensus::NodeStatus> own_status = fetch_own_status(client, state, member);
    const Result<Member> own_entry =
        own_status.map([](const consensus::NodeStatus& status) { return status.file_settings().member(); });
    if (own_entry && !has_same_addresses(member, *own_entry)) {
      return make_error(
          R"(node {} runs with peer_address = "{}" and client_address = "{}"; first start it with "{}" and "{}" )"
          "in its own file",
          member.name(), own_entry->peer_address(), own_entry->client_address(), member.peer_address(),
          member.client_address());
    }
    const bool has_new_peer_address =
        old_member == nullptr || member.peer_address() != old_member->peer_address();
    if (own_entry) {
      // A direct change stops no write, because there is no primary.
      if (!has_new_peer_address || needs_direct_address_change(state, operation)) continue;
      Result<> result = check_connections(client, state, member);
      if (result && (old_member == nullptr || !state.get_node(member.name()).is_reachable()))
        result = check_new_member(member, *own_status);
      if (result) continue;
      operation.add_unverified_nodes(member.name());
      warnings.push_back(result.error().message);
      continue;
    }
    operation.add_unverified_nodes(member.name());
    if (old_member == nullptr) continue;
    if (!has_new_peer_address) {
      return make_error(R"(first start {} with client_address = "{}" in its own file: {})", member.name(),
                        member.client_address(), own_entry.error().message);
    }
    warnings.push_back(fmt::format("{} counts for nothing until it runs at its new peer_address: {}",
                                   member.name(), own_entry.error().message));
  }
  return warnings;
}

}  // namespace sitelog::admin
