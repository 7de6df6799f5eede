#include "admin/operations/forced_promotion.h"

#include <functional>
#include <map>
#include <thread>

#include "base/system.h"
#include "base/text.h"
#include "base/timing.h"

namespace sitelog::admin {
namespace {

using consensus::NodeView;

constexpr Duration kObservationDuration = 1500ms;
constexpr Duration kObservationInterval = 100ms;
constexpr std::string_view kOwnName = "this host";

struct Query {
  std::string observer;
  std::function<std::vector<NodeView>()> fetch_nodes;
};

// A process that completes the handshake is running, even if it cannot give its status yet.
std::vector<NodeView> probe_member(const ClusterClient& client, const consensus::Member& member) {
  NodeView node;
  node.set_name(member.name());
  const Connection connection = client.connect(member.name(), member.peer_address());
  node.set_is_reachable(connection || connection.error().code == ErrorCode::kUnsupportedVersion);
  node::NodeRequest request;
  request.mutable_get_state();
  if (const auto response = call_node(connection, request, kProbeTimeout))
    *node.mutable_status() = response->state().status();
  return {node};
}

Result<> check_silence(const NodeObservation& observation, const std::string& name,
                       Duration silence_timeout) {
  const NodeView& node = observation.node;
  const auto timeout_ms = to_milliseconds(silence_timeout);
  const auto make_recent_contact_error = [&](const std::string& listener, std::uint64_t silence_ms) {
    return make_error("{} is named as destroyed, but {} heard it {} ms ago; stop it, or wait", name, listener,
                      silence_ms);
  };
  if (!node.is_reachable()) {
    if (node.name() != name || !node.has_status() || node.is_refusing() || node.silence_ms() >= timeout_ms)
      return {};
    return make_recent_contact_error(observation.observer, node.silence_ms());
  }
  const auto& silences = node.status().member_silences();
  const auto silence = std::ranges::find(silences, name, &consensus::Silence::node);
  if (silence == silences.end() || silence->duration_ms() >= timeout_ms ||
      !consensus::contains_name(node.status().connected_peers(), name))
    return {};
  return make_recent_contact_error(node.name(), silence->duration_ms());
}

}  // namespace

Result<consensus::Operation> make_forced_promotion(const ClusterState& state, const std::string& name,
                                                   const std::set<std::string>& destroyed_nodes) {
  SITELOG_RETURN_IF_ERROR(state.find_member_index(name));
  if (destroyed_nodes.contains(name)) return make_error("--destroyed names {}, the node to promote", name);
  consensus::Operation operation;
  for (const std::string& destroyed_name : destroyed_nodes) {
    if (const auto index = state.find_member_index(destroyed_name); !index)
      return wrap_error(index.error(), "--destroyed");
    operation.add_destroyed_nodes(destroyed_name);
  }
  operation.set_cause(fmt::format("promotion of {}{}{}", name, destroyed_nodes.empty() ? "" : " without ",
                                  fmt::join(destroyed_nodes, ", ")));
  operation.set_primary(name);
  operation.set_accept_data_loss(true);
  return operation;
}

std::vector<NodeObservation> observe_nodes(const ClusterClient& client, const ClusterState& state) {
  std::vector<Query> queries;
  std::vector<consensus::Member> members = state.list_members(client.get_config());
  for (const config::NodeConfig& node : client.get_config().nodes) {
    const auto index = state.membership->find_index(node.name);
    // A member that has moved runs at the file's address before the record has it.
    if (index && members[*index].peer_address() != node.peer_address)
      members.push_back(consensus::make_member(node));
  }
  for (const consensus::Member& member : members)
    queries.push_back({std::string(kOwnName), [&] { return probe_member(client, member); }});
  for (const config::ProcessConfig& monitor : client.get_config().monitors) {
    queries.push_back({monitor.name, [&] {
                         const auto view = client.fetch_view(monitor).value_or(consensus::ClusterView{});
                         return std::vector(view.nodes().begin(), view.nodes().end());
                       }});
  }
  const TimePoint deadline = get_time() + kObservationDuration;
  const auto results = map_in_parallel(queries, [&](const Query& query) {
    std::map<std::string, NodeView> nodes;
    do {
      for (const NodeView& node : query.fetch_nodes()) {
        // A monitor's view has a memory of its own, in which a node that has just stopped is reachable.
        const bool keeps_answer = query.observer == kOwnName && nodes[node.name()].is_reachable();
        if (node.is_reachable() || !keeps_answer) nodes[node.name()] = node;
      }
      std::this_thread::sleep_for(kObservationInterval);
    } while (get_time() < deadline);
    return nodes;
  });
  std::vector<NodeObservation> observations;
  for (std::size_t index = 0; index < queries.size(); ++index) {
    for (const auto& [name, node] : results[index]) observations.push_back({queries[index].observer, node});
  }
  return observations;
}

Result<> check_observations(const std::vector<NodeObservation>& observations,
                            const consensus::Operation& operation, Duration silence_timeout) {
  for (const auto& [observer, node] : observations) {
    const consensus::PrimaryStatus& primary = node.status().primary();
    if (!node.is_reachable() || !primary.is_serving() || !primary.write_refusal().empty()) continue;
    return make_error(
        "{0} reaches {1}, which is still the primary of epoch {2} and confirms writes; use `sitelog "
        "switchover`, or stop {1} first",
        observer, node.name(), node.status().epoch());
  }
  // Without this: a site is cut off from the monitors, and the operator takes it for destroyed. The promotion
  // voids the confirmed writes that only its running nodes hold.
  for (const auto& [observer, node] : observations) {
    if (!node.is_reachable() || !consensus::contains_name(operation.destroyed_nodes(), node.name())) continue;
    return make_error(
        "{} is named as destroyed, but {} reaches it; stop it, or leave it out of --destroyed to keep its "
        "log",
        node.name(), observer);
  }
  for (const NodeObservation& observation : observations) {
    for (const std::string& name : operation.destroyed_nodes())
      SITELOG_RETURN_IF_ERROR(check_silence(observation, name, silence_timeout));
  }
  return {};
}

Lsn find_observed_commit_lsn(const std::vector<NodeObservation>& observations,
                             const consensus::ClusterRecord& record) {
  Lsn commit_lsn;
  for (const auto& [observer, node] : observations)
    commit_lsn = std::max(commit_lsn, limit_to_history(record, node.status(), node.status().commit_lsn()));
  return commit_lsn;
}

std::set<std::string> list_hidden_nodes(const std::vector<NodeObservation>& observations,
                                        const ClusterState& state) {
  std::set<std::string> names;
  for (const auto& [observer, node] : observations) {
    if (observer == kOwnName && node.is_reachable() && !state.get_node(node.name()).is_reachable())
      names.insert(node.name());
  }
  return names;
}

void add_data_loss(const consensus::OperationResult& result, Report& report) {
  const std::uint64_t lost_byte_count = Lsn{result.known_commit_lsn()} - Lsn{result.start_lsn()};
  const std::vector<std::string> unreported_nodes(result.unreported_nodes().begin(),
                                                  result.unreported_nodes().end());
  report.json.update({{"known_commit_lsn", result.known_commit_lsn()},
                      {"known_lost_bytes", lost_byte_count},
                      {"unreported_nodes", unreported_nodes},
                      {"lossless", result.is_lossless()}});
  if (result.is_lossless()) {
    report.text += "Nothing is lost: the reachable nodes prove that they hold every confirmed write.\n";
    return;
  }
  report.text +=
      format_table({{"Log that is kept:", fmt::format("up to LSN {}", result.start_lsn())},
                    {"Known to be confirmed:", fmt::format("up to LSN {}", result.known_commit_lsn())},
                    {"Confirmed log that is lost:", "at least " + format_rounded_byte_count(lost_byte_count)},
                    {"Nodes that may hold more:",
                     unreported_nodes.empty() ? "none" : fmt::to_string(fmt::join(unreported_nodes, ", "))}});
}

}  // namespace sitelog::admin
