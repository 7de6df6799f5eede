// The processes, ports and emulated routes of a local cluster. Performs no I/O.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace sitelog::local_cluster {

inline constexpr std::string_view kLoopbackHost = "127.0.0.1";
inline constexpr std::string_view kWitnessSite = "witness";

struct SiteSize {
  std::string name;
  int node_count = 0;
  bool operator==(const SiteSize&) const = default;
};

// Fixed when the cluster is created.
struct Topology {
  int base_port = 7400;
  std::vector<SiteSize> sites{{"main", 4}, {"dr", 2}};  // The first site has the first primary.
  std::map<std::string, std::string> spare_sites;       // The site of each node that is no initial member.
  bool has_witness = true;
  bool has_gateway = true;
  bool has_tls = false;
  bool has_intra_site_links = false;  // Traffic inside a site crosses the emulator too.
  bool has_slow_disks = false;        // The nodes load tools/disk_delay.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteSize, name, node_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Topology, base_port, sites, spare_sites, has_witness,
                                                has_gateway, has_tls, has_intra_site_links, has_slow_disks)

// In start order.
enum class ProcessKind : std::uint8_t { kLink, kEtcd, kNode, kMonitor, kGateway };
std::string_view format_process_kind(ProcessKind kind);

struct ProcessSpec {
  std::string name;
  std::string site;  // Empty for the link emulator and the gateway.
  ProcessKind kind{};
  bool is_spare = false;
  int client_port = 0;  // The link emulator's control port.
  int peer_port = 0;    // 0 for the link emulator and the gateway.
  int http_port = 0;    // Nodes, monitors and the gateway only.
};

// The emulator accepts the connections of `source` on `listen_port` and forwards them to `target_port`.
// Between etcd members `listen_port` is 0, and the emulator listens on get_etcd_socket_path instead.
struct Route {
  std::string source;
  std::string target;
  int listen_port = 0;
  int target_port = 0;
};

std::string format_address(int port);

// Every member advertises one peer URL to all others, so a TCP port could not identify the source. This
// URL names a Unix socket relative to the working directory, which differs for each member.
std::string format_etcd_peer_url(const ProcessSpec& member);

// The socket that `source` reaches by the peer URL of the member with `target_port`, relative to the run
// directory.
std::filesystem::path get_etcd_socket_path(const std::string& source, int target_port);

struct Layout {
  Topology topology;
  std::vector<ProcessSpec> processes;  // In start order.
  std::vector<Route> routes;
  int port_count = 0;  // Every port is in [base_port, base_port + port_count).

  const ProcessSpec& get_link_process() const { return processes.front(); }
  std::vector<ProcessSpec> select_kind(ProcessKind kind) const;

  // Each target is a process, a site, "nodes", "monitors", "etcd" or "all". The result is in start order.
  Result<std::vector<ProcessSpec>> select_targets(const std::vector<std::string>& targets) const;

  // Returns the ports that `process` listens on.
  std::vector<int> list_ports(const ProcessSpec& process) const;
};

Result<Layout> make_layout(const Topology& topology);

// Returns the default configuration of every node and monitor, with node data under `directory`.
config::Config make_config(const Layout& layout, const std::filesystem::path& directory);

}  // namespace sitelog::local_cluster
