#include "tools/backup/restored_configuration.h"

#include <spdlog/spdlog.h>

#include "admin/sites.h"
#include "consensus/record/cluster_settings.h"
#include "consensus/record/epoch_list.h"

namespace sitelog::admin {

consensus::Configuration merge_old_configurations(const consensus::ClusterRecord& record, Epoch epoch,
                                                  const consensus::ClusterRecord& newest_record) {
  std::vector configurations{&record.configuration(), &newest_record.configuration()};
  for (const consensus::EpochView& view : consensus::list_epochs(record)) {
    // The entry of the record's own epoch lacks a setting that was migrated during that epoch.
    if (view.epoch == epoch && epoch != Epoch{record.epoch()} && view.configuration != nullptr)
      configurations.push_back(view.configuration);
  }
  const std::string key(config::kPayloadRetentionKey);
  consensus::Configuration merged;
  config::Settings longest_settings;
  for (const consensus::Configuration* configuration : configurations) {
    merged.mutable_members()->MergeFrom(configuration->members());
    config::Settings settings = consensus::get_cluster_settings(*configuration);
    const std::string& retention = settings.try_emplace(key, "forever").first->second;
    if (!longest_settings.contains(key) || config::is_shorter(longest_settings[key], retention))
      longest_settings[key] = retention;
  }
  consensus::store_cluster_settings(longest_settings, merged);
  return merged;
}

Result<config::Config> make_restored_config(config::Config config,
                                            const consensus::Configuration& old_configuration,
                                            const std::set<std::string>& stated_sites) {
  std::set<std::string> old_sites;
  for (const consensus::Member& member : old_configuration.members()) old_sites.insert(member.site());
  SITELOG_RETURN_IF_ERROR(check_stated_sites(config.get_rule_members(), stated_sites, old_sites));

  const config::Settings old_settings = consensus::get_cluster_settings(old_configuration);
  const auto old_retention = old_settings.find(config::kPayloadRetentionKey);
  if (old_retention != old_settings.end() &&
      config::is_shorter(config::list_settings(config).at(old_retention->first), old_retention->second)) {
    spdlog::warn("the restored cluster has {}={} from the backups, and not the file's shorter value",
                 old_retention->first, old_retention->second);
    SITELOG_RETURN_IF_ERROR(config::set_cluster_settings({*old_retention}, config));
  }
  return config;
}

}  // namespace sitelog::admin
