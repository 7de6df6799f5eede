#include "net/address.h"

#include <charconv>

namespace sitelog::net {

using asio::ip::tcp;

Result<Address> parse_address(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_error("address \"{}\" is not host:port", text);
  std::string_view host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (host.empty()) return make_error("address \"{}\" has no host", text);

  Address address{.host = std::string(host)};
  const auto [end, error] = std::from_chars(text.begin() + colon_index + 1, text.end(), address.port);
  if (error != std::errc{} || end != text.end()) {
    return make_error("address \"{}\" needs a port between 0 and 65535", text);
  }
  return address;
}

Result<tcp::resolver::results_type> resolve_address(std::string_view text) {
  const auto address = parse_address(text);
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
