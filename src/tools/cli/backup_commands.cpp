// sitelog backup and restore.
#include <sys/stat.h>

#include "base/system.h"
#include "base/text.h"
#include "tools/backup/backup.h"
#include "tools/backup/restore.h"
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

void add_restore_command(CLI::App& application) {
  const auto options = std::make_shared<admin::RestoreOptions>();
  CLI::App& command = add_report_command(
      application, "restore", "Fill one node's empty data directory from backups, to start a new cluster",
      [options](const ReportOptions& report_options) {
        raise_descriptor_limit();
        umask(S_IRWXG | S_IRWXO);
        return admin::restore_backup(get_or_throw(config::load_config(report_options.config_path)), *options);
      });
  command.add_option("--from", options->directory, "The directory of the backups")
      ->required()
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  command.add_option("--node", options->node_name, "The node on this host")->required()->type_name("NODE");
  add_sites_option(command, options->stated_sites);
  const auto set_position = [options](const std::string& text) {
    options->position = parse_position(text);
    if (!options->position)
      throw CLI::ValidationError("--position", fmt::format("expected <epoch>-<lsn>, got {:?}", text));
  };
  command
      .add_option_function<std::string>(
          "--position", set_position, "The last transaction to keep (default: the newest backup's position)")
      ->type_name("POSITION");
}

}  // namespace

void add_backup_commands(CLI::App& application) {
  add_backup_command(application);
  add_restore_command(application);
}

}  // namespace sitelog::cli
