#include <sys/stat.h>

#include "base/system.h"
#include "cli/command.h"
#include "config/config.h"
#include "node/node.h"

namespace sitelog::cli {
namespace {

struct NodeOptions {
  std::filesystem::path config_path;
  std::string name;
};

void run_node(const NodeOptions& options) {
  const config::Config config = get_or_throw(config::load_config(options.config_path));
  const config::NodeConfig& node_config = *get_or_throw(config.find_node(options.name));
  raise_descriptor_limit();
  umask(S_IRWXG | S_IRWXO);
  while (node::Node(config, node_config).run() == node::Node::Exit::kRestart) {
  }
}

void add_commands(CLI::App& application) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App* command = application.add_subcommand("node", "Run one node: a primary or a standby");
  command->add_option("--config", options->config_path, "The cluster's TOML file")->required();
  command->add_option("--name", options->name, "The node's name in that file")->required();
  command->callback([options] { run_node(*options); });
}

const CommandRegistration kRegistration(20, add_commands);

}  // namespace
}  // namespace sitelog::cli
