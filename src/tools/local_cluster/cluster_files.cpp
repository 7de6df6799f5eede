#include "tools/local_cluster/cluster_files.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <regex>
#include <sstream>

#include "tools/local_cluster/credentials.h"
#include "tools/local_cluster/link_emulator.h"
#include "tools/local_cluster/link_table.h"
#include "tools/local_cluster/text_file.h"

namespace sitelog::local_cluster {
namespace {

using nlohmann::json;

constexpr int kFormatVersion = 1;

json load_topology_file(const Directory& directory) {
  const auto text = read_text_file(directory.get_topology_path());
  if (!text) {
    throw std::runtime_error(
        fmt::format("--dir {} holds no local cluster; create one with `sitelog cluster up`",
                    directory.get_root().string()));
  }
  json file = json::parse(*text);
  if (file.at("version") != kFormatVersion) {
    throw std::runtime_error(fmt::format("{} has version {}, expected {}",
                                         directory.get_topology_path().string(), file.at("version").dump(),
                                         kFormatVersion));
  }
  file.at("topology")
      .emplace("has_gateway", false);  // A cluster of 0.3.0 has no certificate or user for one.
  return file;
}

// Sets `value` from its option. In an existing cluster, the option must repeat the stored value.
template <class Value>
void apply_fixed_option(bool is_new, std::string_view option, const std::optional<Value>& option_value,
                        Value& value) {
  if (!option_value || *option_value == value) return;
  if (!is_new) {
    throw std::runtime_error(fmt::format(
        "{} {} differs from {}, which this cluster was created with; omit the option or use another --dir",
        option, json(*option_value).dump(), json(value).dump()));
  }
  value = *option_value;
}

void apply_topology_options(bool is_new, const UpOptions& options, Topology& topology) {
  apply_fixed_option(is_new, "--base-port", options.base_port, topology.base_port);
  apply_fixed_option(is_new, "--sites", options.sites, topology.sites);
  apply_fixed_option(is_new, "--spare", options.spare_sites, topology.spare_sites);
  apply_fixed_option(is_new, "--no-witness: witness", options.has_witness, topology.has_witness);
  apply_fixed_option(is_new, "--no-gateway: gateway", options.has_gateway, topology.has_gateway);
  apply_fixed_option(is_new, "--tls", options.has_tls, topology.has_tls);
  apply_fixed_option(is_new, "--intra-site-links", options.has_intra_site_links,
                     topology.has_intra_site_links);
  apply_fixed_option(is_new, "--slow-disks", options.has_slow_disks, topology.has_slow_disks);
}

void apply_rule_options(bool is_new, const UpOptions& options, config::Config& config) {
  apply_fixed_option(is_new, "--rule", options.rule, config.rule);
  apply_fixed_option(is_new, "--site-loss-rule", options.site_loss_rule, config.site_loss_rule);
  for (const auto& [name, level] : options.ack_levels) {
    const auto node = std::ranges::find(config.nodes, name, &config::NodeConfig::name);
    if (node == config.nodes.end())
      throw std::runtime_error(fmt::format("--ack names the unknown node {:?}", name));
    std::string level_name(format_ack_level(node->ack_level));
    apply_fixed_option(is_new, "--ack " + name, std::optional<std::string>(format_ack_level(level)),
                       level_name);
    node->ack_level = level;
  }
}

// `wipe` deletes data directories, so a new cluster must not adopt files that it did not create.
void check_no_foreign_files(const Directory& directory, const Layout& layout) {
  std::vector paths{directory.get_config_path()};
  if (layout.topology.has_tls) paths.push_back(directory.get_tls_directory());
  for (const ProcessSpec& process : layout.processes)
    paths.push_back(directory.get_data_directory(process.name));
  for (const std::filesystem::path& path : paths) {
    if (exists(path) && !(is_directory(path) && is_empty(path)))
      throw std::runtime_error(path.string() + " exists and belongs to no local cluster; use another --dir");
  }
}

// Replaces the configuration file only if `text` is valid.
void install_config(const Directory& directory, const std::string& text) {
  const std::filesystem::path candidate_path = directory.get_config_path().string() + ".new";
  write_text_file(candidate_path, text);
  const auto config = config::load_config(candidate_path);
  remove(candidate_path);
  if (!config) {
    // The location is in a file that the user never sees.
    static const std::regex location_pattern(R"(^.*\.new[:\d]*: )");
    throw std::runtime_error(std::regex_replace(config.error().message, location_pattern, ""));
  }
  write_text_file(directory.get_config_path(), config::format_config(*config));
}

void create_private_directory(const std::filesystem::path& path) {
  if (create_directories(path)) permissions(path, std::filesystem::perms::owner_all);
}

// Ext4 then puts each subdirectory in its own block group. Otherwise the nodes' segments share a block of the
// inode table, and each flush waits for the other nodes' writes of that block. Other file systems refuse it.
void spread_subdirectories(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (int flags = 0; ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0) {
    flags |= FS_TOPDIR_FL;
    ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
  }
  close(descriptor);
}

std::error_code try_bind_port(int port) try {
  asio::io_context io_context;
  const asio::ip::tcp::acceptor acceptor(io_context, make_loopback_endpoint(port));
  return {};
} catch (const std::system_error& error) {
  return error.code();
}

toml::table parse_setting_value(const std::string& text) {
  try {
    return toml::parse("value = " + text);
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

}  // namespace

Result<std::string> apply_setting(const std::string& config_text, const std::string& setting) {
  const std::size_t separator = setting.find('=');
  if (separator == std::string::npos) return make_error("--set {:?}: expected section.key=value", setting);
  toml::table root = toml::parse(config_text);
  toml::table* section = &root;
  std::string key = setting.substr(0, separator);
  if (const std::size_t dot = key.find('.'); dot != std::string::npos) {
    section = root.emplace<toml::table>(key.substr(0, dot)).first->second.as_table();
    if (section == nullptr) return make_error("--set {:?}: {} is not a section", setting, key.substr(0, dot));
    key.erase(0, dot + 1);
  }
  parse_setting_value(setting.substr(separator + 1)).at("value").visit([&](const auto& value) {
    section->insert_or_assign(key, value);
  });
  std::ostringstream text;
  text << root;
  return text.str();
}

int find_free_base_port() {
  for (Topology topology;;) {
    const Layout layout = get_or_throw(make_layout(topology));
    const auto ports = std::views::iota(topology.base_port, topology.base_port + layout.port_count);
    if (std::ranges::none_of(ports, [](int port) { return static_cast<bool>(try_bind_port(port)); }))
      return topology.base_port;
    topology.base_port += layout.port_count;
  }
}

void check_ports(const Layout& layout, const ProcessSpec& process) {
  for (const int port : layout.list_ports(process)) {
    if (const std::error_code error = try_bind_port(port)) {
      throw std::runtime_error(fmt::format(
          "{} needs port {}: {}. The cluster uses ports {} to {}; see --base-port", process.name, port,
          error.message(), layout.topology.base_port, layout.topology.base_port + layout.port_count - 1));
    }
  }
}

Layout load_layout(const Directory& directory) {
  return get_or_throw(make_layout(load_topology_file(directory).at("topology")));
}

void prepare_cluster_files(const Directory& directory, const UpOptions& options) {
  const bool is_new = !exists(directory.get_topology_path());
  json file = is_new ? json{{"version", kFormatVersion},
                            {"root", directory.get_root()},
                            {"topology", Topology{}},
                            {"round_trip_ms", kDefaultRoundTripMs}}
                     : load_topology_file(directory);
  // The configuration has absolute paths, so a copy would run on the original's data.
  if (const std::filesystem::path root = file.value("root", directory.get_root());
      root != directory.get_root()) {
    throw std::runtime_error(fmt::format("--dir {} was moved or copied; this cluster can run only in {}",
                                         directory.get_root().string(), root.string()));
  }
  Topology topology = file.at("topology");
  apply_topology_options(is_new, options, topology);
  file["topology"] = topology;
  if (options.round_trip_ms) file["round_trip_ms"] = *options.round_trip_ms;
  const Layout layout = get_or_throw(make_layout(topology));
  const LinkTable links = get_or_throw(make_link_table(layout, file.at("round_trip_ms")));
  if (is_new) {
    check_no_foreign_files(directory, layout);
    for (const ProcessSpec& process : layout.processes) check_ports(layout, process);
  }

  config::Config config = is_new ? make_config(layout, directory.get_root())
                                 : get_or_throw(config::load_config(directory.get_config_path()));
  if (is_new && topology.has_tls) add_security_settings(directory, config);
  apply_rule_options(is_new, options, config);
  const bool adds_archives = options.adds_archives && config.archives.empty();
  const std::vector<SiteSize> archived_sites = adds_archives ? topology.sites : std::vector<SiteSize>{};
  for (const SiteSize& site : archived_sites)
    config.archives.push_back({site.name, "file://" + directory.get_archive_directory(site.name).string()});
  std::string config_text = config::format_config(config);
  for (const std::string& setting : options.settings)
    config_text = get_or_throw(apply_setting(config_text, setting));
  create_private_directory(directory.get_root());
  spread_subdirectories(directory.get_root());
  if (is_new || adds_archives || !options.settings.empty()) install_config(directory, config_text);
  for (const SiteSize& site : archived_sites)
    create_private_directory(directory.get_archive_directory(site.name));

  if (is_new && topology.has_tls) create_credentials(config);

  create_private_directory(directory.get_run_directory());
  create_private_directory(directory.get_log_directory());
  for (const ProcessSpec& member : layout.select_kind(ProcessKind::kEtcd))
    create_private_directory(directory.get_run_directory() / member.name);
  write_text_file(directory.get_links_path(), json(links).dump());
  write_text_file(directory.get_topology_path(), file.dump(2));
}

}  // namespace sitelog::local_cluster
