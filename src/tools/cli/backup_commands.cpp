// sitelog backup and restore.
#include <sys/stat.h>

#include "base/system.h"
#include "base/text.h"
#include "tools/backup/archive/archive_restore.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"
#include "tools/cli/archive_options.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

void add_backup_command(CLI::App& application) {
  const auto options = std::make_shared<admin::BackupOptions>();
  CLI::App& command = add_cluster_report_command(
      application, "backup", "Copy the data of a running cluster; repeating it copies only what is new",
      [options](const admin::ClusterClient& client, const admin::ClusterState& state) {
        return admin::create_backup(client, state, *options);
      });
  command.add_option("--to", options->directory, "The directory of this cluster's backups")
      ->required()
      ->type_name("DIR");
  command.add_option("--node", options->source, "The member to copy from (default: a standby)")
      ->type_name("NODE");
  command.add_flag("--skip-verification", options->should_skip_verification,
                   "Do not read the files of earlier backups to find damage");
  command.add_flag("--allow-stale", options->allows_stale,
                   "Back up what the source has, even if that may lack confirmed writes");
  command.add_flag("--allow-damaged-log", options->allows_damaged_log,
                   "Copy damaged frames as they are, and leave out payloads that the source has lost");
  const auto set_rate = [options](const std::string& text) {
    const Result<std::uint64_t> rate = parse_byte_count(text);
    if (!rate) throw CLI::ValidationError("--rate", rate.error().message);
    options->rate_limit = *rate;
  };
  command
      .add_option_function<std::string>(
          "--rate", set_rate, "Bytes per second, such as 100MiB; 0B is no limit (default: catch_up_rate)")
      ->type_name("SIZE");
}

struct RestoreArguments {
  admin::RestoreTarget target;
  std::filesystem::path directory;
  admin::LocationArguments locations;
  admin::ArchiveRestoreOptions archive;
};

admin::Report run_restore(const RestoreArguments& arguments, const ReportOptions& report_options) {
  raise_descriptor_limit();
  umask(S_IRWXG | S_IRWXO);
  const config::Config config = get_or_throw(config::load_config(report_options.config_path));
  if (arguments.locations.urls.empty())
    return admin::restore_backup(config, arguments.directory, arguments.target);
  return admin::restore_archive(config, admin::open_locations(arguments.locations, config.archives),
                                arguments.target, arguments.archive);
}

void add_restore_command(CLI::App& application) {
  const auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& command = add_report_command(
      application, "restore",
      "Fill one node's empty data directory from backups or the archive, to start a new cluster",
      [arguments](const ReportOptions& report_options) { return run_restore(*arguments, report_options); });
  CLI::Option_group& source = *command.add_option_group("Source");
  source.require_option(1);
  source.add_option("--from", arguments->directory, "The directory of the backups")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  CLI::Option* archive = add_archive_option(source, arguments->locations);
  command.add_option("--node", arguments->target.node_name, "The node on this host")
      ->required()
      ->type_name("NODE");
  add_sites_option(command, arguments->target.stated_sites);
  const auto set_position = [arguments](const std::string& text) {
    arguments->target.position = parse_position(text);
    if (!arguments->target.position)
      throw CLI::ValidationError("--position", fmt::format("expected <epoch>-<lsn>, got {:?}", text));
  };
  CLI::Option* position =
      command
          .add_option_function<std::string>("--position", set_position,
                                            "The last transaction to keep (default: the newest)")
          ->type_name("POSITION");
  add_time_option(command, "--time", arguments->archive.time_us, "Keep the transactions up to this time")
      ->needs(archive)
      ->excludes(position);
  command
      .add_flag("--dry-run", arguments->archive.is_dry_run,
                "Only print the transactions on each side of the cut")
      ->needs(archive);
  for (CLI::Option* option : add_access_options(command, arguments->locations, arguments->archive.branch))
    option->needs(archive);
}

}  // namespace

void add_backup_commands(CLI::App& application) {
  add_backup_command(application);
  add_restore_command(application);
}

}  // namespace sitelog::cli
