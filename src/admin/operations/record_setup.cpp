#include "admin/operations/record_setup.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "admin/cluster_state.h"
#include "base/system.h"
#include "base/text.h"
#include "consensus/record/cluster_identity.h"
#include "monitor/etcd_records.h"

namespace sitelog::admin {
namespace {

// For nodes that were started just before `init`.
constexpr Duration kNodeStartTimeout = 5s;
constexpr Duration kNodePollInterval = 100ms;
constexpr std::string_view kUnprovenAdvice =
    "If no disk was restored or cloned, first run `sitelog attest`; otherwise add --accept-data-loss";

bool has_record(monitor::EtcdRecords& etcd) {
  const Result<consensus::EtcdSnapshot> snapshot = etcd.read_snapshot();
  return snapshot && snapshot->record.has_value();
}

// Uses a client of its own, so that the caller's still reaches the nodes of any cluster and can name them.
bool has_working_monitor(const config::Config& config) {
  const Result<ClusterState> state = ClusterClient::create(config).and_then(fetch_cluster_state);
  return state && std::ranges::any_of(state->view.monitors(), [](const consensus::MonitorView& monitor) {
           return monitor.status().is_active() && monitor.status().is_etcd_reachable();
         });
}

// A node that has not answered may hold the data of a cluster whose record etcd has lost.
Result<> check_nodes_are_empty(const ClusterClient& client) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kNodeStartTimeout;
  while (true) {
    const std::vector<consensus::NodeState> nodes = fetch_node_states(client);
    if (const auto node = std::ranges::find_if(nodes, &consensus::NodeState::has_data); node != nodes.end()) {
      return make_error(
          "the cluster is already initialized: node {} has data; if etcd lost the record, run `sitelog store "
          "rebuild`",
          node->name);
    }
    const std::vector<std::string> silent_names =
        consensus::list_silent_nodes(client.get_config().nodes, &config::NodeConfig::name, nodes);
    if (silent_names.empty()) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(
          "{} did not answer, and may hold the data of an existing cluster; start every node, or find the "
          "cause with `sitelog doctor`",
          fmt::join(silent_names, ", "));
    }
    std::this_thread::sleep_for(kNodePollInterval);
  }
}

std::vector<std::string> list_unattested_nodes(const consensus::NameList& names,
                                               const std::vector<consensus::NodeState>& nodes) {
  std::vector<std::string> unattested_names;
  for (const consensus::NodeState& node : nodes) {
    if (consensus::contains_name(names, node.name) && !node.status.is_attested())
      unattested_names.push_back(node.name);
  }
  return unattested_names;
}

// Returns an empty string if every member has proven its data.
std::string describe_possible_loss(const consensus::ClusterRecord& record,
                                   const std::vector<std::string>& missing_names,
                                   const std::vector<std::string>& unproven_names,
                                   const std::vector<consensus::NodeState>& nodes) {
  std::vector<std::string> causes;
  if (!missing_names.empty())
    causes.push_back(fmt::format("the data of {} is missing", fmt::join(missing_names, ", ")));
  if (!unproven_names.empty()) {
    causes.push_back(fmt::format("no token proves that the disk of {} was not rolled back, as after a reboot",
                                 fmt::join(unproven_names, ", ")));
  }
  if (causes.empty()) return "";
  std::uint64_t end_lsn = 0;
  for (const consensus::NodeState& node : nodes) end_lsn = std::max(end_lsn, node.status.received_lsn());
  return fmt::format(
      "POSSIBLE LOSS: {}. The nodes have epoch {} and log up to LSN {}. Each write beyond that LSN is lost, "
      "and so is each write of a later epoch, whatever its LSN.",
      fmt::join(causes, "; "), record.epoch(), end_lsn);
}

}  // namespace

Result<> check_first_primary(const config::Config& config) {
  const Result<rule::Rule> rule = rule::Rule::parse(config.rule, config.get_rule_members());
  SITELOG_RETURN_IF_ERROR(rule);
  const auto primary = std::ranges::max_element(config.nodes, {}, [&](const config::NodeConfig& node) {
    return std::pair(node.site == config.preferred_site, node.priority);
  });
  const std::string unmet_clauses =
      rule->describe_unmet_clauses(primary - config.nodes.begin(), ~rule::NodeSet{0});
  if (unmet_clauses.empty()) return {};
  return make_error(
      "the rule cannot be met with {} as the first primary: {}; change rule, preferred_site or priority",
      primary->name, unmet_clauses);
}

Result<Report> initialize_cluster(const ClusterClient& client) {
  const config::Config& config = client.get_config();
  SITELOG_RETURN_IF_ERROR(check_first_primary(config));
  const Result<consensus::ClusterRecord> record = consensus::make_initial_record(config, make_random_id());
  SITELOG_RETURN_IF_ERROR(record);

  monitor::EtcdRecords etcd(config);
  if (!has_record(etcd)) SITELOG_RETURN_IF_ERROR(check_nodes_are_empty(client));
  const Result<bool> is_created = etcd.create_record(*record);
  SITELOG_RETURN_IF_ERROR(is_created);
  if (!*is_created)
    return make_error("the cluster is already initialized: etcd has a record under key_prefix {}",
                      config.etcd.key_prefix);

  const std::string cluster_id = fmt::format("{:016x}", record->cluster_id());
  return Report{
      {{"cluster_id", cluster_id}, {"rule", config.rule}, {"member_count", config.nodes.size()}},
      fmt::format(
          "Created cluster {} with {} members. The monitors choose a primary once the nodes are running.\n",
          cluster_id, config.nodes.size())};
}

Result<Report> rebuild_record(const ClusterClient& client, const RebuildRequest& request) {
  const auto& [destroyed_nodes, accepts_unproven_nodes, is_dry_run] = request;
  monitor::EtcdRecords etcd(client.get_config());
  if (has_working_monitor(client.get_config()) && has_record(etcd)) {
    return make_error("etcd has the cluster record and a monitor is active, so there is nothing to rebuild");
  }
  const Result<consensus::ClusterRecord> stored_record = etcd.begin_overwrite();
  SITELOG_RETURN_IF_ERROR(stored_record);
  const std::vector<consensus::NodeState> nodes = fetch_node_states(client);
  auto contents = consensus::rebuild_records(nodes, *stored_record, destroyed_nodes, make_random_id(),
                                             get_unix_time_ms());
  SITELOG_RETURN_IF_ERROR(contents);
  consensus::ClusterRecord& record = contents->record;
  for (const std::string& name : destroyed_nodes) {
    if (std::ranges::count(record.configuration().members(), name, &consensus::Member::name) > 0) continue;
    return make_error(R"(--destroyed: the cluster has no member named "{}")", make_printable(name));
  }
  SITELOG_RETURN_IF_ERROR(consensus::check_record_matches_file(record, client.get_config(), "a node"));
  consensus::NameList& recorded_names = *record.mutable_rebuilds()->rbegin()->mutable_missing_nodes();
  const std::vector<std::string> missing_names(recorded_names.begin(), recorded_names.end());
  const std::vector<std::string> unproven_names = list_unattested_nodes(contents->unproven_nodes, nodes);
  const std::string possible_loss = describe_possible_loss(record, missing_names, unproven_names, nodes);
  Report report{{{"epoch", record.epoch()},
                 {"fence_epoch", record.fence_epoch()},
                 {"destroyed_nodes", destroyed_nodes},
                 {"missing_nodes", missing_names},
                 {"unproven_nodes", unproven_names},
                 {"possible_loss", make_optional_string(possible_loss)},
                 {"dry_run", is_dry_run}}};
  if (is_dry_run) {
    report.text = fmt::format("Would rebuild the record of epoch {} from the nodes.\n", record.epoch());
    if (!possible_loss.empty()) report.text += possible_loss + '\n';
    if (!unproven_names.empty()) report.text += fmt::format("{}.\n", kUnprovenAdvice);
    return report;
  }
  // The new record lists the current tokens, and so vouches for these nodes. Without this: a disk is rolled
  // back, its host reboots and etcd is lost, and the recovery takes that disk's log for complete.
  if (!unproven_names.empty() && !accepts_unproven_nodes)
    return make_error("nothing was changed. {} {}", possible_loss, kUnprovenAdvice);
  recorded_names.Add(unproven_names.begin(), unproven_names.end());
  if (!possible_loss.empty()) spdlog::warn("{}", possible_loss);
  SITELOG_RETURN_IF_ERROR(etcd.overwrite_contents(record));
  report.text = fmt::format(
      "Rebuilt the record of epoch {} from the nodes. The monitors now run a recovery; follow it with "
      "`sitelog "
      "status`.\n",
      record.epoch());
  if (!possible_loss.empty()) report.text += "`sitelog history` marks the next epoch with POSSIBLE LOSS.\n";
  return report;
}

}  // namespace sitelog::admin
