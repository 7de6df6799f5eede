#include "base/json_log.h"
#include "base/system.h"
#include "cli/command.h"
#include "config/config.h"
#include "http/monitor_routes.h"
#include "monitor/monitor_process.h"

namespace sitelog::cli {
namespace {

struct MonitorOptions {
  std::filesystem::path config_path;
  std::string name;
};

void run_monitor(const MonitorOptions& options) {
  const config::Config config = get_or_throw(config::load_config(options.config_path));
  const config::ProcessConfig& monitor_config = *get_or_throw(config.find_monitor(options.name));
  raise_descriptor_limit();
  start_json_logging(options.name);
  monitor::MonitorProcess process(config, options.name);
  const http::Server http_server(
      config, monitor_config, http::make_monitor_routes(process, config, options.name, options.config_path));
  process.run();
}

void add_commands(CLI::App& application) {
  const auto options = std::make_shared<MonitorOptions>();
  CLI::App* command =
      application.add_subcommand("monitor", "Run one monitor: failover and Sentinel discovery");
  command->add_option("--config", options->config_path, "The cluster's TOML file")->required();
  command->add_option("--name", options->name, "The monitor's name in that file")->required();
  command->callback([options] { run_monitor(*options); });
}

const CommandRegistration kRegistration(21, add_commands);

}  // namespace
}  // namespace sitelog::cli
