#include "net/resolver_service.h"

#include <asio/post.hpp>

#include "config/address.h"

namespace sitelog::net {
namespace {

bool has_host_name(const std::string& address) {
  const auto parsed = config::parse_address(address);
  asio::error_code error;
  if (parsed) asio::ip::make_address(parsed->host, error);
  return static_cast<bool>(error);
}

}  // namespace

void ResolverService::start_lookup(const std::string& address, std::weak_ptr<void> owner,
                                   std::function<void(Endpoints)> handler) {
  const auto run_lookup = [this, address, owner = std::move(owner), handler = std::move(handler)] {
    if (owner.expired()) return;
    asio::post(io_context_, [owner, handler, endpoints = lookup_function_(address)] {
      if (const auto locked_owner = owner.lock()) handler(endpoints);
    });
  };
  // The lookup of an IP address, or of a malformed address, does not block.
  if (!has_host_name(address)) return run_lookup();
  asio::post(pools_by_address_.try_emplace(address, 1).first->second, run_lookup);
}

}  // namespace sitelog::net
