#include "admin/operation_preconditions.h"

namespace sitelog::admin {
namespace {

using consensus::Member;

Result<> check_node_role(const ClusterState& state, const std::string& observer, const std::string& name,
                         const consensus::NodeStatus& status) {
  if (!status.has_primary() || status.cluster_id() != state.view.record().cluster_id()) return {};
  const bool is_committing = status.primary().write_refusal().empty();
  if (!is_committing && state.get_node(name).is_reachable()) return {};
  return make_error(
      "{0} reaches {1}, which is still the primary of epoch {2} and {3} writes that a forced promotion would "
      "lose; use `sitelog switchover`, or stop {1} first",
      observer, name, status.epoch(), is_committing ? "confirms" : "can resume confirming");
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

}  // namespace

Result<> check_old_primary(const ClusterClient& client, const ClusterState& state) {
  for (const consensus::NodeState& node : fetch_node_states(client))
    SITELOG_RETURN_IF_ERROR(check_node_role(state, "this host", node.name, node.status));
  const std::vector<config::ProcessConfig>& monitors = client.get_config().monitors;
  const auto views = map_in_parallel(
      monitors, [&](const config::ProcessConfig& monitor) { return client.fetch_view(monitor); });
  for (std::size_t index = 0; index < monitors.size(); ++index) {
    if (!views[index]) continue;
    for (const consensus::NodeView& node : views[index]->nodes()) {
      if (node.is_reachable())
        SITELOG_RETURN_IF_ERROR(check_node_role(state, monitors[index].name, node.name(), node.status()));
    }
  }
  return {};
}

Result<std::vector<std::string>> check_new_addresses(const ClusterClient& client, const ClusterState& state,
                                                     const consensus::Configuration& configuration) {
  std::vector<std::string> warnings;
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
    if (own_entry || old_member == nullptr) continue;
    if (member.peer_address() == old_member->peer_address()) {
      return make_error(R"(first start {} with client_address = "{}" in its own file: {})", member.name(),
                        member.client_address(), own_entry.error().message);
    }
    warnings.push_back(fmt::format("{} counts for nothing until it runs at its new peer_address: {}",
                                   member.name(), own_entry.error().message));
  }
  return warnings;
}

}  // namespace sitelog::admin
