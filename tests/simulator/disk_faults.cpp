// The faults that destroy what a disk has stored.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "simulator/fault_injector.h"
#include "simulator/misplaced_disk.h"

namespace sitelog::simulator {

void FaultInjector::wipe_disks(const Targets& targets) {
  for_each_node(targets.size() > 3 ? Targets{targets.front()} : targets, [this](SimulatedNode& node) {
    has_destroyed_data_ = true;
    node.replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    if (world_.random.draw_percent(50)) node.reboot();
    restart_later(node);
  });
}

// Of every node, so that a rollback can take any number of them back to the same instant.
void FaultInjector::take_snapshots(const Targets& /*targets*/) {
  for (const auto& node : cluster_.get_nodes()) {
    if (node->get_disk().is_misplaced) continue;
    SimulatedDisk& snapshot = *snapshots_[node->get_name()].emplace_back(node->take_snapshot());
    snapshot.file_system.lose_power();
    snapshot.is_file_copy |= world_.random.draw_percent(10);
  }
}

void FaultInjector::restore_snapshots(const Targets& targets) {
  Random& random = world_.random;
  const std::size_t age = random.draw_percent(70) ? 0 : random.draw_index(4);
  const unsigned reboot_percent = 50 * static_cast<unsigned>(random.draw_index(3));
  for_each_node(targets, [&](SimulatedNode& node) {
    const auto& snapshots = snapshots_[node.get_name()];
    if (snapshots.empty()) return;
    has_destroyed_data_ = true;
    SimulatedDisk& snapshot = *snapshots.rbegin()[std::min(age, snapshots.size() - 1)];
    if (node.get_disk().is_misplaced || random.draw_percent(75)) {
      node.restore_snapshot(snapshot);
    } else {
      // The state file is on another volume than the log and the store, and only one of the two is restored.
      const bool restores_state = random.draw_percent(50);
      spdlog::info("only the {} of {}", restores_state ? "state" : "log and store", node.get_name());
      const auto disk = (restores_state ? node.get_disk() : snapshot).make_copy(random);
      disk->copy_state_file(restores_state ? snapshot : node.get_disk());
      node.restore_snapshot(*disk);
    }
    if (random.draw_percent(reboot_percent)) node.reboot();
    restart_later(node);
  });
  take_snapshots(targets);
}

// The disks lose only their last moments, so often neither an epoch nor a view reveals it. A recovery
// follows.
void FaultInjector::roll_back_briefly(const Targets& targets) {
  take_snapshots(targets);
  if (world_.random.draw_percent(30)) switch_over(targets);
  world_.scheduler.schedule(world_.random.draw_skewed_duration(1s) + 10ms, [this, targets] {
    if (!world_.are_faults_enabled) return;
    restore_snapshots(targets);
    const std::string& primary = world_.log_oracle.get_record().primary();
    if (!primary.empty() && world_.random.draw_percent(60)) kill_processes({&cluster_.get_node(primary)});
    for (Process* process : targets) process->start();
  });
}

// A node that has run on another cluster's disk no longer matches its boot page, which counts as a loss.
void FaultInjector::misplace_disks(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    schedule_undo(mount_misplaced_disk(world_, cluster_, node));
    has_misplaced_disk_ |= node.get_disk().is_misplaced;
  });
}

// Damages the log that a start reads, often in its last write, and sometimes at one LSN on every target.
void FaultInjector::damage_logs(const Targets& targets) {
  Random& random = world_.random;
  const bool has_common_lsn = random.draw_percent(30);
  const bool is_near_end = random.draw_percent(40);
  std::optional<Lsn> lsn;
  for_each_node(targets, [&](SimulatedNode& node) {
    if (!node.is_open() || node.get_disk().is_misplaced) return;
    const node::NodeStorage& storage = node.get_storage();
    const Lsn durable_lsn = node.get_storage().get_database().get_durable_position().lsn;
    const std::uint64_t byte_count =
        storage.get_flushed_lsn() - std::max(durable_lsn, storage.get_start_lsn());
    if (byte_count == 0) return;
    if (!lsn || !has_common_lsn) {
      const std::uint64_t distance =
          random.draw_index(is_near_end ? std::min(byte_count, kKiB / 2) : byte_count);
      lsn = Lsn{storage.get_flushed_lsn() - Lsn{distance + 1}};
    }
    const auto damage =
        static_cast<LogDamage>(random.draw_index(static_cast<std::size_t>(LogDamage::kCount)));
    spdlog::info("damage {} on {} at lsn={}", static_cast<int>(damage), node.get_name(), *lsn);
    has_destroyed_data_ = true;
    ++world_.statistics.damage_count;
    node.get_disk().damage_log(node.get_storage().get_log(), *lsn, damage);
    // A truncation can remove `lsn` and leave a damaged part of its sector or block.
    if (const auto segment = node.get_storage().get_log().find_segment(*lsn))
      node.get_disk().damaged_lsns.insert({segment->start_lsn, *lsn});
    if (random.draw_percent(30)) return;
    random.draw_percent(50) ? kill_processes({&node}) : cut_power({&node});
  });
}

void FaultInjector::damage_state_files(const Targets& targets) {
  for_each_node({targets.front()}, [this](SimulatedNode& node) {
    if (node.get_disk().is_misplaced) return;
    has_destroyed_data_ = true;
    world_.random.draw_percent(50) ? kill_processes({&node}) : cut_power({&node});
    node.get_disk().damage_state_file(world_.random);
  });
}

// Once in a run, so that a peer has an intact copy. No start reads the segment, so only repair removes the
// damage.
void FaultInjector::damage_applied_log(const Targets& targets) {
  for_each_node({targets.front()}, [this](SimulatedNode& node) {
    if (!node.is_open() || world_.statistics.damage_count != 0) return;
    const Lsn durable_lsn = node.get_storage().get_database().get_durable_position().lsn;
    const Lsn lsn{world_.random.draw_index(durable_lsn.get_offset() + 1)};
    const auto segment = node.get_storage().get_log().find_segment(lsn);
    if (!segment || segment->end_lsn >= durable_lsn) return;
    ++world_.statistics.damage_count;
    node.get_disk().flip_log_bit(node.get_storage().get_log(), lsn);
    node.get_disk().damaged_lsns.insert(lsn);
  });
}

// Two members keep an intact store, so that one remains after the removal of a member.
void FaultInjector::damage_stores(const Targets& targets) {
  for_each_node(targets, [this](SimulatedNode& node) {
    const auto keeps_store = [&](const consensus::Member& member) {
      const SimulatedDisk& disk = cluster_.get_node(member.name()).get_disk();
      return member.name() != node.get_name() && disk.store_damage == StoreDamage::kNone &&
             !disk.is_misplaced;
    };
    if (std::ranges::count_if(world_.log_oracle.get_record().configuration().members(), keeps_store) < 2)
      return;
    if (world_.random.draw_percent(50)) {
      node.get_disk().store_damage = std::max(node.get_disk().store_damage, StoreDamage::kFoundByScrubber);
      return;
    }
    kill_processes({&node});
    node.get_disk().store_damage = StoreDamage::kPreventsOpen;
  });
}

}  // namespace sitelog::simulator
