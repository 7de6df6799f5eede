#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sysexits.h>

#include <csignal>
#include <exception>

#include "base/feature_level.h"
#include "base/text.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

// CLI11 reports a misspelled subcommand as a missing one, and does not say which --help applies.
std::string format_usage_error(const CLI::App& application, const CLI::ParseError& error) {
  const CLI::App* command = &application;
  std::string command_path = application.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    command_path += ' ' + command->get_name();
  }
  std::vector<std::string> subcommand_names;
  for (const CLI::App* subcommand : command->get_subcommands({})) {
    if (!subcommand->get_group().empty()) subcommand_names.push_back(subcommand->get_name());
  }
  std::string message = error.what();
  if (!subcommand_names.empty()) {
    const std::vector<std::string> arguments = command->remaining();
    if (arguments.empty()) return application.help();
    message = fmt::format("unknown command {:?}{}", arguments.front(),
                          format_suggestion(arguments.front(), subcommand_names));
  }
  return fmt::format("sitelog: {}\nRun `{} --help` for usage.\n", message, command_path);
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App application{"A replicated database log with a site-aware commit rule and a payments ledger.",
                       "sitelog"};
  application.set_version_flag("--version", get_release().name);
  application.require_subcommand(1);
  // In the order of --help.
  for (const auto add_commands :
       {add_demo_command, add_process_commands, add_gateway_command, add_certificates_command,
        add_setup_commands, add_inspection_commands, add_rule_commands, add_settings_commands,
        add_member_commands, add_upgrade_commands, add_backup_commands, add_archive_commands,
        add_store_commands, add_bench_command, add_cluster_commands, add_log_commands}) {
    add_commands(application);
  }
  try {
    application.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::Success& request) {  // --help or --version.
    return application.exit(request);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    fmt::print(stderr, "{}", format_usage_error(application, error));
    return EX_USAGE;
  }
}

}  // namespace
}  // namespace sitelog::cli

int main(int argument_count, char** arguments) try {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL, cpp-httplib and splice write without MSG_NOSIGNAL.
  spdlog::set_default_logger(spdlog::stderr_color_mt("sitelog"));
  spdlog::set_pattern("sitelog: %l: %v");
  return sitelog::cli::run_command_line(argument_count, arguments);
} catch (const std::exception& exception) {
  std::fprintf(stderr, "sitelog: %s\n", exception.what());
  return 1;
}
