// Endpoints and listening sockets for "host:port" addresses. connector.h opens connections to them.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace sitelog::net {

using Endpoints = std::vector<asio::ip::tcp::endpoint>;
using Acceptors = std::vector<asio::ip::tcp::acceptor>;

// Blocks during the host's first lookup; see name_lookup.h. The result is never empty.
Result<Endpoints> resolve_address(std::string_view text);

// Starts the lookup of the host without waiting, so that the first lookups of several hosts overlap.
void prefetch_address(std::string_view text);

// Listens, with SO_REUSEADDR, on each address of the name that this host has, because a client may use any of
// them. Accepted sockets have enable_keepalive's options.
Result<Acceptors> open_listener(asio::io_context& io_context, std::string_view address);

// Sends a TCP keepalive probe after each 30 s without traffic, so that a stateful firewall keeps the
// connection, and closes the connection once the other host has answered none for 15 minutes.
void enable_keepalive(int descriptor);

}  // namespace sitelog::net
