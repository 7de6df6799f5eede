#pragma once

#include <memory>
#include <optional>
#include <string>

#include "config/config.h"
#include "gateway/gateway_metrics.h"

namespace sitelog::gateway {

struct GatewayStatus {
  GatewayMetrics metrics;
  std::optional<Epoch> primary_epoch;  // Unset unless every thread has a primary.
  bool is_writable = false;
  std::size_t standby_count = 0;  // Those that get reads.
  std::string
      health_problem;  // Why a load balancer should prefer another gateway; empty if there is no reason.
};

// A gateway process: accepts Redis clients, and forwards their requests to the nodes. It has no durable
// state.
class Gateway {
 public:
  // Listens on `listen_address` and starts the threads; throws if that fails. `config` must outlive this
  // object.
  Gateway(const config::Config& config, const std::string& listen_address);
  ~Gateway();

  // Serves until SIGTERM, SIGINT or request_drain. Then refuses new connections, answers the requests that
  // have arrived, and returns. A second signal returns at once.
  void run();

  // ---- Any thread ----

  void request_drain();
  GatewayStatus get_status() const;

 private:
  class Process;
  const std::unique_ptr<Process> process_;
};

}  // namespace sitelog::gateway
