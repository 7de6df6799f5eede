#include "admin/reports/topology.h"

#include <algorithm>

#include "base/text.h"

namespace sitelog::admin {
namespace {

using consensus::contains_name;
using replication::LiveCopy;

// The table omits the paths between standbys that carry under this share of the busiest path's rate.
constexpr std::uint64_t kMinPrintedRatePercent = 5;

struct Path {
  std::string source;
  replication::PathStatus status;
  bool is_blocked = false;
};

const replication::ReplicationStatus& get_primary_replication(const ClusterState& state) {
  return state.get_node(state.view.serving_primary()).status().replication();
}

// The primary's paths, and the others that carry log or are blocked.
std::vector<Path> list_paths(const ClusterState& state) {
  std::vector<Path> paths;
  for (const consensus::NodeView& node : state.view.nodes()) {
    if (!node.is_reachable()) continue;
    for (const replication::PathStatus& path : node.status().replication().paths()) {
      const bool is_blocked = contains_name(node.status().replication().blocked_peers(), path.peer());
      if (node.name() == state.view.serving_primary() || path.bytes_per_second() > 0 || is_blocked)
        paths.push_back({node.name(), path, is_blocked});
    }
  }
  return paths;
}

// The standby that completed the rule needs every part of its copy, so the slowest path of that copy limits
// it.
const Path* find_limiting_path(const ClusterState& state, const std::vector<Path>& paths) {
  const replication::ReplicationStatus& primary = get_primary_replication(state);
  const Path* limiting_path = nullptr;
  for (const LiveCopy& copy : primary.copies()) {
    if (!contains_name(copy.destinations(), primary.limiting_standby())) continue;
    const auto carries_copy = [&](const std::string& name) {
      return name == state.view.serving_primary() || contains_name(copy.destinations(), name) ||
             contains_name(copy.forwarders(), name);
    };
    for (const Path& path : paths) {
      const bool is_bypassed = !copy.forwarders().empty() && path.source == state.view.serving_primary() &&
                               contains_name(copy.destinations(), path.status.peer());
      if (path.status.bytes_per_second() == 0 || is_bypassed || !carries_copy(path.source) ||
          !carries_copy(path.status.peer()))
        continue;
      if (limiting_path == nullptr || path.status.delay_us() > limiting_path->status.delay_us())
        limiting_path = &path;
    }
  }
  return limiting_path;
}

std::string format_copy(const LiveCopy& copy) {
  return fmt::format("{}{}{}", fmt::join(copy.destinations(), "+"), copy.forwarders().empty() ? "" : " via ",
                     fmt::join(copy.forwarders(), "+"));
}

void add_copies(const ClusterState& state, Report& report) {
  Json& copies = report.json["copies"] = Json::array();
  std::vector<std::string> texts;
  for (const LiveCopy& copy : get_primary_replication(state).copies()) {
    copies.push_back({{"site", copy.site()},
                      {"destinations", std::vector(copy.destinations().begin(), copy.destinations().end())},
                      {"forwarders", std::vector(copy.forwarders().begin(), copy.forwarders().end())},
                      {"text", texts.emplace_back(format_copy(copy))}});
  }
  if (!texts.empty())
    report.text += '\n' + format_table({{"The primary sends one copy of the log to each of:",
                                         fmt::to_string(fmt::join(texts, "; "))}});
}

std::string format_delay(std::uint64_t delay_us) {
  return delay_us == 0 ? "-" : fmt::format("{:.1f} ms", static_cast<double>(delay_us) / 1000);
}

void add_paths(const ClusterState& state, Report& report) {
  const std::vector<Path> paths = list_paths(state);
  const Path* const limiting_path = find_limiting_path(state, paths);
  Json& json = report.json["paths"] = Json::array();
  std::vector<TableRow> rows{{"PATH", "RATE", "ROUND TRIP", "UNLOADED", "FLOWS", ""}};
  std::uint64_t max_rate = 0;
  for (const Path& path : paths) max_rate = std::max(max_rate, path.status.bytes_per_second());
  for (const Path& path : paths) {
    const replication::PathStatus& status = path.status;
    json.push_back({{"source", path.source},
                    {"destination", status.peer()},
                    {"bytes_per_second", status.bytes_per_second()},
                    {"delay_ms", make_optional_milliseconds(status.delay_us())},
                    {"base_delay_ms", make_optional_milliseconds(status.base_delay_us())},
                    {"flow_count", status.flow_count()},
                    {"lossy", status.is_lossy()},
                    {"blocked", path.is_blocked},
                    {"limits_commits", &path == limiting_path}});
    std::vector<std::string> notes;
    if (&path == limiting_path) notes.emplace_back("limits commits");
    if (status.is_lossy()) notes.emplace_back("loses packets");
    if (path.is_blocked) notes.emplace_back("delivers no log; check the MTU");
    if (notes.empty() && path.source != state.view.serving_primary() &&
        100 * status.bytes_per_second() < kMinPrintedRatePercent * max_rate)
      continue;
    rows.push_back({fmt::format("{} -> {}", path.source, status.peer()),
                    format_rounded_byte_count(status.bytes_per_second()) + "/s",
                    format_delay(status.delay_us()), format_delay(status.base_delay_us()),
                    fmt::to_string(status.flow_count()), fmt::to_string(fmt::join(notes, "; "))});
  }
  if (!paths.empty()) report.text += '\n' + format_table(rows);
}

}  // namespace

void add_topology_tables(const ClusterState& state, Report& report) {
  add_copies(state, report);
  add_paths(state, report);
}

}  // namespace sitelog::admin
