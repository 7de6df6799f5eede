#include "net/address.h"

#include <netinet/tcp.h>

#include <future>

#include "config/address.h"
#include "net/name_lookup.h"

namespace sitelog::net {
namespace {

using asio::ip::tcp;

constexpr int kKeepaliveIntervalSeconds = 30;
// A client that only listens, such as a subscriber, does not notice a close during a network partition. So an
// idle connection outlasts as long a partition as one with unacknowledged data does.
constexpr int kKeepaliveProbeCount = 30;

}  // namespace

Result<Endpoints> resolve_address(std::string_view text) {
  const auto address = config::parse_listen_address(text);
  SITELOG_RETURN_IF_ERROR(address);
  const auto promise = std::make_shared<std::promise<Result<HostAddresses>>>();
  std::future<Result<HostAddresses>> future = promise->get_future();
  const LookupFallback fallback = start_lookup(
      address->host, [promise](Result<HostAddresses> result) { promise->set_value(std::move(result)); });
  const bool is_late =
      !fallback.addresses.empty() && future.wait_until(fallback.deadline) == std::future_status::timeout;
  const Result<HostAddresses> host_addresses = is_late ? fallback.addresses : future.get();
  SITELOG_RETURN_IF_ERROR(host_addresses);
  Endpoints endpoints;
  for (const asio::ip::address& entry : *host_addresses) endpoints.emplace_back(entry, address->port);
  return endpoints;
}

void prefetch_address(std::string_view text) {
  if (const auto address = config::parse_address(text)) start_lookup(address->host, nullptr);
}

Result<Acceptors> open_listener(asio::io_context& io_context, std::string_view address) {
  const Result<Endpoints> endpoints = resolve_address(address);
  SITELOG_RETURN_IF_ERROR(endpoints);
  Acceptors acceptors;
  asio::error_code error;
  for (const tcp::endpoint& endpoint : *endpoints) {
    try {
      enable_keepalive(acceptors.emplace_back(io_context, endpoint, /*reuse_addr=*/true).native_handle());
    } catch (const asio::system_error& failure) {
      error = failure.code();
      // Only an address that this host lacks is skipped. On one that is in use, another process would answer.
      if (error.value() == EADDRNOTAVAIL || error.value() == EAFNOSUPPORT) continue;
      acceptors.clear();
      break;
    }
  }
  if (acceptors.empty()) return make_error("cannot listen on {}: {}", address, error.message());
  return acceptors;
}

void enable_keepalive(int descriptor) {
  const auto set_option = [descriptor](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
}

}  // namespace sitelog::net
