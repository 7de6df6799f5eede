// Name lookup and listening sockets for "host:port" addresses.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <string_view>

#include "base/result.h"

namespace sitelog::net {

// Blocks during the name lookup. The result is never empty.
Result<asio::ip::tcp::resolver::results_type> resolve_address(std::string_view text);

// Binds with SO_REUSEADDR and listens.
Result<asio::ip::tcp::acceptor> open_listener(asio::io_context& io_context, std::string_view address);

}  // namespace sitelog::net
