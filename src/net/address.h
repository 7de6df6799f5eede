// "host:port" addresses and listening sockets.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace sitelog::net {

struct Address {
  std::string host;  // A name or a numeric address, without brackets.
  std::uint16_t port = 0;
};

// Accepts "host:port" and "[ipv6]:port".
Result<Address> parse_address(std::string_view text);

// Blocks during the name lookup. The result is never empty.
Result<asio::ip::tcp::resolver::results_type> resolve_address(std::string_view text);

// Binds with SO_REUSEADDR and listens. Port 0 selects a free port.
Result<asio::ip::tcp::acceptor> open_listener(asio::io_context& io_context, std::string_view address);

}  // namespace sitelog::net
