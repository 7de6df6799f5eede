#include "net/address.h"

#include "config/address.h"

namespace sitelog::net {

using asio::ip::tcp;

Result<tcp::resolver::results_type> resolve_address(std::string_view text) {
  const auto address = config::parse_listen_address(text);
  if (!address) return tl::unexpected(address.error());
  asio::io_context io_context;
  asio::error_code error;
  auto endpoints =
      tcp::resolver(io_context)
          .resolve(address->host, std::to_string(address->port), tcp::resolver::numeric_service, error);
  if (error) return make_error("cannot resolve \"{}\": {}", text, error.message());
  return endpoints;
}

Result<tcp::acceptor> open_listener(asio::io_context& io_context, std::string_view address) {
  const auto endpoints = resolve_address(address);
  if (!endpoints) return tl::unexpected(endpoints.error());
  try {
    return tcp::acceptor(io_context, endpoints->begin()->endpoint(), /*reuse_addr=*/true);
  } catch (const asio::system_error& error) {
    return make_error("cannot listen on {}: {}", address, error.code().message());
  }
}

}  // namespace sitelog::net
