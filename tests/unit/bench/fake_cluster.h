#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <list>
#include <thread>

#include "config/config.h"
#include "net/accept_loop.h"
#include "support/in_memory_ledger.h"
#include "support/reserved_address.h"

namespace sitelog::bench {

// A monitor and two nodes on loopback, in one thread. The nodes share one real ledger.
class FakeCluster {
 public:
  using Request = test_support::InMemoryLedger::Request;
  // Answers a data command on the cluster's thread. An empty reply closes the connection.
  using Interceptor = std::function<std::string(FakeCluster& cluster, const Request& request)>;

  explicit FakeCluster(Interceptor interceptor);
  ~FakeCluster();

  config::Config make_config() const;

  // These two are for the interceptor.
  std::string run_request(const Request& request) { return ledger_.run_request(request).bytes; }
  // The former primary then stays connected but silent, as a paused process does.
  void fail_over() { ++epoch_; }

 private:
  struct Session;
  static constexpr std::size_t kMonitorIndex = 2;

  void read_requests(const std::shared_ptr<Session>& session);
  std::string answer_request(Session& session, const Request& request);

  Interceptor interceptor_;
  test_support::InMemoryLedger ledger_;
  std::size_t epoch_ = 0;  // The primary's index is epoch_ % 2.
  std::array<test_support::ReservedAddress, 3> addresses_;
  asio::io_context io_context_;
  std::list<net::AcceptLoop> accept_loops_;
  std::thread thread_;
};

}  // namespace sitelog::bench
