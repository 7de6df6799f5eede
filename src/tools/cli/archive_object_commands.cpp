// sitelog archive verify and archive transfers. They read the objects, and work without a cluster.
#include "tools/backup/archive/archive_verification.h"
#include "tools/backup/archive/transaction_json.h"
#include "tools/backup/archive/transfer_listing.h"
#include "tools/cli/archive_options.h"
#include "tools/cli/report_options.h"

namespace sitelog::cli {
namespace {

struct ObjectArguments {
  config::Config load_config() const {
    return report.config_path.empty() ? config::Config()
                                      : get_or_throw(config::load_config(report.config_path));
  }

  ReportOptions report;
  admin::LocationArguments locations;
  std::string branch;
  bool is_dry_run = false;
  admin::TransferQuery query;
  std::optional<std::int64_t> after_time_us;
};

CLI::App& add_object_command(CLI::App& parent, const std::string& name, const std::string& description,
                             ObjectArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command
      .add_option("--config", arguments.report.config_path,
                  "The cluster's TOML file, for its [[archive]] tables")
      ->type_name("FILE");
  add_archive_option(command, arguments.locations);
  add_access_options(command, arguments.locations, arguments.branch);
  return command;
}

void add_verify_command(CLI::App& parent) {
  const auto arguments = std::make_shared<ObjectArguments>();
  CLI::App& command = add_object_command(
      parent, "verify", "Read every object, and repair a missing or altered one from the other site",
      *arguments);
  command.add_flag("--dry-run", arguments->is_dry_run, "Repair nothing");
  command.add_flag("--json", arguments->report.is_json, "Print the report as one line of JSON");
  command.callback([arguments] {
    const admin::Report report = admin::verify_archive(arguments->load_config(), arguments->locations,
                                                       arguments->branch, !arguments->is_dry_run);
    arguments->report.print_report(report);
    if (!report.is_success) throw CLI::RuntimeError(1);
  });
}

void print_transfers(const ObjectArguments& arguments) {
  const archive::Locations locations =
      admin::open_locations(arguments.locations, arguments.load_config().archives);
  admin::ArchivedHistory history(locations, admin::choose_branch(locations, arguments.branch));
  const auto print_transfer = [&](const admin::Json& transaction, const admin::Json& change) {
    admin::Report line;
    if (arguments.report.is_json) {
      line.json = change;
      line.json.update({{"position", transaction.at("position")}, {"time", transaction.at("time")}});
    } else {
      line.text = admin::format_change(transaction, change) + '\n';
    }
    arguments.report.print_report(line);
  };
  const std::vector<std::string> omissions = admin::list_transfers(history, arguments.query, print_transfer);
  if (!omissions.empty())
    throw std::runtime_error(fmt::format("the list can be incomplete: {}", fmt::join(omissions, "; ")));
}

void add_transfers_command(CLI::App& parent) {
  const auto arguments = std::make_shared<ObjectArguments>();
  CLI::App& command = add_object_command(
      parent, "transfers", "List the archived transfers of a time range, or of one id", *arguments);
  admin::TransferQuery& query = arguments->query;
  CLI::Option* since = add_time_option(command, "--since", query.start_time_us, "The first time to include");
  add_time_option(command, "--after", arguments->after_time_us,
                  "The last time to leave out, as for `restore --time`")
      ->excludes(since);
  add_time_option(command, "--until", query.end_time_us, "The last time to include");
  command.add_option("--id", query.id, "Only this transfer; a time range shortens the search")
      ->type_name("ID");
  command.add_flag("--payloads", query.has_payloads, "Include each payload, in Base64");
  command.add_flag("--json", arguments->report.is_json, "Print each transfer as one line of JSON");
  command.callback([arguments] {
    if (arguments->after_time_us) arguments->query.start_time_us = *arguments->after_time_us + 1;
    if (arguments->query.start_time_us > arguments->query.end_time_us.value_or(INT64_MAX))
      throw CLI::ValidationError("--until", "it precedes the start of the range");
    print_transfers(*arguments);
  });
}

}  // namespace

void add_archive_object_commands(CLI::App& parent) {
  add_verify_command(parent);
  add_transfers_command(parent);
}

}  // namespace sitelog::cli
