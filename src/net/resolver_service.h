#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "net/address.h"

namespace sitelog::net {

// Resolves each address that has a host name on its own thread. Asio's resolver has one queue for an
// io_context, in which a lookup that times out delays all others. Not thread-safe. Destroying the io_context
// waits for the lookups that are running.
class ResolverService final : public asio::execution_context::service {
 public:
  using Endpoints = Result<asio::ip::tcp::resolver::results_type>;
  using LookupFunction = std::function<Endpoints(std::string_view address)>;

  explicit ResolverService(asio::io_context& io_context, LookupFunction lookup_function = resolve_address)
      : service(io_context), io_context_(io_context), lookup_function_(std::move(lookup_function)) {}

  // Calls `handler` from the event loop, unless `owner` has expired by then.
  void start_lookup(const std::string& address, std::weak_ptr<void> owner,
                    std::function<void(Endpoints)> handler);

  static inline asio::execution_context::id id;

 private:
  void shutdown() override { pools_by_address_.clear(); }

  asio::io_context& io_context_;
  const LookupFunction lookup_function_;
  std::map<std::string, asio::thread_pool> pools_by_address_;
};

}  // namespace sitelog::net
