#include "admin/operations/address_checks.h"

#include "admin/operations/address_change.h"
#include "consensus/record/feature_level.h"

namespace sitelog::admin {
namespace {

using consensus::Member;

// Exceeds the node's own timeout for the attempt, after a lookup that waits for two lost name servers.
constexpr Duration kConnectionProbeTimeout = 15s;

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
  const consensus::NodeCondition condition(status);
  if (const auto* fault = condition.find_fault({consensus::NodeFault::kDiskFault}))
    return make_error("{} {}", member.name(), fault->describe());
  return {};
}

// The node would exit as soon as it got the record.
Result<> check_member_release(const Member& member, const consensus::NodeStatus& status,
                              const ClusterState& state) {
  const Result<> result = check_feature_level(consensus::get_feature_level(state.view.record()),
                                              consensus::decode_release(status.release()));
  if (!result) return make_error("node {}: {}", member.name(), result.error().message);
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
    if (own_status) SITELOG_RETURN_IF_ERROR(check_member_release(member, *own_status, state));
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
