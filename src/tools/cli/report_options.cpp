#include "tools/cli/report_options.h"

#include "admin/operations/operations.h"

namespace sitelog::cli {

admin::ClusterClient ReportOptions::create_client() const {
  return get_or_throw(config::load_config(config_path).and_then(admin::ClusterClient::create));
}

void ReportOptions::print_report(const admin::Report& report) const {
  // A transfer id is a byte string, which need not be UTF-8.
  fmt::print("{}", is_json ? report.json.dump(-1, ' ', false, admin::Json::error_handler_t::replace) + '\n'
                           : report.text);
  if (std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write the report");
}

CLI::App& add_report_command(CLI::App& parent, const std::string& name, const std::string& description,
                             MakeReport make_report) {
  CLI::App& command = *parent.add_subcommand(name, description);
  const auto options = std::make_shared<ReportOptions>();
  add_config_option(command, options->config_path);
  command.add_flag("--json", options->is_json, "Print the report as one line of JSON");
  command.callback([options, make_report = std::move(make_report)] {
    const admin::Report report = get_or_throw(make_report(*options));
    options->print_report(report);
    if (!report.is_success) throw CLI::RuntimeError(1);
  });
  return command;
}

CLI::App& add_cluster_report_command(CLI::App& parent, const std::string& name,
                                     const std::string& description, MakeClusterReport make_report) {
  return add_report_command(parent, name, description,
                            [make_report = std::move(make_report)](const ReportOptions& options) {
                              const admin::ClusterClient client = options.create_client();
                              return make_report(client, get_or_throw(admin::fetch_current_state(client)));
                            });
}

CLI::App& add_operation_command(CLI::App& parent, const std::string& name, const std::string& description,
                                MakeOperation make_operation) {
  const auto is_dry_run = std::make_shared<bool>(false);
  CLI::App& command = add_report_command(
      parent, name, description,
      [is_dry_run, make_operation = std::move(make_operation)](const ReportOptions& options) {
        const admin::ClusterClient client = options.create_client();
        // The monitor applies the operation to its own record, even if the nodes have a later one.
        const admin::ClusterState state = get_or_throw(admin::fetch_initialized_state(client));
        consensus::Operation operation = get_or_throw(make_operation(client.get_config(), state));
        operation.set_is_dry_run(*is_dry_run);
        return admin::run_operation(client, state, operation);
      });
  command.add_flag("--dry-run", *is_dry_run, "Check the request and show its result, but change nothing");
  return command;
}

void add_destroyed_option(CLI::App& command, std::set<std::string>& names) {
  command
      .add_option("--destroyed", names,
                  "Members that will never return with their data; confirmed writes can be lost")
      ->type_name("NODE")
      ->delimiter(',');
}

}  // namespace sitelog::cli
