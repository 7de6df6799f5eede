// sitelog status, verify, history and audit: reports that change nothing.
#include <unistd.h>

#include <thread>

#include "admin/reports/audit.h"
#include "admin/reports/history.h"
#include "admin/reports/status.h"
#include "admin/reports/trimmed_log_check.h"
#include "admin/reports/verify.h"
#include "admin/reports/view_check.h"
#include "admin/upgrade/upgrade_status.h"
#include "base/text.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

using admin::ClusterClient;
using admin::ClusterState;

constexpr std::chrono::seconds kWatchInterval{1};
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

void add_status_command(CLI::App& application) {
  const auto is_watching = std::make_shared<bool>(false);
  add_report_command(application, "status",
                     "Show the primary, the rule and each node's lag; exit with 1 unless writes are accepted",
                     [is_watching](const ReportOptions& options) {
                       const ClusterClient client = options.create_client();
                       while (true) {
                         ClusterState state = get_or_throw(admin::fetch_checked_state(client));
                         state.node_errors = admin::fetch_node_errors(client, state);
                         state.gateways = admin::fetch_gateways(client, state);
                         admin::Report report =
                             admin::report_status(state, client.get_config(), options.config_path);
                         if (!*is_watching) return report;
                         report.text = isatty(STDOUT_FILENO) != 0 ? std::string(kClearScreen) + report.text
                                                                  : report.text + '\n';
                         options.print_report(report);
                         std::this_thread::sleep_for(kWatchInterval);
                       }
                     })
      .add_flag("--watch", *is_watching, "Repeat every second until interrupted");
}

void add_verify_command(CLI::App& application) {
  const auto timeout = std::make_shared<std::string>("10m");
  const auto allows_damaged_log = std::make_shared<bool>();
  CLI::App& command = add_cluster_report_command(
      application, "verify", "Compare all replicas at one position and check that money is conserved",
      [timeout, allows_damaged_log](const ClusterClient& client, const ClusterState& state) {
        const Duration duration = parse_duration(*timeout).value();
        const std::vector<admin::ReplicaDigest> replicas =
            admin::fetch_digests(client, state.view.record().configuration(), duration, *allows_damaged_log);
        admin::Report report = admin::compare_digests(replicas);
        admin::add_trimmed_log_check(client, replicas, duration, *allows_damaged_log, report);
        return report;
      });
  command.add_flag("--allow-damaged-log", *allows_damaged_log,
                   "Omit the frames that are damaged on every member");
  command.add_option("--timeout", *timeout, "Time that a node may take to read all its data")
      ->type_name("DURATION")
      ->check([](const std::string& text) {
        const Result<Duration> duration = parse_duration(text);
        return duration ? "" : duration.error().message;
      })
      ->capture_default_str();
}

void add_audit_command(CLI::App& application) {
  const auto transfer_id = std::make_shared<std::string>();
  add_cluster_report_command(application, "audit",
                             "Show the rule and the standbys that confirmed one transfer",
                             [transfer_id](const ClusterClient& client, const ClusterState& state) {
                               return admin::run_audit(client, state, *transfer_id);
                             })
      .add_option("ID", *transfer_id, "The transfer's id")
      ->required();
}

}  // namespace

void add_inspection_commands(CLI::App& application) {
  add_status_command(application);
  add_verify_command(application);
  add_cluster_report_command(application, "history", "List every epoch with its time, cause and rule",
                             admin::run_history);
  add_audit_command(application);
}

}  // namespace sitelog::cli
