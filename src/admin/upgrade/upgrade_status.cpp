#include "admin/upgrade/upgrade_status.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <set>

#include "consensus/record/feature_level.h"

namespace sitelog::admin {
namespace {

using Phase = UpgradeStatus::Phase;
using Role = ProcessRelease::Role;

bool is_older(const Release& left, const Release& right) {
  return left.max_level != right.max_level ? left.max_level < right.max_level
                                           : strverscmp(left.name.c_str(), right.name.c_str()) < 0;
}

std::string_view format_kind(Role role) {
  return role == Role::kGateway ? "gateway" : role >= Role::kStandby ? "node" : "monitor";
}

template <class View>
std::optional<Release> find_release(const View& view) {
  if (!view.is_reachable()) return std::nullopt;
  return consensus::decode_release(view.status().release());
}

std::vector<ProcessRelease> list_processes(const ClusterState& state, const config::Config& config) {
  std::vector<ProcessRelease> processes;
  for (const config::ProcessConfig& monitor : config.monitors) {
    const consensus::MonitorView& view = state.get_monitor(monitor.name);
    processes.push_back({monitor.name,
                         view.status().is_active() ? Role::kActiveMonitor : Role::kStandbyMonitor,
                         find_release(view)});
  }
  for (const consensus::Member& member : state.list_members(config)) {
    processes.push_back({member.name(),
                         member.name() == state.view.serving_primary() ? Role::kPrimary : Role::kStandby,
                         find_release(state.get_node(member.name()))});
  }
  for (const node::LinkedGateway& gateway : state.gateways)
    processes.push_back({gateway.name(), Role::kGateway, consensus::decode_release(gateway.release())});
  std::ranges::stable_sort(processes, {}, &ProcessRelease::role);
  return processes;
}

// Returns what must happen before another process may be stopped, or an empty string.
std::string find_precondition(const ClusterState& state, const std::vector<ProcessRelease>& processes) {
  for (const ProcessRelease& process : processes) {
    if (!process.release) {
      return fmt::format("start {} {}, or remove it from the cluster", format_kind(process.role),
                         process.name);
    }
  }
  if (!state.view.is_writable()) return "wait until writes are accepted";
  for (const ProcessRelease& process : processes) {
    if (process.role == Role::kStandby &&
        state.get_member(process.name).role != consensus::MemberRole::kHealthyVoter)
      return fmt::format("wait until node {} is a healthy voter", process.name);
  }
  return "";
}

std::string describe_replacement(const ProcessRelease& process, const Release& target) {
  return fmt::format("restart {} {} with release {}{}", format_kind(process.role), process.name, target.name,
                     process.role == Role::kPrimary ? "; it hands over to a standby before it stops" : "");
}

std::string describe_finalization(const Release& target) {
  return fmt::format(
      "{}run `sitelog upgrade finalize`; afterwards no process can return to an earlier release",
      get_release().max_level < target.max_level
          ? fmt::format("install release {} on this host, and ", target.name)
          : "");
}

}  // namespace

std::vector<node::LinkedGateway> fetch_gateways(const ClusterClient& client, const ClusterState& state) {
  const std::string& primary = state.view.serving_primary();
  const auto index = state.membership ? state.membership->find_index(primary) : std::nullopt;
  if (!index || !state.get_node(primary).is_reachable() || client.get_cluster_id() == 0) return {};
  node::NodeRequest request;
  request.mutable_list_gateways();
  const auto response = client.call_member(state.membership->get_member(*index), request, kProbeTimeout);
  if (!response) return {};
  return {response->gateways().gateways().begin(), response->gateways().gateways().end()};
}

UpgradeStatus assess_upgrade(const ClusterState& state, const config::Config& config) {
  UpgradeStatus status{consensus::get_feature_level(state.view.record()), get_release(),
                       list_processes(state, config)};
  for (const ProcessRelease& process : status.processes) {
    if (process.release && is_older(status.target, *process.release)) status.target = *process.release;
  }
  const auto next_process = std::ranges::find_if(status.processes, [&](const ProcessRelease& process) {
    return process.release && is_older(*process.release, status.target);
  });
  if (next_process == status.processes.end() && status.level >= status.target.max_level) return status;
  status.phase = Phase::kUpgrading;
  status.next_step = find_precondition(state, status.processes);
  if (!status.next_step.empty()) return status;
  if (next_process != status.processes.end()) {
    status.next_process = next_process->name;
    status.next_step = describe_replacement(*next_process, status.target);
  } else {
    status.phase = Phase::kReadyToFinalize;
    status.next_step = describe_finalization(status.target);
  }
  return status;
}

std::vector<TableRow> format_upgrade_rows(const UpgradeStatus& status) {
  std::set<std::string> release_names;
  for (const ProcessRelease& process : status.processes) {
    if (process.release) release_names.insert(process.release->name);
  }
  if (release_names.empty()) release_names.insert("unknown");
  std::vector<TableRow> rows{
      {"Release:", fmt::format("{}, at feature level {}", fmt::join(release_names, " and "), status.level)}};
  if (status.phase != Phase::kComplete) rows.push_back({"Next upgrade step:", status.next_step});
  return rows;
}

Report report_upgrade(const UpgradeStatus& status) {
  constexpr std::array kPhaseNames{"complete", "upgrading", "ready_to_finalize"};
  Report report{{{"feature_level", get_number(status.level)},
                 {"target_release", status.target.name},
                 {"target_feature_level", get_number(status.target.max_level)},
                 {"state", kPhaseNames.at(static_cast<std::size_t>(status.phase))},
                 {"next_step", make_optional_string(status.next_step)},
                 {"next_process", make_optional_string(status.next_process)}}};
  std::vector<TableRow> process_rows{{"PROCESS", "KIND", "RELEASE", "FEATURE LEVELS"}};
  for (const auto& [name, role, release] : status.processes) {
    const std::string kind(format_kind(role));
    report.json["processes"].push_back(
        {{"name", name},
         {"kind", kind},
         {"reachable", release.has_value()},
         {"release", release ? Json(release->name) : Json()},
         {"min_feature_level", release ? Json(get_number(release->min_level)) : Json()},
         {"max_feature_level", release ? Json(get_number(release->max_level)) : Json()}});
    process_rows.push_back(
        {name, kind, release ? release->name : "unreachable", release ? release->format_levels() : "-"});
  }
  std::vector<TableRow> rows = format_upgrade_rows(status);
  if (status.phase == Phase::kComplete) {
    rows.push_back({"Next upgrade step:", "none"});
  } else if (status.level < status.target.max_level) {
    rows.push_back(
        {"Rollback:", fmt::format("possible, to any release that supports feature level {}", status.level)});
  }
  report.text = format_table(rows) + '\n' + format_table(process_rows);
  return report;
}

}  // namespace sitelog::admin
