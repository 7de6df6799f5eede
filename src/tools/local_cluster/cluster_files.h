// Creates and reopens the directory of a local cluster. Functions throw on an error.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/local_cluster/directory.h"
#include "tools/local_cluster/layout.h"

namespace sitelog::local_cluster {

// An unset value is the default for a new cluster, and the stored value for an existing one. Only the last
// four options may differ from those that an existing cluster was created with.
struct UpOptions {
  std::optional<int> base_port;
  std::optional<std::vector<SiteSize>> sites;
  std::optional<std::map<std::string, std::string>> spare_sites;
  std::optional<bool> has_witness;
  std::optional<bool> has_gateway;
  std::optional<bool> has_tls;
  std::optional<bool> has_intra_site_links;
  std::optional<bool> has_slow_disks;
  std::optional<std::string> rule;
  std::optional<std::string> site_loss_rule;
  std::map<std::string, AckLevel> ack_levels;
  bool adds_archives = false;  // Unless the configuration has some.
  std::optional<double> round_trip_ms;
  std::vector<std::string> settings;  // Each is "section.key=value".
  bool is_session_shared = false;     // Not stored.
};

// Writes the configuration, the topology and links without faults. Invalid options change nothing.
void prepare_cluster_files(const Directory& directory, const UpOptions& options);

Layout load_layout(const Directory& directory);

// Returns `config_text` with `setting` applied. A value that is not valid TOML is taken as a string.
Result<std::string> apply_setting(const std::string& config_text, const std::string& setting);

// Returns the lowest base port, from the default up, at which the default topology's ports are free.
int find_free_base_port();

// Throws if a port of `process` is in use.
void check_ports(const Layout& layout, const ProcessSpec& process);

}  // namespace sitelog::local_cluster
