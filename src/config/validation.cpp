#include "config/validation.h"

#include <algorithm>
#include <vector>

#include "base/text.h"
#include "config/address.h"

namespace sitelog::config {
namespace {

using Finding = std::optional<KeyError>;

struct KeyValue {
  std::string key_path;
  std::string value;
};

std::vector<std::pair<std::string, const ProcessConfig*>> list_processes(const Config& config) {
  std::vector<std::pair<std::string, const ProcessConfig*>> processes;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    processes.emplace_back(fmt::format("node[{}]", index), &config.nodes[index]);
  }
  for (std::size_t index = 0; index < config.monitors.size(); ++index) {
    processes.emplace_back(fmt::format("monitor[{}]", index), &config.monitors[index]);
  }
  return processes;
}

std::vector<KeyValue> list_addresses(const Config& config) {
  std::vector<KeyValue> addresses;
  for (const auto& [path, process] : list_processes(config)) {
    addresses.push_back({path + ".peer_address", process->peer_address});
    addresses.push_back({path + ".client_address", process->client_address});
    if (!process->http_address.empty()) addresses.push_back({path + ".http_address", process->http_address});
  }
  for (const std::string& endpoint : config.etcd.endpoints) addresses.push_back({"etcd.endpoints", endpoint});
  return addresses;
}

// Ignores letter case, as DNS and certificate name checks do.
Finding find_duplicate(const std::vector<KeyValue>& entries) {
  for (auto entry = entries.begin(); entry != entries.end(); ++entry) {
    const auto earlier = std::find_if(entries.begin(), entry, [&](const KeyValue& other) {
      return equals_ignoring_case(other.value, entry->value);
    });
    if (earlier == entry) continue;
    return KeyError{entry->key_path,
                    fmt::format(R"("{}" is already used by {})", entry->value, earlier->key_path)};
  }
  return std::nullopt;
}

Finding check_counts(const Config& config) {
  if (config.nodes.size() < 2 || config.nodes.size() > rule::kMaxMemberCount) {
    return KeyError{"node", fmt::format("expected 2 to {} [[node]] tables, got {}", rule::kMaxMemberCount,
                                        config.nodes.size())};
  }
  if (config.monitors.empty()) return KeyError{"monitor", "expected at least one [[monitor]] table"};
  if (config.etcd.endpoints.empty()) return KeyError{"etcd", "expected an [etcd] table with endpoints"};
  return std::nullopt;
}

Finding check_process_names(const Config& config) {
  std::vector<KeyValue> names{{"the administrative commands", "admin"},
                              {"the certificate authority", "ca"},
                              {"etcd's certificate", "etcd"}};
  if (config.gateway) names.push_back({"the gateways' certificate", std::string(kGatewayName)});
  for (const auto& [path, process] : list_processes(config)) names.push_back({path + ".name", process->name});
  return find_duplicate(names);
}

Finding check_user_names(const Config& config) {
  std::vector<KeyValue> names;
  for (const UserConfig& user : config.users)
    names.push_back({fmt::format("user[{}].name", names.size()), user.name});
  return find_duplicate(names);
}

// "DR" beside "dr" would be a second site, which lets a standby in the primary's site count as remote.
Finding check_site_names(const Config& config) {
  const auto processes = list_processes(config);
  for (const auto& [path, process] : processes) {
    for (const auto& [other_path, other] : processes) {
      if (other == process) break;
      if (other->site == process->site || !equals_ignoring_case(other->site, process->site)) continue;
      return KeyError{path + ".site", fmt::format(R"("{}" differs only in letter case from "{}" of {})",
                                                  process->site, other->site, other_path)};
    }
  }
  if (std::ranges::count(config.nodes, config.preferred_site, &NodeConfig::site) > 0) return std::nullopt;
  return KeyError{
      "preferred_site",
      fmt::format(R"(no node is in site "{}"{})", config.preferred_site,
                  format_suggestion(config.preferred_site, rule::get_site_names(config.get_rule_members())))};
}

Finding check_addresses(const Config& config) { return find_duplicate(list_addresses(config)); }

Finding check_data_directories(const Config& config) {
  std::vector<KeyValue> directories;
  for (const NodeConfig& node : config.nodes) {
    directories.push_back({fmt::format("node[{}].data_directory", directories.size()),
                           fmt::format("{}:{}", parse_address(node.peer_address)->host,
                                       (node.data_directory / "").lexically_normal().string())});
  }
  return find_duplicate(directories);
}

Finding check_security(const Config& config) {
  if (config.insecure || (config.tls && !config.users.empty())) return std::nullopt;
  std::vector<KeyValue> addresses = list_addresses(config);
  for (const auto& [path, process] : list_processes(config)) {
    for (const auto& [address, target] : process->routes) addresses.push_back({path + ".routes", target});
  }
  for (const KeyValue& address : addresses) {
    if (parse_address(address.value)->is_loopback()) continue;
    return KeyError{
        address.key_path,
        fmt::format(R"("{}" is not a loopback address, so a [tls] table and at least one [[user]] are )"
                    "required; to run without them, set insecure = true at the top of the file",
                    address.value)};
  }
  return std::nullopt;
}

Finding check_rules(const Config& config) {
  if (const auto rule = rule::Rule::parse(config.rule, config.get_rule_members()); !rule) {
    return KeyError{"rule", rule.error().message};
  }
  if (config.site_loss_rule.empty()) return std::nullopt;
  if (const auto rule = rule::Rule::parse(config.site_loss_rule, config.get_rule_members()); !rule) {
    return KeyError{"site_loss_rule", rule.error().message};
  }
  return std::nullopt;
}

Finding check_archives(const Config& config) {
  std::vector<KeyValue> sites;
  std::vector<KeyValue> urls;
  for (const ArchiveConfig& archive : config.archives) {
    const std::string path = fmt::format("archive[{}]", sites.size());
    const bool is_s3 = archive.url.starts_with("s3://");
    if (!is_s3 && !archive.url.starts_with("file:///")) {
      return KeyError{path + ".url", fmt::format(R"(expected file:///DIRECTORY or s3://BUCKET, got "{}")",
                                                 make_printable(archive.url))};
    }
    if (is_s3 && archive.credentials_file.empty())
      return KeyError{path + ".credentials_file", "the key is required for an s3:// location"};
    sites.push_back({path + ".site", archive.site});
    urls.push_back({path + ".url", archive.url});
  }
  const Finding duplicate_site = find_duplicate(sites);
  return duplicate_site ? duplicate_site : find_duplicate(urls);
}

Finding check_limits(const Config& config) {
  if (config.storage.max_log_bytes < config.storage.min_log_bytes) {
    return KeyError{"storage.max_log_bytes", fmt::format("{} is less than min_log_bytes ({})",
                                                         format_byte_count(config.storage.max_log_bytes),
                                                         format_byte_count(config.storage.min_log_bytes))};
  }
  return std::nullopt;
}

}  // namespace

std::optional<KeyError> find_inconsistency(const Config& config) {
  for (const auto check :
       {check_counts, check_process_names, check_user_names, check_site_names, check_addresses,
        check_data_directories, check_security, check_rules, check_archives, check_limits}) {
    if (Finding finding = check(config)) return finding;
  }
  return std::nullopt;
}

}  // namespace sitelog::config
