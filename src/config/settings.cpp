#include "config/settings.h"

#include <algorithm>
#include <set>

#include "config/keys.h"

namespace sitelog::config {
namespace {

constexpr auto kInitialKeys = std::to_array<std::string_view>({"rule", "site_loss_rule", "preferred_site"});
// Paths, routes and HTTP addresses are host settings too; they are in tables that KeyVisitor skips.
constexpr auto kHostKeys = std::to_array<std::string_view>(
    {"storage.memory_bytes", "storage.direct_reads", "storage.min_free_bytes", "storage.local_log_bytes",
     "storage.scrub_rate", "storage.scrub_interval", "storage.assume_no_rollback", "clients.io_thread_count",
     "clients.prefetch_thread_count"});

// Calls `function(key, field, codec)` for the keys of the tables that every Config has.
template <class Function>
class KeyVisitor {
 public:
  KeyVisitor(std::string prefix, Function function) : prefix_(std::move(prefix)), function_(function) {}

  template <class Field, class Codec>
  void visit_key(std::string_view name, Field& field, const Codec& codec, Presence /*presence*/ = {}) {
    function_(prefix_ + std::string(name), field, codec);
  }
  template <class Section>
  void visit_table(std::string_view name, Section& section) {
    KeyVisitor visitor(fmt::format("{}.", name), function_);
    visit_keys(visitor, section);
  }
  template <class Section>
  void visit_table(std::string_view /*name*/, std::optional<Section>& /*section*/) {}
  template <class Section>
  void visit_tables(std::string_view /*name*/, std::vector<Section>& /*sections*/) {}

 private:
  std::string prefix_;
  Function function_;
};

// The order of the tables in the file does not matter.
template <class Section, class Describe>
std::string summarize_tables(const std::vector<Section>& sections, Describe describe_section) {
  std::set<std::string> descriptions;
  for (const Section& section : sections) descriptions.insert(describe_section(section));
  return fmt::format("[{}]", fmt::join(descriptions, ", "));
}

std::string remove_quotes(std::string text) {
  std::erase(text, '"');
  return text;
}

}  // namespace

bool is_cluster_key(std::string_view key) { return std::ranges::count(kClusterKeys, key) > 0; }

Settings list_settings(const Config& config) {
  Settings settings;
  KeyVisitor visitor("", [&](const std::string& key, const auto& field, const auto& codec) {
    if (std::ranges::count(kInitialKeys, key) == 0 && std::ranges::count(kHostKeys, key) == 0)
      settings[key] = remove_quotes(codec.encode(field));
  });
  Config sorted_config = config;
  std::ranges::sort(sorted_config.etcd.endpoints);
  visit_keys(visitor, sorted_config);
  settings["monitor"] = summarize_tables(config.monitors, [](const ProcessConfig& monitor) {
    return fmt::format("{} {} {} {}", monitor.name, monitor.site, monitor.peer_address,
                       monitor.client_address);
  });
  settings["user"] = summarize_tables(config.users, [](const UserConfig& user) {
    return fmt::format("{} {}", user.name, remove_quotes(make_role_codec().encode(user.role)));
  });
  settings["archive"] = summarize_tables(config.archives, [](const ArchiveConfig& archive) {
    return fmt::format("{} {}", archive.site, archive.url);
  });
  return settings;
}

const Settings& get_default_settings() {
  static const Settings settings = list_settings({});
  return settings;
}

Result<> set_cluster_settings(const Settings& settings, Config& config) {
  for (const auto& [key, value] : settings) {
    if (is_cluster_key(key)) continue;
    return make_error(
        R"("{}" is not a cluster setting{})", make_printable(key),
        format_suggestion(key, std::vector<std::string>(kClusterKeys.begin(), kClusterKeys.end())));
  }
  Result<> result;
  KeyVisitor visitor("", [&]<class Field>(const std::string& key, Field& field, const auto& codec) {
    const auto setting = settings.find(key);
    if (setting == settings.end()) return;
    if (const auto value = codec.decode(toml::value<std::string>(setting->second))) {
      field = static_cast<Field>(*value);
    } else {
      result = make_error("{}: {}", key, value.error().message);
    }
  });
  visit_keys(visitor, config);
  return result;
}

bool is_shorter(std::string_view left_value, std::string_view right_value) {
  // The only valid value that is not a duration is "forever".
  return parse_duration(left_value).value_or(Duration::max()) <
         parse_duration(right_value).value_or(Duration::max());
}

}  // namespace sitelog::config
