#include "admin/operations/finalization.h"

#include "admin/operations/operations.h"
#include "admin/upgrade/upgrade_status.h"

namespace sitelog::admin {

Result<Report> finalize_upgrade(const ClusterClient& client, const ClusterState& state, bool is_dry_run) {
  const UpgradeStatus status = assess_upgrade(state, client.get_config());
  const FeatureLevel level = status.target.max_level;
  if (level > get_release().max_level) {
    return make_error(
        "this command is of release {}, and cannot finalize the upgrade to release {}; run that "
        "release's command",
        get_release().name, status.target.name);
  }
  Result<Report> report =
      Report{Json::object(), fmt::format("The cluster is at feature level {} already.\n", level)};
  if (level != status.level) {
    consensus::Configuration configuration = state.membership->get_configuration();
    configuration.set_feature_level(get_number(level));
    report =
        make_reconfiguration(state, configuration, fmt::format("upgrade finalize (feature level {})", level))
            .and_then([&](consensus::Operation operation) {
              operation.set_is_dry_run(is_dry_run);
              return run_operation(client, state, operation);
            });
  }
  if (report) report->json["feature_level"] = get_number(level);
  return report;
}

}  // namespace sitelog::admin
