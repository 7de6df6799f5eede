#include "simulator/fault_injector.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulator/trace.h"

namespace sitelog::simulator {

FaultInjector::FaultInjector(World& world, Cluster& cluster) : world_(world), cluster_(cluster) {
  std::vector<NamedFault> faults{{"kill", &FaultInjector::kill_processes},
                                 {"SIGTERM", &FaultInjector::terminate_nodes},
                                 {"reboot", &FaultInjector::reboot_hosts},
                                 {"attestation", &FaultInjector::attest_nodes},
                                 {"power loss", &FaultInjector::cut_power},
                                 {"silent power loss", &FaultInjector::cut_power_silently},
                                 {"loss of large packets", &FaultInjector::limit_packet_size},
                                 {"crash in a disk call", &FaultInjector::schedule_disk_crash},
                                 {"pause", &FaultInjector::pause_processes},
                                 {"cut", &FaultInjector::cut_network},
                                 {"partly connected monitors", &FaultInjector::cut_monitors},
                                 {"site loss", &FaultInjector::isolate_site},
                                 {"slow network", &FaultInjector::slow_network},
                                 {"bottleneck", &FaultInjector::limit_bandwidth},
                                 {"stall", &FaultInjector::stall_storage},
                                 {"replay pause", &FaultInjector::pause_replay},
                                 {"monitor outage", &FaultInjector::stop_monitors},
                                 {"slow disk", &FaultInjector::slow_disks},
                                 {"clock step", &FaultInjector::step_clocks},
                                 {"starved CPU", &FaultInjector::starve_cpus},
                                 {"repeated pauses", &FaultInjector::pause_repeatedly},
                                 {"full or nearly full disk", &FaultInjector::consume_disk_space},
                                 {"misplaced disk", &FaultInjector::misplace_disks},
                                 {"etcd outage", &FaultInjector::stop_etcd},
                                 {"rule set", &FaultInjector::restore_normal_rule},
                                 {"switchover", &FaultInjector::switch_over},
                                 {"configuration change", &FaultInjector::change_configuration}};
  if (world.scenario.hazard == Scenario::Hazard::kDiskLoss) {
    faults.insert(faults.end(), {{"wipe", &FaultInjector::wipe_disks},
                                 {"damaged state file", &FaultInjector::damage_state_files},
                                 {"snapshot", &FaultInjector::take_snapshots},
                                 {"brief rollback", &FaultInjector::roll_back_briefly},
                                 {"rollback", &FaultInjector::restore_snapshots},
                                 {"damaged log", &FaultInjector::damage_logs}});
  }
  if (world.scenario.hazard == Scenario::Hazard::kDamage) {
    faults.insert(faults.end(), 4, {"damaged log", &FaultInjector::damage_logs});
    faults.push_back({"damaged store", &FaultInjector::damage_stores});
  }
  if (world.scenario.hazard == Scenario::Hazard::kNone && world.scenario.retained_log_bytes >= kGiB)
    faults.push_back({"damaged segment", &FaultInjector::damage_applied_log});
  if (world.scenario.has_more_full_disks) faults.push_back({"full disk", &FaultInjector::fill_disks});
  if (world.scenario.hazard == Scenario::Hazard::kForcedPromotion) {
    faults.insert(faults.end(),
                  {{"forced promotion", &FaultInjector::force_promotion},
                   {"unprepared forced promotion", &FaultInjector::force_unprepared_promotion}});
  }
  if (world.scenario.hazard == Scenario::Hazard::kEtcdLoss)
    faults.push_back({"etcd loss", &FaultInjector::wipe_etcd});
  weighted_faults_.push_back(faults.front());
  if (!world.scenario.config.site_loss_rule.empty())
    weighted_faults_.insert(weighted_faults_.end(), 6, {"site loss", &FaultInjector::isolate_site});
  for (const NamedFault& fault : faults) {
    weighted_faults_.insert(weighted_faults_.end(), (1U << world.random.draw_index(4)) / 2, fault);
  }

  world.network.set_message_fault_percent(world.scenario.message_fault_percent);
  world.on_protocol_step = [this](Process& process) {
    if (!world_.random.draw_percent(world_.scenario.trigger_percent)) return;
    world_.scheduler.schedule(world_.random.draw_skewed_duration(100ms), [this, &process] {
      inject_fault(world_.random.draw_percent(40) ? Targets{&process} : choose_targets());
    });
  };
  world.on_fence_report = [this](Process& node) {
    if (!world_.scenario.wipes_reporters || world_.log_oracle.get_record().epoch() == 0 ||
        !world_.random.draw_percent(20))
      return;
    world_.scheduler.schedule(0ms, [this, &node] {
      if (!world_.are_faults_enabled) return;
      wipe_disks({&node});
      world_.scheduler.schedule(world_.random.draw_duration(0ms, 200ms), [&node] { node.start(); });
    });
  };
  world.scheduler.schedule(world.random.draw_duration(0ms, 2s), [this] { schedule_next_fault(); });
}

void FaultInjector::schedule_next_fault() {
  if (!world_.are_faults_enabled) return;
  // Writes just before a fault leave the logs with different tails.
  for (int count = 0; count < 3; ++count) {
    world_.scheduler.schedule(world_.random.draw_duration(0ms, 10ms), [this] { cluster_.send_requests(); });
  }
  world_.scheduler.schedule(10ms, [this] { inject_fault(choose_targets()); });
  world_.scheduler.schedule(world_.random.draw_duration(0ms, 2 * world_.scenario.mean_fault_interval),
                            [this] { schedule_next_fault(); });
}

void FaultInjector::inject_fault(const Targets& targets) {
  if (!world_.are_faults_enabled) return;
  const NamedFault& fault = world_.random.pick(weighted_faults_);
  std::vector<std::string> names;
  for (const Process* process : targets) names.push_back(process->get_name());
  set_trace_context(world_.scheduler.get_time(), "FAULT");
  spdlog::info("{}: {}", fault.name, fmt::join(names, ", "));
  ++world_.statistics.fault_count;
  (this->*fault.inject)(targets);
}

FaultInjector::Targets FaultInjector::choose_targets() {
  Random& random = world_.random;
  const std::vector<Process*>& processes = cluster_.get_processes();
  Process* chosen = random.pick(processes);
  const std::string& primary = world_.log_oracle.get_record().primary();
  if (random.draw_percent(35) && !primary.empty()) chosen = &cluster_.get_node(primary);

  Targets targets{chosen};
  const std::size_t extent = random.draw_index(100);
  for (Process* process : processes) {
    const bool is_included = extent < 3 || (extent < 15 && process->get_site() == chosen->get_site()) ||
                             (extent >= 15 && extent < 40 && random.draw_percent(25));
    if (is_included && process != chosen) targets.push_back(process);
  }
  return targets;
}

void FaultInjector::schedule_undo(std::function<void()> undo, Duration min_duration) {
  const std::uint64_t id = ++last_undo_id_;
  pending_undos_[id] = std::move(undo);
  Random& random = world_.random;
  const Duration duration =
      random.draw_percent(50)
          ? random.draw_skewed_duration(2s)
          : random.draw_duration(0ms, 3 * world_.scenario.config.timeouts.failure_timeout);
  world_.scheduler.schedule(min_duration + duration, [this, id] {
    if (auto entry = pending_undos_.extract(id)) entry.mapped()();
  });
}

void FaultInjector::stop_faults() {
  world_.are_faults_enabled = false;
  world_.network.set_message_fault_percent(0);
  for (const auto& node : cluster_.get_nodes()) node->get_disk().file_system.cancel_scheduled_faults();
  for (const auto& [id, undo] : std::exchange(pending_undos_, {})) undo();
}

void FaultInjector::for_each_node(const Targets& targets, const std::function<void(SimulatedNode&)>& action) {
  for (Process* process : targets) {
    if (auto* node = dynamic_cast<SimulatedNode*>(process)) action(*node);
  }
}

void FaultInjector::restart_later(Process& process) {
  schedule_undo([&process] { process.start(); });
}

void FaultInjector::kill_processes(const Targets& targets) {
  for (Process* process : targets) {
    process->kill();
    restart_later(*process);
  }
}

void FaultInjector::shut_down_nodes(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    node.shut_down();
    restart_later(node);
  });
}

void FaultInjector::terminate_nodes(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    if (!node.is_open() || !node.get_replica().is_awaiting_successor()) return shut_down_nodes({&node});
    node.terminate();
    schedule_undo([&node] {
      if (node.is_terminating()) {  // Its wait times out.
        node.shut_down();
        node.kill();
      }
      node.start();
    });
  });
}

void FaultInjector::reboot_hosts(const Targets& targets) {
  shut_down_nodes(targets);
  for_each_node(targets, &SimulatedNode::cut_power);
}

void FaultInjector::cut_power(const Targets& targets) {
  kill_processes(targets);
  for_each_node(targets, &SimulatedNode::cut_power);
}

void FaultInjector::cut_power_silently(const Targets& targets) {
  for (Process* process : targets) {
    const auto add_cuts = [this, process](int count) {
      for (Process* peer : cluster_.get_processes()) {
        world_.network.add_cut(*process, *peer, count);
        world_.network.add_cut(*peer, *process, count);
      }
    };
    add_cuts(1);
    process->kill();
    schedule_undo([process, add_cuts] {
      add_cuts(-1);
      process->start();
    });
  }
  for_each_node(targets, &SimulatedNode::cut_power);
}

void FaultInjector::schedule_disk_crash(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    test_support::SimulatedFileSystem& file_system = node.get_disk().file_system;
    const std::uint64_t operation_count = world_.random.draw_index(20);
    if (world_.random.draw_percent(60)) {
      file_system.schedule_power_loss(operation_count);
    } else if (world_.random.draw_percent(50)) {
      file_system.schedule_process_crash(operation_count);
    } else {
      file_system.fail_next_sync();
    }
  });
}

void FaultInjector::pause_processes(const Targets& targets) {
  for (Process* process : targets) {
    process->pause();
    schedule_undo([process] { process->resume(); });
  }
}

void FaultInjector::pause_repeatedly(const Targets& targets) {
  Process* process = targets.front();
  const Duration period = world_.random.draw_duration(200ms, 1s);
  for (Duration delay{}; delay < 4s; delay += period) {
    world_.scheduler.schedule(delay, [this, process] {
      if (world_.are_faults_enabled) process->pause();
    });
    world_.scheduler.schedule(delay + period / 3, [process] { process->resume(); });
  }
}

void FaultInjector::cut_network(const Targets& targets) {
  const std::size_t direction =
      world_.random.draw_index(4);  // 0 cuts only the way out, and 1 only the way in.
  const unsigned link_percent = world_.random.draw_percent(70) ? 100 : 60;
  Links links;
  for (Process* outside : cluster_.get_processes()) {
    if (std::ranges::count(targets, outside) != 0 || !world_.random.draw_percent(link_percent)) continue;
    for (Process* inside : targets) {
      if (direction != 1) links.emplace_back(inside, outside);
      if (direction != 0) links.emplace_back(outside, inside);
    }
  }
  cut_links(links);
}

// Most monitors lose a site and each other for longer than `site_loss_timeout`, while the nodes stay
// connected.
void FaultInjector::cut_monitors(const Targets& targets) {
  if (!reserve_long_cut(world_.scenario.config.timeouts.site_loss_timeout)) return;
  Links links;
  for (const auto& monitor : cluster_.get_monitors()) {
    if (!world_.random.draw_percent(80)) continue;
    for (Process* peer : cluster_.get_processes()) {
      if (peer->get_site() == targets.front()->get_site() || dynamic_cast<SimulatedMonitor*>(peer) != nullptr)
        links.insert(links.end(), {{monitor.get(), peer}, {peer, monitor.get()}});
    }
  }
  cut_links(links, world_.scenario.config.timeouts.site_loss_timeout);
}

void FaultInjector::isolate_site(const Targets& targets) {
  const Duration duration = world_.scenario.config.timeouts.site_loss_timeout + 500ms;
  if (!reserve_long_cut(duration)) return;
  const std::string& site = targets.front()->get_site();
  Links links;
  for (Process* sender : cluster_.get_processes()) {
    for (Process* receiver : cluster_.get_processes()) {
      if ((sender->get_site() == site) != (receiver->get_site() == site))
        links.emplace_back(sender, receiver);
    }
  }
  cut_links(links, duration);
  for (const auto& monitor : cluster_.get_monitors()) {
    if (monitor->get_site() != site) continue;
    monitor->add_etcd_cut(1);
    schedule_undo([&monitor] { monitor->add_etcd_cut(-1); }, duration);
  }
}

// Overlapping long cuts would leave the other faults no running cluster.
bool FaultInjector::reserve_long_cut(Duration duration) {
  if (world_.scheduler.get_time() < next_long_cut_time_ || world_.log_oracle.get_record().epoch() == 0)
    return false;
  next_long_cut_time_ = world_.scheduler.get_time() + 3 * duration;
  return true;
}

void FaultInjector::cut_links(const Links& links, Duration min_duration) {
  const auto add_cuts = [this, links](int count) {
    for (const auto& [sender, receiver] : links) world_.network.add_cut(*sender, *receiver, count);
  };
  add_cuts(1);
  schedule_undo([add_cuts] { add_cuts(-1); }, min_duration);
}

// Half of these faults last long enough to block a path.
void FaultInjector::limit_packet_size(const Targets& targets) {
  Random& random = world_.random;
  const std::size_t direction = random.draw_index(3);  // As in cut_network.
  PacketLimit limit{.chunk_bytes = kNoLogPackets.chunk_bytes + 400 * random.draw_index(2)};
  if (random.draw_percent(30)) limit.message_bytes = 300 + random.draw_index(700);
  const auto set_fault = [this, targets, direction](PacketLimit value, int count) {
    for (Process* target : targets) {
      for (Process* peer : cluster_.get_processes()) {
        if (direction != 1) world_.network.set_packet_limit(*target, *peer, value);
        if (direction != 0) world_.network.set_packet_limit(*peer, *target, value);
      }
      if (auto* monitor = dynamic_cast<SimulatedMonitor*>(target)) {
        if (direction != 1) monitor->add_etcd_write_fault(count);
        if (direction != 0) monitor->add_etcd_read_fault(count);
      }
    }
  };
  set_fault(limit, 1);
  const bool is_long = random.draw_percent(50) && reserve_long_cut(kStallTimeout);
  schedule_undo([set_fault] { set_fault({}, -1); }, is_long ? kStallTimeout : Duration{});
}

void FaultInjector::slow_network(const Targets& targets) {
  const bool is_inbound = world_.random.draw_percent(60);
  const auto set_delays = [this, targets, is_inbound](Duration delay) {
    for (Process* target : targets) {
      for (Process* peer : cluster_.get_processes())
        world_.network.set_extra_delay(is_inbound ? *peer : *target, is_inbound ? *target : *peer, delay);
    }
  };
  set_delays(world_.random.draw_duration(0ms, 900ms));
  schedule_undo([set_delays] { set_delays(0ms); });
}

void FaultInjector::limit_bandwidth(const Targets& targets) {
  for (const Process* process : targets)
    schedule_undo([this, handle = world_.network.add_random_bottleneck(*process)] {
      world_.network.remove_bottleneck(handle);
    });
}

void FaultInjector::stall_storage(const Targets& targets) {
  const auto add_stall =
      world_.random.draw_percent(70) ? &SimulatedNode::add_flush_stall : &SimulatedNode::add_replay_stall;
  for_each_node(targets, [&](SimulatedNode& node) {
    (node.*add_stall)(1);
    schedule_undo([&node, add_stall] { (node.*add_stall)(-1); });
  });
}

void FaultInjector::pause_replay(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    node.set_replay_paused(true);
    schedule_undo([&node] { node.set_replay_paused(false); });
  });
}

// Leaves the nodes to themselves for long enough that the primary must change its views without etcd.
void FaultInjector::stop_monitors(const Targets& /*targets*/) {
  constexpr Duration kDuration = 4s;
  if (!reserve_long_cut(kDuration)) return;
  Links links;
  for (const auto& monitor : cluster_.get_monitors()) {
    for (const auto& node : cluster_.get_nodes())
      links.insert(links.end(), {{monitor.get(), node.get()}, {node.get(), monitor.get()}});
  }
  cut_links(links, kDuration);
}

void FaultInjector::starve_cpus(const Targets& targets) {
  for_each_node(targets, [&](SimulatedNode& node) {
    node.set_cpu_load(SimulatedCpu::kStarved);
    schedule_undo([&node] { node.set_cpu_load(SimulatedCpu::kIdle); }, 2s);
  });
}

void FaultInjector::slow_disks(const Targets& targets) {
  const Duration delay = 20ms + world_.random.draw_skewed_duration(400ms);
  for_each_node(targets, [&](SimulatedNode& node) {
    node.add_flush_delay(delay);
    schedule_undo([&node, delay] { node.add_flush_delay(-delay); }, 2s);
  });
}

void FaultInjector::step_clocks(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    const Duration offset = world_.random.draw_skewed_duration(100s);
    node.set_clock_offset(world_.random.draw_percent(50) ? offset : -offset);
    schedule_undo([&node] { node.set_clock_offset({}); });
  });
}

void FaultInjector::fill_disks(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    node.add_full_disk(1);
    schedule_undo([&node] { node.add_full_disk(-1); });
  });
}

void FaultInjector::consume_disk_space(const Targets& targets) {
  if (world_.random.draw_percent(60)) return fill_disks(targets);
  for_each_node(targets, [this](SimulatedNode& node) {
    node.add_low_space(1);
    schedule_undo([&node] { node.add_low_space(-1); });
  });
}

void FaultInjector::stop_etcd(const Targets& /*targets*/) {
  if (world_.random.draw_percent(30)) {
    ++world_.etcd.outage_count;
    schedule_undo([this] { --world_.etcd.outage_count; });
    return;
  }
  SimulatedMonitor& monitor = *world_.random.pick(cluster_.get_monitors());
  monitor.add_etcd_cut(1);
  schedule_undo([&monitor] { monitor.add_etcd_cut(-1); });
}

void FaultInjector::wipe_etcd(const Targets& /*targets*/) {
  world_.etcd.contents = {.record_revision = ++world_.etcd.revision,
                          .observations_revision = world_.etcd.revision};
}

}  // namespace sitelog::simulator
