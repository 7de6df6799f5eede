// sitelog node and monitor: the long-running processes.
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "base/json_log.h"
#include "base/resource_limits.h"
#include "base/scheduling.h"
#include "base/system.h"
#include "base/text.h"
#include "config/config.h"
#include "config/resource_share.h"
#include "http/monitor_routes.h"
#include "http/node_routes.h"
#include "monitor/monitor_process.h"
#include "node/node.h"
#include "node/storage/storage_options.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

constexpr Duration kOpenRetryDelay = std::chrono::seconds(1);

constexpr unsigned kErrorOutputTimeoutSeconds = 5;

struct ProcessOptions {
  std::filesystem::path config_path;
  std::string name;
};

// A new or rebuilt data directory needs some disk space to open, so this waits while the disk is full.
std::unique_ptr<node::Node> open_node(const config::Config& config, const config::NodeConfig& node_config) {
  std::optional<http::Server> full_disk_http_server;
  while (true) {
    try {
      return std::make_unique<node::Node>(config, node_config);
    } catch (const std::runtime_error& exception) {
      if (convert_exception(exception).code != ErrorCode::kNoSpace) throw;
      spdlog::error("waiting for disk space to start: {}", exception.what());
      if (!full_disk_http_server) {
        full_disk_http_server.emplace(config, node_config,
                                      http::make_full_disk_routes(config, node_config, exception.what()));
      }
    }
    std::this_thread::sleep_for(kOpenRetryDelay);
  }
}

void run_until_stopped(const config::Config& config, const config::NodeConfig& node_config) try {
  request_short_time_slice();
  for (auto exit = node::Node::Exit::kRestart; exit != node::Node::Exit::kStop;) {
    const std::unique_ptr<node::Node> node = open_node(config, node_config);
    const http::Server http_server(config, node_config, http::make_node_routes(*node, config, node_config));
    exit = node->run();
  }
} catch (const std::bad_alloc&) {
  throw std::runtime_error(
      fmt::format("cannot allocate memory; storage.memory_bytes is {}, and this process may use {}",
                  format_byte_count(config.storage.memory_bytes.value_or(0)),
                  format_rounded_byte_count(get_resource_limits().memory_bytes)));
}

void run_node(const config::Config& file_config, const ProcessOptions& options) {
  config::Config config = file_config;
  const config::NodeConfig& node_config = *get_or_throw(config.find_node(options.name));
  if (!config.storage.memory_bytes) {
    config.storage.memory_bytes =
        node::choose_memory_bytes(config::compute_resource_share(config, node_config).memory_bytes);
    spdlog::info("chose storage.memory_bytes={}", format_byte_count(*config.storage.memory_bytes));
  }
  run_until_stopped(config, node_config);
}

void run_monitor(const config::Config& config, const ProcessOptions& options) {
  const config::ProcessConfig& monitor_config = *get_or_throw(config.find_monitor(options.name));
  monitor::MonitorProcess process(config, options.name);
  const http::Server http_server(
      config, monitor_config, http::make_monitor_routes(process, config, options.name, options.config_path));
  process.run();
}

void add_process_command(CLI::App& application, const std::string& name, const std::string& description,
                         void (*run_process)(const config::Config&, const ProcessOptions&)) {
  const auto options = std::make_shared<ProcessOptions>();
  CLI::App& command = *application.add_subcommand(name, description);
  add_config_option(command, options->config_path);
  command.add_option("--name", options->name, fmt::format("The {}'s name in that file", name))->required();
  command.callback([options, run_process] {
    raise_descriptor_limit();
    umask(S_IRWXG | S_IRWXO);
    start_json_logging(options->name);
    try {
      run_process(get_or_throw(config::load_config(options->config_path)), *options);
      flush_logging();
    } catch (const std::exception&) {
      flush_logging();
      alarm(kErrorOutputTimeoutSeconds);  // Ends the process if main() blocks while it prints the error.
      throw;
    }
  });
}

}  // namespace

void add_process_commands(CLI::App& application) {
  add_process_command(application, "node", "Run one node: a primary or a standby", run_node);
  add_process_command(application, "monitor", "Run one monitor: failover and Sentinel discovery",
                      run_monitor);
}

}  // namespace sitelog::cli
