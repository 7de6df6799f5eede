#include "tools/local_cluster/layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <regex>
#include <set>

namespace sitelog::local_cluster {
namespace {

constexpr int kMinPort = 1024;
constexpr int kMaxPort = 65535;
constexpr int kMaxNodeCount = 32;
constexpr int kMonitorCount = 3;

std::string_view get_group_name(ProcessKind kind) {
  constexpr std::array kNames{"link", "etcd", "nodes", "monitors", "gateway"};
  return kNames.at(static_cast<std::size_t>(kind));
}

Result<> check_sizes(const Topology& topology) {
  if (topology.sites.size() < 2)
    return make_error("--sites needs at least 2 sites, got {}", topology.sites.size());
  auto node_count = std::ssize(topology.spare_sites);
  for (const SiteSize& site : topology.sites) {
    if (site.node_count < 1)
      return make_error("--sites {}={} needs at least 1 node", site.name, site.node_count);
    node_count += site.node_count;
  }
  if (node_count > kMaxNodeCount)
    return make_error("--sites and --spare give {} nodes; the limit is {}", node_count, kMaxNodeCount);
  return {};
}

// Names become file names and targets, so they are plain identifiers with one meaning each.
Result<> check_names(const Layout& layout) {
  std::set<std::string> sites{std::string(kWitnessSite)};
  std::vector<std::string> names{std::string(kWitnessSite)};
  for (const SiteSize& site : layout.topology.sites) {
    sites.insert(site.name);
    names.push_back(site.name);
  }
  for (const auto& [spare, site] : layout.topology.spare_sites)
    if (sites.insert(site).second) names.push_back(site);
  for (const ProcessSpec& process : layout.processes) names.push_back(process.name);

  const std::regex pattern("[a-z][a-z0-9_]{0,31}");
  std::set<std::string> used_names{"all", "nodes", "monitors", "etcd", "logs", "run", "tls"};
  for (const std::string& name : names) {
    if (!std::regex_match(name, pattern))
      return make_error("site or node name {:?} does not match [a-z][a-z0-9_]{{0,31}}", name);
    if (!used_names.insert(name).second) return make_error("name {:?} is reserved or used twice", name);
  }
  return {};
}

// Without a witness, the third monitor and etcd member go to the third data site, or else the second.
std::string get_monitor_site(const Topology& topology, std::size_t index) {
  if (index + 1 == kMonitorCount && topology.has_witness) return std::string(kWitnessSite);
  return topology.sites.at(std::min(index, topology.sites.size() - 1)).name;
}

std::vector<ProcessSpec> list_processes(const Topology& topology) {
  std::vector<ProcessSpec> processes{{.name = "link", .kind = ProcessKind::kLink}};
  for (int index = 0; index < kMonitorCount; ++index)
    processes.push_back(
        {fmt::format("etcd{}", index + 1), get_monitor_site(topology, index), ProcessKind::kEtcd});
  for (const SiteSize& site : topology.sites)
    for (int number = 1; number <= site.node_count; ++number)
      processes.push_back({fmt::format("{}{}", site.name, number), site.name, ProcessKind::kNode});
  for (const auto& [name, site] : topology.spare_sites)
    processes.push_back({.name = name, .site = site, .kind = ProcessKind::kNode, .is_spare = true});
  for (int index = 0; index < kMonitorCount; ++index)
    processes.push_back(
        {fmt::format("monitor{}", index + 1), get_monitor_site(topology, index), ProcessKind::kMonitor});
  if (topology.has_gateway)
    processes.push_back({.name = std::string(config::kGatewayName), .kind = ProcessKind::kGateway});
  return processes;
}

bool is_sitelog_process(const ProcessSpec& process) {
  return process.kind == ProcessKind::kNode || process.kind == ProcessKind::kMonitor;
}

void assign_ports(Layout& layout) {
  const auto allocate_port = [&] { return layout.topology.base_port + layout.port_count++; };
  for (ProcessSpec& process : layout.processes) {
    if (process.kind == ProcessKind::kGateway) continue;
    process.client_port = allocate_port();
    if (process.kind != ProcessKind::kLink) process.peer_port = allocate_port();
    if (is_sitelog_process(process)) process.http_port = allocate_port();
  }
  for (const ProcessSpec& source : layout.processes) {
    for (const ProcessSpec& target : layout.processes) {
      const bool is_etcd_target = target.kind == ProcessKind::kEtcd;
      if (source.kind == ProcessKind::kEtcd && is_etcd_target && source.name != target.name)
        layout.routes.push_back({source.name, target.name, 0, target.peer_port});
      if (source.name == target.name) continue;
      if (source.site == target.site && !layout.topology.has_intra_site_links) continue;
      if (is_sitelog_process(source) && is_sitelog_process(target))
        layout.routes.push_back({source.name, target.name, allocate_port(), target.peer_port});
      if (source.kind == ProcessKind::kMonitor && is_etcd_target)
        layout.routes.push_back({source.name, target.name, allocate_port(), target.client_port});
    }
  }
  if (!layout.topology.has_gateway) return;
  // These are last, so that the other ports are the same with and without a gateway.
  layout.processes.back().client_port = allocate_port();
  layout.processes.back().http_port = allocate_port();
}

bool matches_target(const ProcessSpec& process, std::string_view target) {
  if (process.site.empty()) return target == process.name || target == "all";
  return target == process.name || target == process.site || target == get_group_name(process.kind) ||
         target == "all";
}

config::ProcessConfig make_process_config(const Layout& layout, const ProcessSpec& process) {
  config::ProcessConfig process_config{.name = process.name,
                                       .site = process.site,
                                       .peer_address = format_address(process.peer_port),
                                       .client_address = format_address(process.client_port),
                                       .http_address = format_address(process.http_port)};
  for (const Route& route : layout.routes)
    if (route.source == process.name)
      process_config.routes.emplace(format_address(route.target_port), format_address(route.listen_port));
  return process_config;
}

std::string format_etcd_socket_name(int peer_port) { return fmt::format("localhost:{}", peer_port); }

}  // namespace

std::string_view format_process_kind(ProcessKind kind) {
  constexpr std::array kNames{"link", "etcd", "node", "monitor", "gateway"};
  return kNames.at(static_cast<std::size_t>(kind));
}

std::string format_address(int port) { return fmt::format("{}:{}", kLoopbackHost, port); }

std::string format_etcd_peer_url(const ProcessSpec& member) {
  return "unix://" + format_etcd_socket_name(member.peer_port);
}

std::filesystem::path get_etcd_socket_path(const std::string& source, int target_port) {
  return std::filesystem::path(source) / format_etcd_socket_name(target_port);
}

std::vector<ProcessSpec> Layout::select_kind(ProcessKind kind) const {
  std::vector<ProcessSpec> selection = processes;
  std::erase_if(selection, [&](const ProcessSpec& process) { return process.kind != kind; });
  return selection;
}

Result<std::vector<ProcessSpec>> Layout::select_targets(const std::vector<std::string>& targets) const {
  for (const std::string& target : targets) {
    if (std::ranges::any_of(processes, [&](const auto& process) { return matches_target(process, target); }))
      continue;
    std::set<std::string> valid_targets;
    for (const ProcessSpec& process : processes) valid_targets.insert({process.name, process.site});
    valid_targets.erase("");
    return make_error("unknown target {:?}; expected all, nodes, monitors, etcd or one of: {}", target,
                      fmt::join(valid_targets, ", "));
  }
  std::vector<ProcessSpec> selection = processes;
  std::erase_if(selection, [&](const ProcessSpec& process) {
    return std::ranges::none_of(targets, [&](const auto& target) { return matches_target(process, target); });
  });
  return selection;
}

std::vector<int> Layout::list_ports(const ProcessSpec& process) const {
  std::vector<int> ports{process.client_port, process.peer_port, process.http_port};
  if (process.kind == ProcessKind::kLink)
    for (const Route& route : routes) ports.push_back(route.listen_port);
  std::erase(ports, 0);
  return ports;
}

Result<Layout> make_layout(const Topology& topology) {
  if (auto result = check_sizes(topology); !result) return tl::unexpected(result.error());
  if (topology.base_port < kMinPort || topology.base_port > kMaxPort)
    return make_error("--base-port {} is outside {} to {}", topology.base_port, kMinPort, kMaxPort);
  Layout layout{.topology = topology, .processes = list_processes(topology)};
  if (auto result = check_names(layout); !result) return tl::unexpected(result.error());
  assign_ports(layout);
  if (topology.base_port + layout.port_count - 1 > kMaxPort)
    return make_error("--base-port {} leaves no room for {} ports", topology.base_port, layout.port_count);
  return layout;
}

config::Config make_config(const Layout& layout, const std::filesystem::path& directory) {
  config::Config config;
  config.preferred_site = layout.topology.sites.front().name;
  const std::vector<ProcessSpec> nodes = layout.select_kind(ProcessKind::kNode);
  int priority = static_cast<int>(nodes.size());
  for (const ProcessSpec& node : nodes)
    config.nodes.push_back({make_process_config(layout, node), directory / node.name,
                            /*runtime_directory=*/{}, AckLevel::kFlushed, priority--});
  for (const ProcessSpec& monitor : layout.select_kind(ProcessKind::kMonitor))
    config.monitors.push_back(make_process_config(layout, monitor));
  for (const ProcessSpec& member : layout.select_kind(ProcessKind::kEtcd))
    config.etcd.endpoints.push_back(format_address(member.client_port));
  for (const ProcessSpec& gateway : layout.select_kind(ProcessKind::kGateway))
    config.gateway = {.addresses = {format_address(gateway.client_port)}};
  return config;
}

}  // namespace sitelog::local_cluster
