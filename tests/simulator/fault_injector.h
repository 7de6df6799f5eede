#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "simulator/cluster.h"

namespace sitelog::simulator {

// Injects faults, and plays an operator who changes the cluster at bad moments. Each seed weights the
// kinds of fault differently, and leaves some out.
class FaultInjector {
 public:
  FaultInjector(World& world, Cluster& cluster);

  // Undoes every fault that is in force, and injects no more.
  void stop_faults();

  // Whether a fault has destroyed or damaged flushed log.
  bool has_destroyed_data() const { return has_destroyed_data_; }
  bool has_misplaced_disk() const { return has_misplaced_disk_; }

 private:
  using Targets = std::vector<Process*>;
  using Links = std::vector<std::pair<Process*, Process*>>;  // Each from a sender to a receiver.
  using Fault = void (FaultInjector::*)(const Targets& targets);
  struct NamedFault {
    std::string_view name;
    Fault inject;
  };

  void schedule_next_fault();
  void inject_fault(const Targets& targets);
  Targets choose_targets();
  void schedule_undo(std::function<void()> undo, Duration min_duration = {});
  bool reserve_long_cut(Duration duration);
  void cut_links(const Links& links, Duration min_duration = {});
  void for_each_node(const Targets& targets, const std::function<void(SimulatedNode&)>& action);
  void restart_later(Process& process);

  void kill_processes(const Targets& targets);
  void shut_down_nodes(const Targets& targets);
  void terminate_nodes(const Targets& targets);
  void reboot_hosts(const Targets& targets);
  void cut_power(const Targets& targets);
  void cut_power_silently(const Targets& targets);
  void schedule_disk_crash(const Targets& targets);
  void pause_processes(const Targets& targets);
  void pause_repeatedly(const Targets& targets);
  void cut_network(const Targets& targets);
  void cut_monitors(const Targets& targets);
  void isolate_site(const Targets& targets);
  void limit_packet_size(const Targets& targets);
  void slow_network(const Targets& targets);
  void limit_bandwidth(const Targets& targets);
  void stall_storage(const Targets& targets);
  void pause_replay(const Targets& targets);
  void slow_disks(const Targets& targets);
  void starve_cpus(const Targets& targets);
  void step_clocks(const Targets& targets);
  void fill_disks(const Targets& targets);
  void consume_disk_space(const Targets& targets);
  void stop_monitors(const Targets& targets);
  void stop_etcd(const Targets& targets);
  void wipe_etcd(const Targets& targets);

  // disk_faults.cpp
  void wipe_disks(const Targets& targets);
  void take_snapshots(const Targets& targets);
  void restore_snapshots(const Targets& targets);
  void roll_back_briefly(const Targets& targets);
  void misplace_disks(const Targets& targets);
  void damage_logs(const Targets& targets);
  void damage_applied_log(const Targets& targets);
  void damage_state_files(const Targets& targets);
  void damage_stores(const Targets& targets);

  // operator_actions.cpp
  void switch_over(const Targets& targets);
  void restore_normal_rule(const Targets& targets);
  void change_configuration(const Targets& targets);
  void attest_nodes(const Targets& targets);
  void submit_forced_promotion(const SimulatedNode& target);
  void force_promotion(const Targets& targets);
  void force_unprepared_promotion(const Targets& targets);

  World& world_;
  Cluster& cluster_;
  std::vector<NamedFault> weighted_faults_;
  std::map<std::uint64_t, std::function<void()>> pending_undos_;
  std::uint64_t last_undo_id_ = 0;
  TimePoint next_long_cut_time_;
  std::map<std::string, std::vector<std::unique_ptr<SimulatedDisk>>> snapshots_;  // By node, oldest first.
  bool has_destroyed_data_ = false;
  bool has_misplaced_disk_ = false;
};

}  // namespace sitelog::simulator
