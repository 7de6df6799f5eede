#include "consensus/record/cluster_settings.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/mutation.h"
#include "base/timing.h"
#include "consensus/record/record.h"

namespace sitelog::consensus {
namespace {

// A monitor must be able to tell a node that has missed a status within `silence_timeout`.
constexpr int kHeartbeatsPerSilenceTimeout = 3;

using SettingList = google::protobuf::RepeatedPtrField<Setting>;

config::Settings decode_settings(const SettingList& list) {
  config::Settings settings;
  for (const Setting& setting : list) settings[setting.key()] = setting.value();
  return settings;
}

SettingList encode_settings(const config::Settings& settings) {
  SettingList list;
  for (const auto& [key, value] : settings) {
    Setting& setting = *list.Add();
    setting.set_key(key);
    setting.set_value(value);
  }
  return list;
}

config::Settings select_cluster_settings(config::Settings settings) {
  std::erase_if(settings, [](const auto& entry) { return !config::is_cluster_key(entry.first); });
  return settings;
}

}  // namespace

config::Settings get_cluster_settings(const Configuration& configuration) {
  return select_cluster_settings(decode_settings(configuration.settings()));
}

void store_cluster_settings(const config::Settings& settings, Configuration& configuration) {
  config::Settings merged_settings = select_cluster_settings(settings);
  merged_settings.merge(decode_settings(configuration.settings()));
  *configuration.mutable_settings() = encode_settings(merged_settings);
}

void apply_cluster_settings(const Configuration& configuration, config::Config& config) {
  config.storage.payload_retention.reset();
  if (is_mutated("keep_file_settings")) return;
  const config::Settings settings = get_cluster_settings(configuration);
  if (const Result<> result = config::set_cluster_settings(settings, config); !result)
    spdlog::error("ignoring a setting of the cluster record: {}", result.error().message);
  config::TimeoutConfig& timeouts = config.timeouts;
  if (!settings.contains(config::kSilenceTimeoutKey)) timeouts.silence_timeout = timeouts.failure_timeout;
  timeouts.heartbeat_interval =
      std::min({timeouts.heartbeat_interval, timeouts.failure_timeout / kMissedHeartbeatLimit,
                timeouts.silence_timeout / kHeartbeatsPerSilenceTimeout});
}

FileSettings make_file_settings(const config::Config& config, const std::string& process_name) {
  config::Settings settings = config::list_settings(config);
  std::erase_if(settings, [](const auto& entry) {
    return config::get_default_settings().at(entry.first) == entry.second;
  });
  FileSettings file;
  *file.mutable_settings() = encode_settings(settings);
  if (const auto node = config.find_node(process_name)) *file.mutable_member() = make_member(**node);
  return file;
}

config::Settings expand_file_settings(const FileSettings& file) {
  config::Settings settings = decode_settings(file.settings());
  settings.insert(config::get_default_settings().begin(), config::get_default_settings().end());
  return settings;
}

std::optional<ClusterRecord> migrate_cluster_settings(
    const ClusterRecord& record, const FileSettings& monitor_file,
    const std::function<const FileSettings*(const std::string& name)>& find_member_file) {
  const Configuration& configuration = record.configuration();
  const auto is_migrated = [&](std::string_view key) {
    return key == config::kSilenceTimeoutKey ||
           std::ranges::count(configuration.settings(), key, &Setting::key) != 0;
  };
  if (std::ranges::all_of(config::kClusterKeys, is_migrated) || record.fence_epoch() != record.epoch() ||
      !std::ranges::all_of(configuration.members(), find_member_file, &Member::name)) {
    return std::nullopt;
  }
  config::Settings longest_settings = select_cluster_settings(expand_file_settings(monitor_file));
  longest_settings.erase(std::string(config::kPayloadRetentionKey));  // It has never applied to a monitor.
  for (const Member& member : configuration.members()) {
    for (const auto& [key, value] :
         select_cluster_settings(expand_file_settings(*find_member_file(member.name())))) {
      std::string& longest_value = longest_settings.try_emplace(key, value).first->second;
      if (config::is_shorter(longest_value, value)) longest_value = value;
    }
  }
  longest_settings.erase(std::string(config::kSilenceTimeoutKey));
  config::Settings settings = get_cluster_settings(configuration);
  settings.merge(longest_settings);
  ClusterRecord migrated_record = record;
  migrated_record.set_version(record.version() + 1);
  store_cluster_settings(settings, *migrated_record.mutable_configuration());
  return migrated_record;
}

std::string find_site_conflict(const Configuration& configuration, const FileSettings& file) {
  const auto member = std::ranges::find(configuration.members(), file.member().name(), &Member::name);
  if (member == configuration.members().end() || member->site() == file.member().site() ||
      is_mutated("ignore_site_conflict"))
    return "";
  return fmt::format(
      R"(its file has site = "{0}", but the cluster record has "{1}"; correct the file and restart it, or, if )"
      "it has moved: sitelog member set {2} --site {0}",
      file.member().site(), member->site(), member->name());
}

}  // namespace sitelog::consensus
