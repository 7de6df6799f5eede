// sitelog gateway: one address for clients, through every failover.
#include "base/json_log.h"
#include "base/scheduling.h"
#include "base/system.h"
#include "config/address.h"
#include "http/gateway_routes.h"
#include "http/server.h"
#include "tools/cli/commands.h"

namespace sitelog::cli {
namespace {

struct GatewayOptions {
  std::filesystem::path config_path;
  std::string listen_address;
  std::string http_address;
};

void check_listen_address(const config::Config& config, std::string_view option, const std::string& text) {
  const Result<config::Address> address = config::parse_listen_address(text);
  if (!address) throw std::runtime_error(fmt::format("{}: {}", option, address.error().message));
  if (address->is_loopback() || config.insecure || (config.tls && !config.users.empty())) return;
  throw std::runtime_error(
      fmt::format("{} {} is not a loopback address, so a [tls] table and at least one [[user]] are required; "
                  "to run without "
                  "them, set insecure = true at the top of the configuration file",
                  option, text));
}

void run_gateway(const GatewayOptions& options) {
  const config::Config config = get_or_throw(config::load_config(options.config_path));
  check_listen_address(config, "--listen", options.listen_address);
  if (!options.http_address.empty()) check_listen_address(config, "--http", options.http_address);
  if (config.tls && !exists(net::get_certificate_path(*config.tls, config::kGatewayName))) {
    throw std::runtime_error(
        fmt::format("{} is missing; set gateway.addresses, and run `sitelog certificates --name gateway`",
                    net::get_certificate_path(*config.tls, config::kGatewayName).string()));
  }
  raise_descriptor_limit();
  request_short_time_slice();
  start_json_logging(std::string(config::kGatewayName));
  try {
    gateway::Gateway gateway(config, options.listen_address);
    const http::Server http_server(
        config, {.name = std::string(config::kGatewayName), .http_address = options.http_address},
        http::make_gateway_routes(gateway, config));
    gateway.run();
  } catch (const std::exception&) {
    flush_logging();
    throw;
  }
  flush_logging();
}

}  // namespace

void add_gateway_command(CLI::App& application) {
  const auto options = std::make_shared<GatewayOptions>();
  CLI::App& command =
      *application.add_subcommand("gateway", "Run one gateway: an address for clients that hides failovers");
  add_config_option(command, options->config_path);
  command.add_option("--listen", options->listen_address, "The address for Redis clients")
      ->required()
      ->type_name("HOST:PORT");
  command.add_option("--http", options->http_address, "The address for /health, /primary and /metrics")
      ->type_name("HOST:PORT");
  command.callback([options] { run_gateway(*options); });
}

}  // namespace sitelog::cli
