// sitelog upgrade status and upgrade finalize.
#include "admin/operations/finalization.h"
#include "admin/upgrade/upgrade_status.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {

void add_upgrade_commands(CLI::App& application) {
  CLI::App& parent =
      *application.add_subcommand("upgrade", "Follow and finalize a rolling upgrade")->require_subcommand(1);
  add_cluster_report_command(
      parent, "status", "Show each process's release, and the next step",
      [](const admin::ClusterClient& client, admin::ClusterState state) {
        state.gateways = admin::fetch_gateways(client, state);
        return admin::report_upgrade(admin::assess_upgrade(state, client.get_config()));
      });

  const auto is_dry_run = std::make_shared<bool>(false);
  add_cluster_report_command(
      parent, "finalize", "Raise the feature level; no process can return to the old release afterwards",
      [is_dry_run](const admin::ClusterClient& client, const admin::ClusterState& state) {
        return admin::finalize_upgrade(client, state, *is_dry_run);
      })
      .add_flag("--dry-run", *is_dry_run, "Check the request and show its result, but change nothing");
}

}  // namespace sitelog::cli
