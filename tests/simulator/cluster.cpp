#include "simulator/cluster.h"

#include <algorithm>

#include "consensus/record/record.h"

namespace sitelog::simulator {

Cluster::Cluster(World& world) : world_(world) {
  const config::Config& config = world.scenario.config;
  config::Config initial_config = config;
  initial_config.nodes.resize(world.scenario.initial_member_count);
  world.etcd.contents.record =
      get_or_throw(consensus::make_initial_record(initial_config, world.random.draw_id()));
  world.etcd.contents.record_revision = ++world.etcd.revision;
  world.log_oracle.observe_record(*world.etcd.contents.record);

  for (const config::NodeConfig& node : config.nodes) {
    processes_.push_back(nodes_.emplace_back(std::make_unique<SimulatedNode>(world, node, nodes_)).get());
  }
  for (const config::ProcessConfig& monitor : config.monitors) {
    processes_.push_back(monitors_.emplace_back(std::make_unique<SimulatedMonitor>(world, monitor)).get());
  }
  world.network.connect_processes(processes_);
  for (Process* process : processes_) {
    world.scheduler.schedule(world.random.draw_duration(0ms, 100ms), [process] { process->start(); });
  }
  for (std::size_t id = 0; id < kAccountCount; ++id) writes_.push_back({.id = id});
  schedule_requests();
}

SimulatedNode& Cluster::get_node(const std::string& name) const {
  return **std::ranges::find_if(nodes_, [&](const auto& node) { return node->get_name() == name; });
}

void Cluster::schedule_requests() {
  world_.scheduler.schedule(world_.random.draw_duration(0ms, 2 * world_.scenario.mean_request_interval),
                            [this] {
                              if (is_loaded_) send_requests();
                              schedule_requests();
                            });
}

Write Cluster::make_write() {
  Random& random = world_.random;
  if (const std::size_t id = random.draw_index(kAccountCount);
      !world_.ledger_oracle.get_answers().contains(id))
    return writes_[id];
  if (random.draw_percent(25))
    return writes_[writes_.size() - 1 - random.draw_index(std::min<std::size_t>(writes_.size(), 30))];
  const std::size_t debit_index = random.draw_index(kAccountCount);
  return writes_.emplace_back(
      Write{.id = writes_.size(),
            .debit_index = debit_index,
            .credit_index = (debit_index + 1 + random.draw_index(kAccountCount - 1)) % kAccountCount,
            .amount = 1 + static_cast<std::int64_t>(random.draw_index(kOpeningBalance)),
            .payload_bytes = random.draw_percent(20) ? random.draw_index(700) : 0});
}

void Cluster::send_requests() {
  Random& random = world_.random;
  for (const auto& node : nodes_) {
    if (!node->is_open()) continue;
    const bool is_primary = node->get_clients().get_serving_state().is_primary;
    if (is_primary) {
      std::vector<Write> writes(random.draw_percent(80) ? 1 : 3);
      for (Write& write : writes) write = make_write();
      node->submit_writes(std::move(writes));
    }
    if (random.draw_percent(is_primary ? 25 : 5)) node->submit_read();
  }
}

void Cluster::attest_nodes() {
  for (const auto& node : nodes_) {
    if (node->is_open() && !node->is_rolled_back()) node->attest();
  }
}

void Cluster::restore_normal_rule() {
  const consensus::ClusterRecord& record = world_.log_oracle.get_record();
  consensus::Operation operation;
  operation.set_cause("rule set");
  operation.set_base_epoch(record.epoch());
  operation.set_may_stop_writes(record.configuration().is_site_loss_rule_active());
  consensus::Configuration& configuration = *operation.mutable_configuration() = record.configuration();
  configuration.set_is_site_loss_rule_active(false);
  configuration.set_is_site_loss_rule_suspended(true);
  submit_operation(operation);
}

void Cluster::submit_operation(const consensus::Operation& operation) {
  for (const auto& monitor : monitors_) monitor->submit_operation(operation);
}

}  // namespace sitelog::simulator
