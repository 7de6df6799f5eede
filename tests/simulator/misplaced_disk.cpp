#include "simulator/misplaced_disk.h"

#include "node/storage/state_file.h"

namespace sitelog::simulator {
namespace {

void move_to_other_cluster(SimulatedDisk& disk, const std::filesystem::path& directory,
                           const std::string& name, std::uint64_t cluster_id) {
  consensus::DurableState state = disk.read_state();
  state.mutable_owner()->set_node_name(name);
  state.mutable_owner()->set_cluster_id(cluster_id);
  state.set_directory_id(state.directory_id() ^ cluster_id);
  if (state.has_record()) {
    consensus::ClusterRecord& record = *state.mutable_record();
    record.set_cluster_id(cluster_id);
    record.set_claim_id(record.claim_id() ^ cluster_id);
    for (consensus::EpochEntry& entry : *record.mutable_history())
      entry.set_claim_id(entry.claim_id() ^ cluster_id);
  }
  get_or_throw(node::write_state_file(disk.file_system, directory, state));
  for (const std::filesystem::path& path : {directory / "log/owner", directory / "store/owner"}) {
    if (disk.file_system.remove_file(path)) get_or_throw(disk.file_system.sync_directory(path.parent_path()));
  }
}

}  // namespace

std::function<void()> mount_misplaced_disk(World& world, const Cluster& cluster, SimulatedNode& node) {
  SimulatedNode& source = *world.random.pick(cluster.get_nodes());
  if (!source.is_open() || source.get_disk().is_misplaced || node.get_disk().is_misplaced) return [] {};
  if (source.get_disk().read_state().owner().cluster_id() == 0) return [] {};  // It belongs to nobody yet.
  std::unique_ptr<SimulatedDisk> disk = source.get_disk().make_copy(world.random);
  disk->is_misplaced = true;
  if (&source == &node || world.random.draw_percent(40))
    move_to_other_cluster(*disk, world.scenario.storage.directory, node.get_name(), world.random.draw_id());

  node.kill();
  const std::shared_ptr<const SimulatedDisk> own_disk = node.get_disk().make_copy(world.random);
  node.replace_disk(std::move(disk));
  world.scheduler.schedule(world.random.draw_duration(1ms, 200ms), [&node] { node.start(); });
  return [&world, &node, own_disk] {
    if (!node.get_disk().is_misplaced) return;  // Another fault has replaced the disk.
    node.replace_disk(own_disk->make_copy(world.random));
    node.start();
  };
}

}  // namespace sitelog::simulator
