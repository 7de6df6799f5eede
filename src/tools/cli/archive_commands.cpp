// sitelog archive status, set-rule, stop, start and skip.
#include "admin/operations/archive_operations.h"
#include "admin/reports/archive_status.h"
#include "tools/cli/archive_options.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

using admin::ClusterClient;
using admin::ClusterState;

void add_fixed_command(CLI::App& parent, const std::string& name, const std::string& description,
                       const consensus::ArchiveCommand& command, const std::string& result_text) {
  add_cluster_report_command(parent, name, description,
                             [=](const ClusterClient& client, const ClusterState& state) {
                               return admin::run_archive_command(client, state, command, result_text);
                             });
}

void add_rule_command(CLI::App& parent) {
  const auto site = std::make_shared<std::string>();
  CLI::App& command = add_cluster_report_command(
      parent, "set-rule", "Choose the archives that must hold log before the nodes trim it",
      [site](const ClusterClient& client, const ClusterState& state) {
        consensus::ArchiveCommand change;
        change.set_only_site(*site);
        return admin::run_archive_command(
            client, state, change,
            site->empty()
                ? "The nodes trim only log that the archives of two sites hold."
                : fmt::format("The nodes trim log that the archive of site {} holds, so its loss can "
                              "lose payloads. Undo this with `sitelog archive set-rule --two-sites`.",
                              *site));
      });
  CLI::Option_group& rule = *command.add_option_group("Rule");
  rule.add_option("--only-site", *site, "This site's archive suffices")
      ->type_name("SITE")
      ->check([](const std::string& text) { return text.empty() ? "expected the name of a site" : ""; });
  rule.add_flag("--two-sites")->description("The archives of two sites are required, which is the default");
  rule.require_option(1);
}

void add_skip_command(CLI::App& parent) {
  const auto destroyed_nodes = std::make_shared<std::set<std::string>>();
  CLI::App& command = add_cluster_report_command(
      parent, "skip", "Leave out log that no node and no location has, so that archiving continues",
      [destroyed_nodes](const ClusterClient& client, const ClusterState& state) {
        consensus::ArchiveCommand change;
        change.set_skips_unreadable_log(true);
        change.mutable_destroyed_nodes()->Add(destroyed_nodes->begin(), destroyed_nodes->end());
        return admin::run_archive_command(
            client, state, change,
            "The archive has a gap there, which no restore can cross. `sitelog archive status` shows it.");
      });
  add_destroyed_option(command, *destroyed_nodes);
}

}  // namespace

void add_archive_commands(CLI::App& application) {
  CLI::App& parent = *application.add_subcommand("archive", "Inspect or control the archive of the log")
                          ->require_subcommand(1);
  add_cluster_report_command(parent, "status",
                             "Show each archive's lag, the gaps, and the time until the disks fill",
                             [](const ClusterClient& client, const ClusterState& state) {
                               return admin::report_archive_status(state, client.get_config());
                             });
  add_archive_object_commands(parent);
  add_rule_command(parent);
  consensus::ArchiveCommand command;
  command.set_is_stopped(true);
  add_fixed_command(parent, "stop", "Stop archiving; the nodes keep new payloads on their disks", command,
                    "Archiving is stopped. Keep the [[archive]] tables and the objects: reads of trimmed "
                    "payloads still need them.");
  command.set_is_stopped(false);
  add_fixed_command(parent, "start", "Resume archiving after a stop", command,
                    "Archiving has resumed. `sitelog archive status` shows whether the stop has left a gap.");
  add_skip_command(parent);
}

}  // namespace sitelog::cli
