// What the environment and the operator do to the nodes.
#include "model/protocol_model.h"

namespace sitelog::model {

void ProtocolModel::cut_power(int index) {
  const NodeSet nodes = draw(2) == 0 ? all_nodes_ : configurations_.front().get_site_nodes(index);
  const int restore_percent = 45 * draw(3);
  for (int node = 0; node < node_count_; ++node) {
    if (!contains(nodes, node)) continue;
    if (draw(100) < restore_percent) restore_snapshot(node);
    reboot_host(node);
  }
}

void ProtocolModel::wipe_disk(int index) {
  nodes_[index].disk = {.promised_epoch = 0, .directory_id = ++last_id_, .knows_of_loss = true};
  start_process(index, /*keeps_page=*/draw(2) == 0);
}

// A node that has answered a fence forgets it, and may rejoin the old primary.
void ProtocolModel::revert_reporter(int index) {
  const std::optional<Recovery>& recovery = recoveries_[draw(2)];
  if (!recovery || !contains(recovery->reporters, index) || !nodes_[draw_primary()].primary) return;
  if (nodes_[index].disk.promised_epoch != recovery->record.fence_epoch) return;
  if (recovery->reports[index].is_attested) return restore_snapshot(index);
  wipe_disk(index);
}

void ProtocolModel::take_snapshot(int index) {
  nodes_[index].snapshots.emplace_back(nodes_[index].disk, nodes_[index].page);
}

void ProtocolModel::restore_snapshot(int index) {
  Node& node = nodes_[index];
  const std::size_t max_age = std::min<std::size_t>(draw(2) == 0 ? 2 : 99, node.snapshots.size());
  auto [disk, page] = node.snapshots.rbegin()[draw(max_age)];
  // The state file may be on a volume of its own.
  if (draw(3) == 0 && disk.directory_id == node.disk.directory_id &&
      disk.history.get_last_epoch() == node.disk.history.get_last_epoch()) {
    disk.log = node.disk.log;
    disk.is_end_unknown = node.disk.is_end_unknown;
  }
  node.disk = disk;
  node.rolled_back_directory_ids.push_back(disk.directory_id);
  if (is_mutated(Mutation::kRestoreMemorySnapshot)) node.page = page;
  start_process(index, /*keeps_page=*/draw(2) == 0);
  ++event_counts_["rollbacks"];
}

// Damages one of the last entries on the disk, or all from there on. The end of the log stays evident.
void ProtocolModel::damage_entry(int index) {
  Log& log = nodes_[index].disk.log;
  if (log.empty()) return;
  const int start_lsn = get_length(log) - 1 - draw(std::min(get_length(log), 8));
  const int end_lsn = draw(3) == 0 ? get_length(log) : start_lsn + 1;
  for (int lsn = start_lsn; lsn < end_lsn; ++lsn) log[lsn] = -std::abs(log[lsn]);
  forget_lost_entries(index);
  ++event_counts_["damaged ranges"];
  if (draw(2) == 0) start_process(index, /*keeps_page=*/draw(2) == 0);
}

// Zeroes the last entries of a stopped node, with the marker of their end.
void ProtocolModel::damage_end(int index) {
  Disk& disk = nodes_[index].disk;
  disk.log.resize(std::max(0, get_length(disk.log) - draw(6)));
  disk.is_end_unknown = true;
  start_process(index, /*keeps_page=*/draw(3) != 0);
  ++event_counts_["damaged ranges without a bound"];
}

void ProtocolModel::partition_network(int /*index*/) { isolated_nodes_ = draw(3) == 0 ? 0 : draw_set(); }

bool ProtocolModel::is_rolled_back(const Node& node) {
  return std::ranges::count(node.rolled_back_directory_ids, node.disk.directory_id) != 0;
}

// The operator is truthful: this directory has never been restored from a snapshot.
void ProtocolModel::attest_node(int index) {
  Node& node = nodes_[index];
  if (!is_rolled_back(node)) node.attested_process_id = node.process_id;
}

}  // namespace sitelog::model
