#include "base/system.h"
#include "cli/command.h"
#include "config/config.h"
#include "monitor/monitor_process.h"

namespace sitelog::cli {
namespace {

struct MonitorOptions {
  std::filesystem::path config_path;
  std::string name;
};

void add_commands(CLI::App& application) {
  const auto options = std::make_shared<MonitorOptions>();
  CLI::App* command =
      application.add_subcommand("monitor", "Run one monitor: failover and Sentinel discovery");
  command->add_option("--config", options->config_path, "The cluster's TOML file")->required();
  command->add_option("--name", options->name, "The monitor's name in that file")->required();
  command->callback([options] {
    raise_descriptor_limit();
    monitor::MonitorProcess(get_or_throw(config::load_config(options->config_path)), options->name).run();
  });
}

const CommandRegistration kRegistration(21, add_commands);

}  // namespace
}  // namespace sitelog::cli
