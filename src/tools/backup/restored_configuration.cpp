#include "tools/backup/restored_configuration.h"

#include "admin/sites.h"
#include "consensus/record/cluster_settings.h"

namespace sitelog::admin {

Result<config::Config> make_restored_config(config::Config config,
                                            const consensus::Configuration& old_configuration,
                                            const std::set<std::string>& stated_sites) {
  std::set<std::string> old_sites;
  for (const consensus::Member& member : old_configuration.members()) old_sites.insert(member.site());
  SITELOG_RETURN_IF_ERROR(check_stated_sites(config.get_rule_members(), stated_sites, old_sites));

  const config::Settings old_settings = consensus::get_cluster_settings(old_configuration);
  const auto old_retention = old_settings.find(config::kPayloadRetentionKey);
  if (old_retention != old_settings.end() &&
      config::is_shorter(config::list_settings(config).at(old_retention->first), old_retention->second))
    SITELOG_RETURN_IF_ERROR(config::set_cluster_settings({*old_retention}, config));
  return config;
}

}  // namespace sitelog::admin
