// Creating the cluster record, and reading its history.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/types.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "consensus/record/membership.h"

namespace sitelog::consensus {

inline constexpr std::uint32_t kRecordFormatVersion = 2;

// Converts a record that release 0.3.0 or earlier wrote, and keeps its version. Its epoch gets the fallback
// view. Leaves an empty or current record unchanged, and fails for an unknown format.
Result<> upgrade_record(ClusterRecord& record);

// Fails unless the configuration is valid, and the view is a valid one of the record's epoch and primary.
Result<> check_record(const ClusterRecord& record);

// The record grows with each epoch. No recovery can finish once it is a little larger than this.
std::uint64_t get_max_record_bytes(const config::EtcdConfig& etcd);

// Fails, naming the remedy, if the record has reached `max_percent` of get_max_record_bytes.
Result<> check_record_size(const ClusterRecord& record, const config::EtcdConfig& etcd,
                           unsigned max_percent = 100);
inline constexpr unsigned kRecordWarningPercent = 50;

Member make_member(const config::NodeConfig& node);

// Returns the record of a new cluster, at epoch 0. The monitors then activate the first primary.
Result<ClusterRecord> make_initial_record(const config::Config& config, std::uint64_t cluster_id);

// Whether the history of `record` has the last epoch of `other`, from the same claim.
bool has_last_epoch_of(const ClusterRecord& record, const ClusterRecord& other);

// Whether `newer` can have been derived from `older`: it has the same claims for the epochs of `older`.
bool is_successor(const ClusterRecord& older, const ClusterRecord& newer);

// Whether a forced promotion, rather than an ordinary recovery, voids part of the log that ends at `end`.
bool is_cut_by_force(const ClusterRecord& record, Position end);

// Whether an ordinary recovery voids part of the log that ends at `end` and is committed below `commit_lsn`.
bool voids_committed_log(const ClusterRecord& record, Position end, Lsn commit_lsn);

// Returns why a node with `own_record` and that log must refuse `record`, or an empty string: the record
// voids committed log, or each has an epoch that the other lacks.
std::string describe_log_conflict(const ClusterRecord& own_record, const ClusterRecord& record, Position end,
                                  Lsn commit_lsn);

// Returns the last epoch that can have voided committed log, or 0: a forced promotion, or the first epoch
// after a rebuild of the record or a restore.
Epoch find_last_branch_epoch(const ClusterRecord& record);

// Whether find_last_branch_epoch is greater than `epoch`.
bool has_forced_epoch_after(const ClusterRecord& record, Epoch epoch);

struct NodeState {
  // A node whose state file was damaged has a log, but no record.
  bool has_data() const { return record.version() != 0 || status.received_lsn() != 0; }

  std::string name;
  NodeStatus status;
  ClusterRecord record;  // Empty on an empty node.
};

// Returns the names of the `expected_nodes` that are not in `nodes`.
template <class Items, class GetName>
std::vector<std::string> list_silent_nodes(const Items& expected_nodes, GetName get_name,
                                           const std::vector<NodeState>& nodes) {
  std::vector<std::string> names;
  for (const auto& expected_node : expected_nodes) {
    const std::string& name = std::invoke(get_name, expected_node);
    if (std::ranges::count(nodes, name, &NodeState::name) == 0) names.push_back(name);
  }
  return names;
}

struct RebuiltRecords {
  ClusterRecord record;
  // The survivors that cannot prove that their disks were not rolled back. An operator must acknowledge them.
  NameList unproven_nodes;
};

// Recreates etcd's contents from the nodes. Every member must be in `nodes` or in `destroyed_nodes`.
// The result has the fallback view and an abandoned claim, so the monitors first run a recovery. It also
// supersedes `stored_record`, which is in etcd and which a node may adopt after it has reported its state.
Result<RebuiltRecords> rebuild_records(const std::vector<NodeState>& nodes,
                                       const ClusterRecord& stored_record,
                                       const std::set<std::string>& destroyed_nodes, std::uint64_t claim_id,
                                       std::int64_t unix_time_ms);

}  // namespace sitelog::consensus
