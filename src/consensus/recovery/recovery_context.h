// What a monitor knows during one event, and the reports that it plans a recovery from.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "config/config.h"
#include "consensus/health/member_state.h"
#include "consensus/messages.pb.h"
#include "consensus/quorum/recovery_quorum.h"
#include "consensus/quorum/view_quorum.h"
#include "consensus/record/membership.h"
#include "consensus/recovery/peer_table.h"

namespace sitelog::consensus {

struct RecoveryContext {
  const config::Config& config;
  const ClusterRecord& record;
  const Membership& membership;  // Of `record`.
  const PeerTable& peers;
  Lsn known_commit_lsn;                       // See CommitEvidence.
  Lsn earlier_commit_lsn = known_commit_lsn;  // The same, kMaxCurrentDelay ago.
  bool has_better_monitor = false;            // See LeasePolicy.
  // Candidates whose commit set already holds the log rank above those that wait for a copy.
  bool prefers_holders = false;
  // A plan keeps no more unconfirmed log than it must.
  bool prefers_short_log = false;
  // A probe assumes that nodes with a stalled disk will answer the fence.
  bool expects_stalled_reports = false;
  // A plan uses no connection between two nodes that has been silent for this long in either direction.
  Duration max_connection_silence = peers.get_reachability_timeout();
  const View* view = &record.view();  // A probe can replace it.

  // Returns the status of `name` if it is reachable and registered with this cluster.
  const NodeStatus* find_registered_node(const std::string& name) const;
  // Returns the primary's own status if the record's incarnation is reachable and has that role.
  const PrimaryStatus* find_primary_status() const;
  // Returns the last status that the epoch's primary sent in that role, even if it is unreachable now.
  const NodeStatus* find_last_primary_status() const;
  bool is_writable() const;
  // Whether `name` is a voter, and its `lsn` covers what was committed kMaxCurrentDelay ago.
  bool is_within_lag_limit(const std::string& name, Lsn lsn) const;
  // Whether node `name` is down, and not merely paused or briefly unreachable. This is no proof.
  bool has_node_failed(const std::string& name) const;
};

// Only the base class is evidence. The rest serves to choose among the safe plans.
struct NodeReport : QuorumReport {
  const NodeStatus* status = nullptr;
  NodeCondition condition;
};
using NodeReports = std::map<std::string, NodeReport>;

// Returns the answers to the fence that `context.record` claims. `requests` is indexed by request number.
NodeReports collect_fence_reports(const RecoveryContext& context, std::span<const RequestKnowledge> requests);

// Returns what node `name` would probably answer to a fence. For probes and reports only. The result points
// into `status`.
NodeReport make_current_report(const ClusterRecord& record, const std::string& name,
                               const NodeStatus& status);
// The same for each node that would answer.
NodeReports predict_fence_reports(const RecoveryContext& context);

// The result points into `context` and into the statuses of `reports`.
QuorumInput make_quorum_input(const RecoveryContext& context, const NodeReports& reports);

// Returns the commit sets of the newest view that etcd or a reachable node has. Requires an epoch above 0.
ViewQuorum make_newest_view_quorum(const RecoveryContext& context);

Lsn find_longest_log(const NodeReports& reports);
bool is_replay_blocked(const NodeCondition& condition);
// Returns the members that the node of `status` has not heard within `timeout`.
rule::NodeSet find_silent_nodes(const Membership& membership, const NodeStatus& status, Duration timeout);
// Whether the node of `source_status` is connected to `receiver`, but delivers no log to it.
bool is_path_blocked(const NodeStatus& source_status, const std::string& receiver);
// Returns the members that the node of `status` is connected to, and has heard within `timeout`.
rule::NodeSet find_connected_nodes(const Membership& membership, const NodeStatus& status, Duration timeout);

// Whether `standbys` meet `rule`, if those that report a blocked replay acknowledge nothing at `replayed`.
bool can_acknowledge(const rule::Rule& rule, std::size_t primary_index, rule::NodeSet standbys,
                     const NodeReports& reports);

// The reports by the indexes of one membership, which can differ from the record's.
class MemberReports {
 public:
  // `reports` must outlive this object.
  MemberReports(const Membership& membership, const NodeReports& reports);

  const NodeReport* find_report(std::size_t index) const { return reports_[index]; }

  template <class Predicate>
  rule::NodeSet select_reporters(Predicate predicate) const {
    rule::NodeSet nodes = 0;
    for (std::size_t index = 0; index < reports_.size(); ++index) {
      if (reports_[index] != nullptr && predicate(*reports_[index])) nodes |= rule::make_node_set(index);
    }
    return nodes;
  }
  rule::NodeSet get_holders(Lsn end_lsn) const {
    return select_reporters([&](const NodeReport& report) { return report.verified_lsn >= end_lsn; });
  }
  rule::NodeSet get_reporters() const { return get_holders(Lsn{}); }

 private:
  std::vector<const NodeReport*> reports_;
};

}  // namespace sitelog::consensus
