#include <fmt/format.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <exception>

#include "cli/command.h"

int main(int argument_count, char** arguments) try {
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(spdlog::stderr_color_mt("sitelog"));

  CLI::App application{"A replicated database log with a site-aware commit rule and a payments ledger.",
                       "sitelog"};
  application.set_version_flag("--version", SITELOG_VERSION);
  application.require_subcommand(1);
  for (const auto& [help_order, add_commands] : sitelog::cli::get_command_registry())
    add_commands(application);
  CLI11_PARSE(application, argument_count, arguments);
  return 0;
} catch (const std::exception& exception) {
  std::fprintf(stderr, "sitelog: %s\n", exception.what());
  return 1;
}
