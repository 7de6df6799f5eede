// What the administrative commands share: --config, --json and the exit status.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "admin/cluster_state.h"
#include "admin/report.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {

struct ReportOptions {
  admin::ClusterClient create_client() const;
  void print_report(const admin::Report& report) const;

  std::filesystem::path config_path;
  bool is_json = false;
};

using MakeReport = std::function<Result<admin::Report>(const ReportOptions&)>;
using MakeClusterReport =
    std::function<Result<admin::Report>(const admin::ClusterClient&, const admin::ClusterState&)>;
using MakeOperation =
    std::function<Result<consensus::Operation>(const config::Config&, const admin::ClusterState&)>;

// Adds a subcommand with --config and --json that prints a report, and exits with status 1 unless it is a
// success.
CLI::App& add_report_command(CLI::App& parent, const std::string& name, const std::string& description,
                             MakeReport make_report);

// The same, for a report that needs the cluster record.
CLI::App& add_cluster_report_command(CLI::App& parent, const std::string& name,
                                     const std::string& description, MakeClusterReport make_report);

// The same, with --dry-run, for a change that the active monitor performs.
CLI::App& add_operation_command(CLI::App& parent, const std::string& name, const std::string& description,
                                MakeOperation make_operation);

// --destroyed, which is repeatable and takes comma-separated names.
void add_destroyed_option(CLI::App& command, std::set<std::string>& names);

}  // namespace sitelog::cli
