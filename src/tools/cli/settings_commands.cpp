// sitelog settings show and settings set.
#include <unistd.h>

#include <iostream>

#include "admin/operations/operations.h"
#include "admin/operations/settings.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

using admin::ClusterClient;
using admin::ClusterState;

struct SetOptions {
  std::vector<std::string> assignments;
  bool is_dry_run = false;
  bool is_erasure_accepted = false;
};

Result<> ask_for_confirmation(const admin::Report& erasure) {
  fmt::print(stderr, "{}", erasure.text);
  if (isatty(STDIN_FILENO) == 0)
    return make_error(
        "nothing was changed; to confirm this, run `sitelog settings set` with --erase-payloads");
  fmt::print(stderr, R"(Type "erase" to confirm: )");
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "erase") return make_error("nothing was changed");
  return {};
}

Result<admin::Report> change_settings(const ClusterClient& client, const ClusterState& state,
                                      const SetOptions& options) {
  consensus::Operation operation = get_or_throw(admin::make_settings_change(state, options.assignments));
  operation.set_is_dry_run(options.is_dry_run);
  const std::optional<admin::Report> erasure = get_or_throw(admin::preview_erasure(client, state, operation));
  const bool should_ask = erasure && !options.is_dry_run && !options.is_erasure_accepted;
  if (should_ask) SITELOG_RETURN_IF_ERROR(ask_for_confirmation(*erasure));

  admin::Report report = get_or_throw(admin::run_operation(client, state, operation));
  report.json["erased_payloads"] = erasure ? erasure->json : admin::Json();
  if (erasure && !should_ask) report.text += erasure->text;
  return report;
}

}  // namespace

void add_settings_commands(CLI::App& application) {
  CLI::App& parent =
      *application.add_subcommand("settings", "Show or change the settings in the cluster record")
           ->require_subcommand(1);
  add_cluster_report_command(
      parent, "show", "List the cluster settings, and the differences between the hosts' files",
      [](const ClusterClient&, const ClusterState& state) { return admin::report_settings(state); });

  const auto options = std::make_shared<SetOptions>();
  CLI::App& command =
      add_cluster_report_command(parent, "set", "Change cluster settings online",
                                 [options](const ClusterClient& client, const ClusterState& state) {
                                   return change_settings(client, state, *options);
                                 });
  command.add_option("SETTING", options->assignments, "Such as storage.payload_retention=90d")
      ->required()
      ->type_name("KEY=VALUE");
  command.add_flag("--dry-run", options->is_dry_run,
                   "Show the result and what it would erase, but change nothing");
  command.add_flag("--erase-payloads", options->is_erasure_accepted, "Shorten the retention without asking");
}

}  // namespace sitelog::cli
