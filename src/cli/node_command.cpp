#include <sys/stat.h>

#include "base/json_log.h"
#include "base/system.h"
#include "cli/command.h"
#include "config/config.h"
#include "http/node_routes.h"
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
  start_json_logging(options.name);
  while (true) {
    node::Node node(config, node_config);
    const http::Server http_server(config, node_config, http::make_node_routes(node));
    if (node.run() == node::Node::Exit::kStop) return;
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
