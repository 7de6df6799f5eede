#include "admin/cluster_state.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/text.h"
#include "consensus/record/cluster_identity.h"
#include "consensus/record/feature_level.h"
#include "consensus/record/history.h"

namespace sitelog::admin {
namespace {

using consensus::ClusterView;
using consensus::NodeState;

auto rank_view(const ClusterView& view, const std::string& monitor_name) {
  const auto monitor = std::ranges::find(view.monitors(), monitor_name, &consensus::MonitorView::name);
  const consensus::MonitorStatus status =
      monitor == view.monitors().end() ? consensus::MonitorStatus() : monitor->status();
  return std::tuple(view.record().fence_epoch(), view.record().epoch(), view.is_writable(),
                    view.discovery_refusal().empty(), status.is_active() && status.is_etcd_reachable(),
                    status.reachable_nodes_size());
}

consensus::ClusterRecord find_newest_record(const std::vector<NodeState>& nodes) {
  const auto newest =
      std::ranges::max_element(nodes, {}, [](const NodeState& node) { return node.record.version(); });
  return newest == nodes.end() ? consensus::ClusterRecord() : newest->record;
}

bool is_foreign(const ClusterClient& client, const consensus::ClusterRecord& record) {
  return record.version() != 0 && record.cluster_id() != client.get_cluster_id();
}

// Only the active monitor starts epochs. Any other may have missed some, and so may an active one that hears
// no primary, if etcd went backwards.
bool may_have_missed_epoch(const ClusterState& state) {
  const ClusterView& view = state.view;
  const auto monitor = std::ranges::find(view.monitors(), state.monitor_name, &consensus::MonitorView::name);
  return monitor == view.monitors().end() || !monitor->status().is_active() ||
         !monitor->status().is_etcd_reachable() || view.serving_primary().empty() ||
         std::ranges::any_of(view.nodes(), [&](const consensus::NodeView& node) {
           return node.status().epoch() > view.record().epoch();
         });
}

}  // namespace

const consensus::NodeView& ClusterState::get_node(std::string_view name) const {
  const auto node = std::ranges::find(view.nodes(), name, &consensus::NodeView::name);
  return node == view.nodes().end() ? consensus::NodeView::default_instance() : *node;
}

const consensus::MonitorView& ClusterState::get_monitor(std::string_view name) const {
  const auto monitor = std::ranges::find(view.monitors(), name, &consensus::MonitorView::name);
  return monitor == view.monitors().end() ? consensus::MonitorView::default_instance() : *monitor;
}

std::vector<consensus::Member> ClusterState::list_members(const config::Config& config) const {
  const auto& entries = view.record().configuration().members();
  std::vector<consensus::Member> result(entries.begin(), entries.end());
  if (!membership) std::ranges::transform(config.nodes, std::back_inserter(result), consensus::make_member);
  return result;
}

const consensus::PrimaryStatus& ClusterState::get_primary_status() const {
  return get_node(view.serving_primary()).status().primary();
}

std::vector<rule::AckedLsns> ClusterState::get_acked_lsns() const {
  const auto& acked_logs = get_primary_status().acked_logs();
  if (!membership || std::cmp_not_equal(acked_logs.size(), membership->size()) ||
      get_node(view.serving_primary()).status().epoch() != view.record().epoch()) {
    return {};
  }
  std::vector<rule::AckedLsns> acked_lsns;
  for (const consensus::AckedLog& log : acked_logs)
    acked_lsns.push_back({Lsn{log.received_lsn()}, Lsn{log.flushed_lsn()}, Lsn{log.replayed_lsn()}});
  return acked_lsns;
}

const consensus::MemberState& ClusterState::get_member(std::string_view name) const {
  static const consensus::MemberState unknown_member;
  const auto entry = members.find(name);
  return entry == members.end() ? unknown_member : entry->second;
}

Result<std::size_t> ClusterState::find_member_index(std::string_view name) const {
  if (const auto index = membership->find_index(name)) return *index;
  return make_error(
      R"(the cluster has no member named "{}"{})", make_printable(name),
      format_suggestion(name, rule::get_node_names(~rule::NodeSet{0}, membership->get_rule().get_members())));
}

rule::NodeSet ClusterState::get_reachable_nodes() const {
  return membership->select_nodes(
      [&](std::size_t index) { return get_node((*membership)[index].name).is_reachable(); });
}

rule::NodeSet ClusterState::select_members(consensus::MemberRole role) const {
  return membership->select_nodes(
      [&](std::size_t index) { return get_member((*membership)[index].name).role == role; });
}

rule::NodeSet ClusterState::find_corrupt_standbys() const {
  return membership->select_nodes([&](std::size_t index) {
    const consensus::MemberState& member = get_member((*membership)[index].name);
    return member.role != consensus::MemberRole::kPrimary && member.condition.has_unusable_store();
  });
}

Lsn limit_to_history(const consensus::ClusterRecord& record, const consensus::NodeStatus& status,
                     std::uint64_t lsn) {
  if (status.cluster_id() != record.cluster_id() ||
      consensus::NodeCondition(status).has_fault(consensus::NodeFault::kLogConflict))
    return {};
  return std::min(Lsn{lsn}, consensus::History(record).get_cut_lsn(Epoch{status.epoch()}));
}

std::vector<NodeState> fetch_node_states(const ClusterClient& client) {
  std::vector<consensus::Member> members;
  std::set<std::string> known_names;
  const auto add_member = [&](const consensus::Member& member) {
    if (known_names.insert(member.name()).second) members.push_back(member);
  };
  for (const config::NodeConfig& node : client.get_config().nodes) add_member(consensus::make_member(node));

  std::vector<NodeState> nodes;
  while (!members.empty()) {
    const auto responses = map_in_parallel(
        members, [&](const consensus::Member& member) { return client.fetch_node_state(member); });
    for (std::size_t index = 0; index < members.size(); ++index) {
      if (responses[index])
        nodes.push_back({members[index].name(), responses[index]->status(), responses[index]->record()});
    }
    members.clear();
    const consensus::ClusterRecord record = find_newest_record(nodes);
    if (consensus::count_shared_members(record, client.get_config()) != 0)
      std::ranges::for_each(record.configuration().members(), add_member);
  }
  return nodes;
}

ClusterView make_view_from_nodes(const std::vector<NodeState>& nodes) {
  ClusterView view;
  const consensus::ClusterRecord record = find_newest_record(nodes);
  if (record.version() != 0) *view.mutable_record() = record;
  view.set_failover_blocker("no monitor answered");
  view.set_reason(nodes.empty() ? "no monitor or node answered"
                                : "no primary is in service, and no monitor answered");
  view.set_next_command(nodes.empty() ? "sitelog doctor" : "sitelog monitor --name MONITOR");
  for (const NodeState& node : nodes) {
    consensus::NodeView& entry = *view.add_nodes();
    entry.set_name(node.name);
    entry.set_is_reachable(true);
    *entry.mutable_status() = node.status;
    if (!node.status.primary().is_serving() || node.status.epoch() != record.fence_epoch()) continue;
    view.set_serving_primary(node.name);
    view.set_reason(node.status.primary().write_refusal());
    view.set_is_writable(view.reason().empty());
  }
  return view;
}

Result<ClusterState> make_cluster_state(ClusterView view, std::string monitor_name) {
  SITELOG_RETURN_IF_ERROR(consensus::check_record_level(view.record()));
  ClusterState state{std::move(view), std::move(monitor_name)};
  const auto add_member = [&](const std::string& name) {
    const consensus::NodeView& node = state.get_node(name);
    if (state.members.contains(name)) return;
    state.members[name] = consensus::assess_member(
        {name, node.has_status() ? &node.status() : nullptr, node.is_reachable()}, state.view.record(),
        state.view.serving_primary(), state.get_primary_status());
  };
  std::ranges::for_each(state.view.nodes(), add_member, &consensus::NodeView::name);
  std::ranges::for_each(state.view.record().configuration().members(), add_member, &consensus::Member::name);
  if (state.view.record().version() == 0) return state;
  return consensus::Membership::parse(state.view.record().configuration())
      .map([&](consensus::Membership membership) {
        state.membership = std::move(membership);
        return state;
      });
}

Result<ClusterState> fetch_cluster_state(const ClusterClient& client) {
  const std::vector<config::ProcessConfig>& monitors = client.get_config().monitors;
  const auto views = map_in_parallel(
      monitors, [&](const config::ProcessConfig& monitor) { return client.fetch_view(monitor); });
  consensus::ClusterSelector selector(client.get_config());
  for (std::size_t index = 0; index < monitors.size(); ++index) {
    if (views[index]) selector.add_record(views[index]->record(), monitors[index].name);
  }
  std::vector<NodeState> nodes;
  if (!selector.has_majority_match()) nodes = fetch_node_states(client);
  for (const NodeState& node : nodes) selector.add_record(node.record, node.name);
  if (client.get_cluster_id() == 0) {
    const Result<std::uint64_t> cluster_id = selector.select_cluster();
    SITELOG_RETURN_IF_ERROR(cluster_id);
    client.select_cluster(*cluster_id);
  }
  std::erase_if(nodes, [&](const NodeState& node) { return is_foreign(client, node.record); });

  ClusterState state;
  for (std::size_t index = 0; index < monitors.size(); ++index) {
    if (!views[index] || is_foreign(client, views[index]->record())) continue;
    if (state.monitor_name.empty() ||
        rank_view(*views[index], monitors[index].name) > rank_view(state.view, state.monitor_name)) {
      state.view = *views[index];
      state.monitor_name = monitors[index].name;
    }
  }
  if (state.monitor_name.empty()) {
    state.view = make_view_from_nodes(nodes);
    if (nodes.empty() && !views.front())
      state.view.mutable_reason()->append("; " + views.front().error().message);
  } else if (!state.view.has_record()) {
    *state.view.mutable_record() = find_newest_record(nodes);
  }
  return make_cluster_state(std::move(state.view), std::move(state.monitor_name));
}

Result<ClusterState> fetch_initialized_state(const ClusterClient& client) {
  Result<ClusterState> state = fetch_cluster_state(client);
  if (state && !state->membership)
    return make_error("cannot read the cluster record: {}", state->view.reason());
  return state;
}

Result<ClusterState> update_state(const ClusterState& state, const std::vector<consensus::NodeState>& nodes) {
  consensus::ClusterView view = make_view_from_nodes(nodes);
  *view.mutable_monitors() = state.view.monitors();
  const consensus::ClusterRecord& old_record = state.view.record();
  const bool is_successor = consensus::has_last_epoch_of(view.record(), old_record);
  if (view.record().epoch() <= old_record.epoch() || !is_successor) {
    // The nodes' primary stands in for one that the monitor does not hear, unless the monitor has fenced it.
    if (!state.view.serving_primary().empty() || !is_successor ||
        view.record().fence_epoch() != old_record.fence_epoch()) {
      view.set_serving_primary(state.view.serving_primary());
    }
    *view.mutable_record() = old_record;
  }
  return make_cluster_state(std::move(view), state.monitor_name);
}

Result<ClusterState> fetch_current_state(const ClusterClient& client) {
  Result<ClusterState> state = fetch_initialized_state(client);
  if (!state || state->monitor_name.empty() || !may_have_missed_epoch(*state)) return state;
  Result<ClusterState> node_state = update_state(*state, fetch_node_states(client));
  const bool is_unchanged = node_state && node_state->view.record().epoch() == state->view.record().epoch() &&
                            node_state->view.serving_primary() == state->view.serving_primary();
  return is_unchanged ? state : node_state;
}

}  // namespace sitelog::admin
