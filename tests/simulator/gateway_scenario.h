#pragma once

#include <functional>
#include <memory>

#include "simulator/cluster.h"

namespace sitelog::simulator {

class SimulatedGateway;

// The gateway of a random run: its settings, its own faults, and its final checks.
class GatewayScenario {
 public:
  // Waits for a condition while the cluster runs. Returns false after a timeout.
  using Waiter = std::function<bool(const std::function<bool()>&)>;

  // Faults start at once, and end with those of the cluster.
  GatewayScenario(World& world, Cluster& cluster);
  ~GatewayScenario();

  // Requires a cluster that accepts writes. The gateway must then decide a new transfer and answer every
  // request. Afterwards it is stopped.
  void check_progress(const Waiter& wait_until);
  // Call it at the end of the run.
  void check_history();

 private:
  void schedule_fault();
  void inject_fault();
  SimulatedNode& choose_node();

  World& world_;
  Cluster& cluster_;
  const config::ProcessConfig config_;
  const std::unique_ptr<SimulatedGateway> gateway_;
  bool is_stopped_ = false;
};

}  // namespace sitelog::simulator
