#include "admin/reports/setting_differences.h"

#include <map>

#include "base/feature_level.h"
#include "consensus/health/payload_copies.h"
#include "consensus/record/cluster_settings.h"

namespace sitelog::admin {
namespace {

using ProcessesByValue = std::map<std::string, std::vector<std::string>>;

// A node listens on the addresses of its file, while peers and clients are sent to those of the record.
config::Settings list_addresses(const consensus::Member& member) {
  return {{member.name() + ".peer_address", member.peer_address()},
          {member.name() + ".client_address", member.client_address()}};
}

std::map<std::string, ProcessesByValue> collect_file_values(const consensus::ClusterView& view) {
  std::map<std::string, ProcessesByValue> values_by_key;
  const auto add_process = [&](const auto& process) {
    if (!process.is_reachable() || !process.status().has_file_settings()) return;
    const consensus::FileSettings& file = process.status().file_settings();
    config::Settings settings = consensus::expand_file_settings(file);
    // Release 0.4.0 does not report its tables, which would read as a file without any.
    if (process.status().release().max_level() < get_number(FeatureLevel::kVerifiedCopies))
      settings.erase(std::string(consensus::kArchiveTablesKey));
    if (file.has_member()) settings.merge(list_addresses(file.member()));
    for (const auto& [key, value] : settings) values_by_key[key][value].push_back(process.name());
  };
  std::ranges::for_each(view.nodes(), add_process);
  std::ranges::for_each(view.monitors(), add_process);
  return values_by_key;
}

std::string format_values(const ProcessesByValue& values) {
  std::vector<std::string> parts;
  for (const auto& [value, names] : values)
    parts.push_back(fmt::format(R"("{}" on {})", value, fmt::join(names, ", ")));
  return fmt::to_string(fmt::join(parts, "; "));
}

}  // namespace

Json report_setting_differences(const ClusterState& state) {
  const consensus::Configuration& configuration = state.view.record().configuration();
  config::Settings record_values = consensus::get_cluster_settings(configuration);
  for (const consensus::Member& member : configuration.members()) record_values.merge(list_addresses(member));

  Json differences = Json::array();
  for (auto& [key, values] : collect_file_values(state.view)) {
    const bool is_in_record = record_values.contains(key);
    if (is_in_record) values.erase(record_values.at(key));
    if (values.size() < (is_in_record ? 1 : 2)) continue;
    const std::string message =
        is_in_record ? fmt::format(R"({} is "{}" in the cluster record, which decides, but the file has {})",
                                   key, record_values.at(key), format_values(values))
                     : fmt::format("the configuration files disagree on {}: {}", key, format_values(values));
    differences.push_back({{"key", key},
                           {"record_value", is_in_record ? Json(record_values.at(key)) : Json()},
                           {"file_values", values},
                           {"message", message}});
  }
  return differences;
}

}  // namespace sitelog::admin
