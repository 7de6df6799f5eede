// Steps 4 to 6 of recovery as a pure function of the nodes' reports. The probe applies the same function
// to heartbeats, so a recovery starts only if it could finish.
#pragma once

#include <map>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "consensus/messages.pb.h"
#include "consensus/operations.pb.h"
#include "consensus/record/membership.h"
#include "consensus/recovery/peer_table.h"

namespace sitelog::consensus {

struct NodeReport {
  const NodeStatus* status = nullptr;
  Lsn end_lsn;
  bool is_suspect = false;
};
using NodeReports = std::map<std::string, NodeReport>;

// The cluster as a monitor knows it during one event.
struct RecoveryContext {
  const config::Config& config;
  const ClusterRecord& record;
  const Membership& membership;  // Of `record`.
  const PeerTable& peers;
  Lsn known_commit_lsn;  // The highest that any node or monitor has seen; at least the epoch's start LSN.
  Lsn earlier_commit_lsn = known_commit_lsn;  // The same, kMaxCurrentDelay ago.
  bool has_better_monitor = false;            // See LeasePolicy.
  // Candidates whose commit set already holds the log rank above those that wait for a copy.
  bool prefers_holders = false;
  // A plan uses no connection between two nodes that has been silent for this long in either direction.
  Duration max_connection_silence = peers.get_reachability_timeout();

  // Returns the status of `name` if it is reachable and registered with this cluster.
  const NodeStatus* find_registered_node(const std::string& name) const;
  // Returns the primary's own status if the record's incarnation is reachable and has that role.
  const PrimaryStatus* find_primary_status() const;
  // Returns the last status that the epoch's primary sent in that role, even if it is unreachable now.
  const NodeStatus* find_last_primary_status() const;
  bool is_writable() const;
  // Whether `name` is a voter, and its `lsn` covers what was committed kMaxCurrentDelay ago.
  bool is_within_lag_limit(const std::string& name, Lsn lsn) const;
};

bool is_replay_blocked(const NodeStatus& status);
bool has_corrupt_store(const NodeStatus& status);
// Whether `standbys` meet `rule`, if those that report a blocked replay acknowledge nothing at `replayed`.
bool can_acknowledge(const rule::Rule& rule, std::size_t primary_index, rule::NodeSet standbys,
                     const NodeReports& reports);

// Returns the answers to the fence that `context.record` claims.
NodeReports collect_fence_reports(const RecoveryContext& context);
// Returns what the reachable nodes would probably report. For probes only.
NodeReports predict_fence_reports(const RecoveryContext& context);

struct RecoveryPlan {
  Membership membership;  // Of the new epoch; the indexes and sets below refer to it.
  std::size_t primary_index = 0;
  Lsn end_lsn;
  rule::NodeSet holders = 0;      // Members that have flushed the log up to `end_lsn`.
  rule::NodeSet ready_nodes = 0;  // Members that the primary reaches and that can soon be holders.
  bool can_meet_rule = false;     // `ready_nodes` include a commit set that can acknowledge.
  // They do with the old primary, if that sends this monitor nothing but is connected to the new one.
  bool can_meet_rule_with_old_primary = false;
  // The log up to `end_lsn` is committed, or is flushed outside the old primary's site, and
  // `leaving_holder` is empty.
  bool is_log_protected = false;
  // A member that is being removed, and may hold confirmed writes that `holders` cannot replace yet.
  std::string leaving_holder;

  const std::string& get_primary() const { return membership[primary_index].name; }
};

// Fails with the reason, naming the nodes that are awaited.
Result<RecoveryPlan> plan_recovery(const RecoveryContext& context, const NodeReports& reports,
                                   const Operation& operation);

// Step 1: the plan that the predicted reports, less that of `excluded_node`, would give.
Result<RecoveryPlan> probe_recovery(const RecoveryContext& context, const Operation& operation,
                                    const std::string& excluded_node = {});

}  // namespace sitelog::consensus
