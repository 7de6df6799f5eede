#include "admin/reports/view_check.h"

#include <algorithm>

#include "admin/reports/recovery_wait.h"
#include "base/feature_level.h"
#include "monitor/etcd_records.h"

namespace sitelog::admin {
namespace {

using consensus::ClusterRecord;
using consensus::ClusterView;
using consensus::NodeView;

constexpr const char* kDiagnosticCommand = "sitelog doctor";
// More than the age of a reachable node's status, so a crash does not look like a partition.
constexpr std::uint64_t kSilenceMarginMs = 1000;
// The nodes close their connections to a silent process sooner, so no request waits for a paused one.
constexpr std::uint64_t kDisconnectionDelayMs = 3000;

// Whether a standby has heard the primary since the monitor last did.
bool is_primary_hidden(const ClusterState& state) {
  const NodeView& primary = state.get_node(state.view.record().primary());
  return !primary.is_reachable() && std::ranges::any_of(state.view.nodes(), [&](const NodeView& node) {
    return node.is_reachable() &&
           node.status().primary_silence_ms() + kSilenceMarginMs < primary.silence_ms();
  });
}

// `node_record` was read before `snapshot`, so an intact etcd has that version or a later one.
std::string choose_record_command(const ClusterRecord& node_record,
                                  const Result<consensus::EtcdSnapshot>& snapshot) {
  if (!snapshot) return kDiagnosticCommand;
  const std::optional<ClusterRecord>& record = snapshot->record;
  if (node_record.version() == 0) return kDiagnosticCommand;
  const bool is_lost =
      !record ||
      (record->cluster_id() == node_record.cluster_id() &&
       (record->version() < node_record.version() || !consensus::is_successor(node_record, *record)));
  return is_lost ? "sitelog store rebuild" : kDiagnosticCommand;
}

void copy_primary(const ClusterView& source, ClusterView& view) {
  view.set_serving_primary(source.serving_primary());
  view.set_is_writable(source.is_writable());
  view.set_reason(source.reason());
}

std::vector<std::string> list_conflicting_nodes(const std::vector<consensus::NodeState>& nodes,
                                                const ClusterRecord& record, bool allows_successors) {
  std::vector<std::string> names;
  for (const consensus::NodeState& node : nodes) {
    if (node.record.cluster_id() == record.cluster_id() && !consensus::is_successor(node.record, record) &&
        !(allows_successors && consensus::is_successor(record, node.record))) {
      names.push_back(node.name);
    }
  }
  return names;
}

// `store rebuild` refuses nodes of different histories. If `nodes` has such, marks those outside the history
// of etcd's record, or of the newest record if etcd's does not decide, and advises the runbook.
void advise_history_choice(const std::vector<consensus::NodeState>& nodes,
                           const std::optional<ClusterRecord>& etcd_record, ClusterView& view) {
  ClusterRecord record = make_view_from_nodes(nodes).record();
  std::vector<std::string> names = list_conflicting_nodes(nodes, record, false);
  if (names.empty()) return;
  if (etcd_record && !list_conflicting_nodes(nodes, *etcd_record, true).empty()) {
    record = *etcd_record;
    names = list_conflicting_nodes(nodes, record, true);
  }
  for (NodeView& node : *view.mutable_nodes()) {
    if (std::ranges::count(names, node.name()) == 0 ||
        consensus::NodeCondition(node.status()).has_fault(consensus::NodeFault::kLogConflict))
      continue;
    node.mutable_status()->set_log_conflict(
        fmt::format("this node's record is from another history than that of epoch {} with primary {}",
                    record.epoch(), record.primary()));
  }
  *view.mutable_record() = record;
  std::vector<consensus::NodeState> history_nodes = nodes;
  std::erase_if(history_nodes,
                [&](const consensus::NodeState& node) { return std::ranges::count(names, node.name) > 0; });
  if (const ClusterView history_view = make_view_from_nodes(history_nodes);
      !history_view.serving_primary().empty())
    copy_primary(history_view, view);
  view.set_next_command(fmt::format(
      R"(follow the runbook "Log conflict"; these nodes hold another history: {})", fmt::join(names, ", ")));
}

// Returns the record of a primary that accepts writes. It stands in for that of an unreadable etcd.
std::optional<ClusterRecord> find_writable_record(const std::vector<consensus::NodeState>& nodes) {
  for (const consensus::NodeState& node : nodes) {
    if (make_view_from_nodes({node}).is_writable()) return node.record;
  }
  return std::nullopt;
}

bool is_etcd_usable(const ClusterView& view) {
  return std::ranges::any_of(view.monitors(),
                             [](const auto& monitor) { return monitor.status().is_etcd_reachable(); });
}

// For an etcd without a record, if no node in `nodes` has data. A node that has not answered may have some.
void advise_initialization(const std::vector<consensus::NodeState>& nodes, ClusterView& view) {
  const std::vector<std::string> silent_names =
      consensus::list_silent_nodes(view.nodes(), &NodeView::name, nodes);
  if (silent_names.empty()) return view.set_next_command("sitelog init");
  view.set_reason(fmt::format("etcd has no cluster record, and nodes that may hold data did not answer: {}",
                              fmt::join(silent_names, ", ")));
  view.set_failover_blocker("etcd has no cluster record");
  view.set_next_command("start those nodes, and run sitelog status");
}

// Copies the nodes that answered this host but not the monitor into `view`, and returns their names.
std::vector<std::string> add_hidden_nodes(const ClusterView& direct_view, ClusterView& view) {
  std::vector<std::string> names;
  for (NodeView& node : *view.mutable_nodes()) {
    const auto direct_node = std::ranges::find(direct_view.nodes(), node.name(), &NodeView::name);
    if (node.is_reachable() || direct_node == direct_view.nodes().end()) continue;
    node = *direct_node;
    names.push_back(node.name());
  }
  return names;
}

}  // namespace

bool has_conflicting_histories(const std::vector<consensus::NodeState>& nodes) {
  std::map<std::uint64_t, std::vector<consensus::NodeState>> nodes_by_cluster_id;
  for (const consensus::NodeState& node : nodes)
    nodes_by_cluster_id[node.record.cluster_id()].push_back(node);
  return std::ranges::any_of(nodes_by_cluster_id, [](const auto& entry) {
    return !list_conflicting_nodes(entry.second, make_view_from_nodes(entry.second).record(), false).empty();
  });
}

void check_view(const std::vector<consensus::NodeState>& nodes,
                const std::function<Result<consensus::EtcdSnapshot>()>& read_etcd, ClusterView& view) {
  const ClusterView direct_view = make_view_from_nodes(nodes);
  const std::vector<std::string> hidden_names = add_hidden_nodes(direct_view, view);
  if (direct_view.record().version() > view.record().version()) *view.mutable_record() = direct_view.record();
  if (!hidden_names.empty()) {
    const std::string problem = fmt::format("this host reaches {}, but the reporting monitor does not",
                                            fmt::join(hidden_names, ", "));
    if (view.serving_primary().empty() && !direct_view.serving_primary().empty() &&
        direct_view.record().fence_epoch() == view.record().fence_epoch()) {
      copy_primary(direct_view, view);
      if (view.discovery_refusal().empty()) view.set_discovery_refusal(problem);
    }
    if (!view.is_writable()) view.mutable_reason()->append("; " + problem);
  }

  if (view.last_resort() == consensus::LAST_RESORT_CREATE_RECORD) {
    const Result<consensus::EtcdSnapshot> snapshot = read_etcd();
    const bool has_data =
        view.record().version() != 0 || std::ranges::any_of(nodes, &consensus::NodeState::has_data);
    if (snapshot && !snapshot->record && !has_data) return advise_initialization(nodes, view);
    view.set_next_command(choose_record_command(view.record(), snapshot));
    advise_history_choice(nodes, snapshot ? snapshot->record : find_writable_record(nodes), view);
  } else if (!is_etcd_usable(view) && has_conflicting_histories(nodes)) {
    advise_history_choice(nodes, find_writable_record(nodes), view);
  } else if (!hidden_names.empty() || nodes.empty()) {
    view.set_next_command(kDiagnosticCommand);
  } else if (view.last_resort() == consensus::LAST_RESORT_FORCE_PROMOTION) {
    if (view.recovery_wait().remedy() == consensus::RecoveryWait::FORCED_PROMOTION)
      view.set_next_command(advise_forced_promotion(view));
  } else if (view.last_resort() == consensus::LAST_RESORT_WEAKEN_RULE) {
    view.set_next_command(
        "start the missing standbys; if they are destroyed: sitelog member add NODE, or sitelog rule set "
        "RULE");
    if (!is_etcd_usable(view))
      view.mutable_next_command()->append("; both need etcd, so first restore its majority");
  }
}

namespace {

Result<ClusterState> fetch_confirmed_view(const ClusterClient& client) {
  Result<ClusterState> state = fetch_cluster_state(client);
  if (!state || state->monitor_name.empty()) return state;
  ClusterView& view = state->view;
  const bool may_be_partial =
      !view.discovery_refusal().empty() || is_primary_hidden(*state) ||
      (view.record().epoch() != 0 && std::ranges::none_of(view.nodes(), &NodeView::is_reachable));
  const bool is_record_outdated =
      state->get_node(view.serving_primary()).status().epoch() > view.record().epoch();
  const bool needs_check = view.last_resort() != consensus::LAST_RESORT_NONE || is_record_outdated ||
                           (!view.is_writable() && may_be_partial);
  // A monitor that has started without etcd can take its record from a node of either history.
  if (!needs_check && (view.is_writable() || is_etcd_usable(view))) return state;
  const std::vector<consensus::NodeState> nodes = fetch_node_states(client);
  if (!needs_check && !has_conflicting_histories(nodes)) return state;
  check_view(
      nodes, [&] { return monitor::EtcdRecords(client.get_config()).read_snapshot(); }, view);
  return make_cluster_state(std::move(view), state->monitor_name);
}

// The nodes of another release can commit, although neither this command nor its monitors hear them.
void check_unheard_nodes(const ClusterClient& client, ClusterState& state) {
  if (!state.view.serving_primary().empty()) return;
  std::vector<consensus::Member> members = state.list_members(client.get_config());
  std::erase_if(members, [&](const consensus::Member& member) {
    const NodeView& node = state.get_node(member.name());
    return node.is_reachable() || node.is_refusing() ||
           (node.has_status() && node.silence_ms() < kDisconnectionDelayMs);
  });
  const auto handshakes = map_in_parallel(members, [&](const consensus::Member& member) {
    return client.connect(member.name(), member.peer_address()).map([](const auto&) {});
  });
  for (const Result<>& handshake : handshakes) {
    if (handshake || handshake.error().code != ErrorCode::kUnsupportedVersion) continue;
    state.unknown_reason = fmt::format("this command is of release {}, and a node runs another: {}",
                                       get_release().name, handshake.error().message);
    state.view.set_next_command("run status with the release that the nodes run");
    return;
  }
  if (state.monitor_name.empty() && state.view.nodes().empty()) state.unknown_reason = state.view.reason();
}

}  // namespace

Result<ClusterState> fetch_checked_state(const ClusterClient& client) {
  Result<ClusterState> state = fetch_confirmed_view(client);
  if (state) check_unheard_nodes(client, *state);
  return state;
}

std::map<std::string, std::string> fetch_node_errors(const ClusterClient& client, const ClusterState& state) {
  std::vector<consensus::Member> members;
  for (const consensus::Member& member : state.view.record().configuration().members()) {
    const NodeView& node = state.get_node(member.name());
    if (node.is_reachable() || (node.has_status() && node.silence_ms() < kDisconnectionDelayMs)) continue;
    if (std::ranges::any_of(state.view.nodes(), [&](const NodeView& peer) {
          return peer.is_reachable() &&
                 consensus::contains_name(peer.status().connected_peers(), member.name());
        })) {
      members.push_back(member);
    }
  }
  const auto responses = map_in_parallel(
      members, [&](const consensus::Member& member) { return client.fetch_node_state(member); });
  std::map<std::string, std::string> errors;
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (!responses[index]) errors[members[index].name()] = responses[index].error().message;
  }
  return errors;
}

}  // namespace sitelog::admin
