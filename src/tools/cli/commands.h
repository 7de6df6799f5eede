// The subcommands of `sitelog`. A callback reports failure by throwing: main() prints the message of a
// std::exception and exits with status 1, and exits silently with the status of a CLI::RuntimeError.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <set>

namespace sitelog::cli {

void add_demo_command(CLI::App& application);
void add_process_commands(CLI::App& application);  // node, monitor
void add_gateway_command(CLI::App& application);
void add_certificates_command(CLI::App& application);
void add_setup_commands(CLI::App& application);       // init, doctor
void add_inspection_commands(CLI::App& application);  // status, verify, history, audit
void add_rule_commands(CLI::App& application);
void add_settings_commands(CLI::App& application);
void add_member_commands(CLI::App& application);  // switchover, promote, member, replay
void add_upgrade_commands(CLI::App& application);
void add_backup_commands(CLI::App& application);  // backup, restore
void add_archive_commands(CLI::App& application);
void add_store_commands(CLI::App& application);
void add_bench_command(CLI::App& application);
void add_cluster_commands(CLI::App& application);
void add_log_commands(CLI::App& application);

// For CLI::Option::check. CLI11 wraps a negative value of a 64-bit unsigned option around.
inline std::string check_not_negative(const std::string& text) {
  return text.starts_with('-') ? "expected a number of at least 0, got " + text : "";
}

inline void add_config_option(CLI::App& command, std::filesystem::path& path) {
  command.add_option("--config", path, "The cluster's TOML file")->required()->type_name("FILE");
}

inline void add_sites_option(CLI::App& command, std::set<std::string>& sites) {
  command.add_option("--sites", sites, "The sites that have nodes; required if there are more than two")
      ->type_name("SITE")
      ->delimiter(',');
}

}  // namespace sitelog::cli
