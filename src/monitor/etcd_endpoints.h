#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "net/tls/tls.h"

namespace sitelog::monitor {

struct EndpointResult {
  enum class Stage : std::uint8_t {
    kNotConnected,  // No process accepted the connection.
    kNotSent,
    kSent,  // etcd may have executed the request.
    kAnswered,
  };

  std::size_t endpoint_index = 0;
  Stage stage = Stage::kNotSent;
  int http_status = 0;
  std::string text;  // The response's body at kAnswered, and the reason for the failure otherwise.
  Duration latency{};
};

// Runs HTTP requests to etcd's members concurrently, each on its own thread, so that a silent member never
// blocks the caller. Keeps one idle connection to each member. Not thread-safe.
class EtcdEndpoints {
 public:
  // `self` supplies the routes and the name of the client certificate. A request fails by itself once its
  // connection has been silent for `timeout`.
  EtcdEndpoints(const config::Config& config, const config::ProcessConfig& self, Duration timeout);
  // Interrupts the running requests.
  ~EtcdEndpoints();

  const std::vector<std::string>& get_addresses() const { return addresses_; }

  void start_request(std::size_t endpoint_index, const std::string& path, const std::string& body);
  // Returns the result of a finished request, or nullopt at `deadline`.
  std::optional<EndpointResult> wait_for_result(TimePoint deadline);
  // The running requests continue, but their results are dropped.
  void abandon_requests();

 private:
  class Connection;
  struct Request;

  const Result<std::shared_ptr<net::TlsContext>> tls_;  // An error fails every request.
  const Duration timeout_;
  std::vector<std::string> addresses_;
  std::vector<std::unique_ptr<Connection>> idle_connections_;  // By endpoint index; null if there is none.
  std::mutex mutex_;                                           // Guards each Request::result.
  std::condition_variable condition_;
  std::list<Request> requests_;
};

}  // namespace sitelog::monitor
