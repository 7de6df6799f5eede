// sitelog host-files, init, doctor and store rebuild.
#include "admin/doctor/doctor.h"
#include "admin/installation/host_files.h"
#include "admin/operations/record_setup.h"
#include "admin/sites.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {

void add_setup_commands(CLI::App& application) {
  const auto output_directory = std::make_shared<std::filesystem::path>();
  add_report_command(application, "host-files",
                     "Write each host's configuration, credentials and installation script",
                     [output_directory](const ReportOptions& options) {
                       const std::vector<std::string> names =
                           admin::write_host_files(options.config_path, *output_directory);
                       return admin::Report{
                           {{"directories", names}},
                           fmt::format("Wrote these directories in {}:\n  {}\nCopy each to its host, install "
                                       "the package there, and run the script `install` as root.\n",
                                       output_directory->string(), fmt::join(names, "\n  "))};
                     })
      .add_option("--output", *output_directory, "A new or empty directory")
      ->required()
      ->type_name("DIRECTORY");
  const auto sites = std::make_shared<std::set<std::string>>();
  add_sites_option(add_report_command(application, "init", "Create the cluster record in etcd, once",
                                      [sites](const ReportOptions& options) {
                                        const admin::ClusterClient client = options.create_client();
                                        get_or_throw(admin::check_stated_sites(
                                            client.get_config().get_rule_members(), *sites));
                                        return admin::initialize_cluster(client);
                                      }),
                   *sites);
  add_report_command(application, "doctor", "Check the layout, hosts, certificates, disks, links and etcd",
                     [](const ReportOptions& options) {
                       return config::load_config(options.config_path).map(admin::run_doctor);
                     });
}

void add_store_commands(CLI::App& application) {
  CLI::App& parent =
      *application.add_subcommand("store", "Repair the cluster record in etcd")->require_subcommand(1);
  const auto request = std::make_shared<admin::RebuildRequest>();
  CLI::App& command =
      add_report_command(parent, "rebuild", "Recreate the record from the nodes after etcd lost it",
                         [request](const ReportOptions& options) {
                           return admin::rebuild_record(options.create_client(), *request);
                         });
  add_destroyed_option(command, request->destroyed_nodes);
  command.add_flag("--accept-data-loss", request->accepts_unproven_nodes,
                   "Go on although a rebooted node's disk may have been rolled back");
  command.add_flag("--dry-run", request->is_dry_run, "Show what may be lost, but change nothing");
}

}  // namespace sitelog::cli
