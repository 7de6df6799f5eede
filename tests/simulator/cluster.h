#pragma once

#include <memory>
#include <vector>

#include "simulator/simulated_monitor.h"
#include "simulator/simulated_node.h"

namespace sitelog::simulator {

// The processes of one run, and the clients that load them.
class Cluster {
 public:
  // Creates the cluster record, and starts every process and the load.
  explicit Cluster(World& world);
  // A rebuild that ends sends cancellations, so every node stops before any is destroyed.
  ~Cluster() {
    for (const auto& node : nodes_) node->kill();
  }

  const SimulatedNode::NodeList& get_nodes() const { return nodes_; }
  const std::vector<std::unique_ptr<SimulatedMonitor>>& get_monitors() const { return monitors_; }
  const std::vector<Process*>& get_processes() const { return processes_; }
  SimulatedNode& get_node(const std::string& name) const;
  const Write& get_write(std::size_t id) const { return writes_.at(id); }
  std::size_t get_write_count() const { return writes_.size(); }

  // Sends new writes, retries and reads to every node that believes itself the primary, and reads elsewhere.
  void send_requests();
  void start_load() { is_loaded_ = true; }
  void stop_load() { is_loaded_ = false; }
  void submit_operation(const consensus::Operation& operation);
  // As a truthful `sitelog attest`: it leaves out each node whose directory has ever been rolled back.
  void attest_nodes();
  void restore_normal_rule();  // As `sitelog rule set` with the configured rule.

 private:
  void schedule_requests();
  Write make_write();

  World& world_;
  SimulatedNode::NodeList nodes_;
  std::vector<std::unique_ptr<SimulatedMonitor>> monitors_;
  std::vector<Process*> processes_;
  std::vector<Write> writes_;  // By id.
  bool is_loaded_ = true;
};

}  // namespace sitelog::simulator
