// Host name lookups through the system's resolver, shared by the whole process. Every function is
// thread-safe.
//
// Invariants:
// - A host has at most one lookup in progress, on a thread of its own, so a slow one delays no other host.
// - A host's last addresses are kept until a name server answers with other addresses, or that there are
// none.
//   So only the first lookup of a host can delay a caller by more than kMaxRefreshWait.
#pragma once

#include <asio/ip/address.hpp>
#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"

namespace sitelog::net {

// A name server that works answers within this time, so a changed address is used at once.
inline constexpr std::chrono::milliseconds kMaxRefreshWait{50};

using HostAddresses = std::vector<asio::ip::address>;

// What to use if the lookup has not finished at `deadline`. Without `addresses`, the caller has to wait.
struct LookupFallback {
  HostAddresses addresses;
  TimePoint deadline = TimePoint::max();
};

// Starts a lookup of `host`, or joins the one in progress. `on_finished` may be null. It runs on the lookup's
// thread, or within this call if `host` is an IP address, and gets distinct addresses, at least one.
LookupFallback start_lookup(const std::string& host, std::function<void(Result<HostAddresses>)> on_finished);

// For tests: replaces getaddrinfo, or restores it if `function` is null, and forgets every host.
using LookupFunction = std::function<HostAddresses(const std::string& host, asio::error_code& error)>;
void set_lookup_function(LookupFunction function);

}  // namespace sitelog::net
