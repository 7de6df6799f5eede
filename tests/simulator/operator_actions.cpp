// What the operator does to the cluster, at bad moments.
#include <algorithm>

#include "consensus/record/record.h"
#include "simulator/fault_injector.h"

namespace sitelog::simulator {

void FaultInjector::switch_over(const Targets& /*targets*/) {
  consensus::Operation operation;
  operation.set_cause("switchover");
  operation.set_primary(world_.random.pick(cluster_.get_nodes())->get_name());
  cluster_.submit_operation(operation);
}

void FaultInjector::restore_normal_rule(const Targets& /*targets*/) { cluster_.restore_normal_rule(); }

void FaultInjector::change_configuration(const Targets& /*targets*/) {
  Random& random = world_.random;
  consensus::Operation operation;
  operation.set_cause("configuration change");
  operation.set_base_epoch(world_.log_oracle.get_record().epoch());
  consensus::Configuration& configuration = *operation.mutable_configuration() =
      world_.log_oracle.get_record().configuration();
  auto& members = *configuration.mutable_members();
  const config::NodeConfig& node = random.pick(world_.scenario.config.nodes);
  const auto member = std::find_if(members.begin(), members.end(),
                                   [&](const auto& entry) { return entry.name() == node.name; });
  if (member == members.end()) {
    *members.Add() = consensus::make_member(node);
  } else if (random.draw_percent(25) && members.size() > 2) {
    members.erase(member);
  } else if (random.draw_percent(40)) {
    member->set_ack_level(std::string(format_ack_level(make_random_ack_level(random))));
  } else {
    configuration.set_rule(make_random_rule(
        random, consensus::Membership::load(world_.log_oracle.get_record()).get_rule().get_members()));
  }
  cluster_.submit_operation(operation);
}

void FaultInjector::attest_nodes(const Targets& /*targets*/) { cluster_.attest_nodes(); }

void FaultInjector::submit_forced_promotion(const SimulatedNode& target) {
  consensus::Operation operation;
  operation.set_cause("forced promotion");
  operation.set_primary(target.get_name());
  operation.set_accept_data_loss(true);
  // The operator names most of the stopped nodes, and now and then one that runs.
  for (const consensus::Member& member : world_.log_oracle.get_record().configuration().members()) {
    const SimulatedNode& node = cluster_.get_node(member.name());
    if (&node != &target && world_.random.draw_percent(node.is_running() ? 5 : 90))
      operation.add_destroyed_nodes(member.name());
  }
  cluster_.submit_operation(operation);
}

// No node is stopped first, so the old primary may be running, paused or cut off.
void FaultInjector::force_unprepared_promotion(const Targets& /*targets*/) {
  has_destroyed_data_ = true;
  submit_forced_promotion(*world_.random.pick(cluster_.get_nodes()));
}

// As in the runbook, the old primary and other nodes are stopped first. The new primary lags, and the holders
// of the longest log may go silent after the check.
void FaultInjector::force_promotion(const Targets& /*targets*/) {
  constexpr Duration kLagDuration = 200ms;
  constexpr Duration kDetectionDelay = 300ms;
  has_destroyed_data_ = true;
  SimulatedNode* target = world_.random.pick(cluster_.get_nodes()).get();
  target->kill();
  world_.scheduler.schedule(kLagDuration, [this, target] {
    target->start();
    if (!world_.are_faults_enabled) return;
    for (const auto& node : cluster_.get_nodes()) {
      const bool is_primary = node->get_name() == world_.log_oracle.get_record().primary();
      if (node.get() == target || (!is_primary && world_.random.draw_percent(50))) continue;
      node->kill();
      schedule_undo([process = node.get()] { process->start(); }, 2 * kStallTimeout);
    }
  });
  world_.scheduler.schedule(kLagDuration + kDetectionDelay, [this, target] {
    if (!world_.are_faults_enabled) return;
    submit_forced_promotion(*target);
    if (!target->is_open() || world_.random.draw_percent(50)) return;
    for (const auto& node : cluster_.get_nodes()) {
      if (!node->is_open() || node->get_storage().get_end_lsn() <= target->get_storage().get_end_lsn())
        continue;
      node->pause();
      schedule_undo([holder = node.get()] { holder->resume(); }, kStallTimeout);
    }
  });
}

}  // namespace sitelog::simulator
