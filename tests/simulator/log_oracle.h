#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <stdexcept>
#include <string>

#include "consensus/operations.pb.h"
#include "consensus/record/history.h"
#include "log/frame.h"
#include "simulator/identity_oracle.h"
#include "simulator/recovery_evidence.h"
#include "simulator/view_oracle.h"

namespace sitelog::simulator {

// Thrown when an epoch starts without a confirmed write, because rollbacks and damage have removed it from
// every eligible node without a trace; or when no intact copy of a store is left. The guarantees exclude
// both, so nothing is left to check.
struct EveryCopyLost : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Sees every node and etcd at once, and checks the replication promises after each step. It learns what a
// node holds from its storage, never from what the node claims. A violation ends the process.
class LogOracle {
 public:
  struct NodeFacts {
    Epoch epoch{};  // Of the history that its log conforms to.
    std::uint64_t token = 0;
    rule::AckedLsns lsns;
    bool is_primary = false;
  };

  void observe_record(const consensus::ClusterRecord& record);
  void observe_operation(const consensus::Operation& operation);
  void observe_append(const std::string& node, Position previous_end, const log::Frame& frame);
  void observe_message(const std::string& node, const consensus::PeerMessage& message);
  void observe_node(const std::string& node, const NodeFacts& facts);
  void observe_process_end(const std::string& node);
  void observe_rollback(std::uint64_t directory_id) { identities_.observe_rollback(directory_id); }
  void observe_store_corruption(const std::string& node, bool is_corrupt) {
    corrupt_stores_[node] = is_corrupt;
  }
  // `node` lets clients read up to `position`.
  void observe_visible(const std::string& node, Position position);
  // The primary of `epoch` lets clients have their success up to `lsn`.
  void observe_confirmation(Epoch epoch, Lsn lsn);

  const consensus::ClusterRecord& get_record() const { return record_; }
  const consensus::History& get_history() const { return history_; }
  const ViewOracle& get_views() const { return epochs_.at(Epoch{record_.epoch()}); }
  // Those of the newest view that the current epoch's primary has sent.
  rule::NodeSet get_voters() const { return get_views().get_views().rbegin()->second.condition.get_voters(); }
  // What proved the last activation; kNone for the first and for a forced one without a proof.
  Proof get_last_proof() const { return last_proof_; }
  bool is_rolled_back(std::uint64_t directory_id) const { return identities_.is_rolled_back(directory_id); }
  // The end of the log that some node has shown or confirmed to clients.
  Lsn get_final_lsn() const { return final_lsn_; }
  // The end of the current history's log that any process of `node` has acknowledged at `level`, in the
  // epochs in which it was at `replayed`.
  Lsn find_replayed_ack_lsn(const std::string& node, Lsn rule::AckedLsns::*level) const;
  // Whether an operator gave up the promises for this position, by forcing a promotion after its epoch.
  bool is_forfeited(Epoch epoch) const { return epoch < last_forced_epoch_; }

 private:
  struct FrameFacts {
    Position previous_end;
    std::size_t hash = 0;
  };

  void observe_status(const std::string& node, const consensus::NodeStatus& status);
  void check_activation(const consensus::ClusterRecord& record);
  void check_no_write_is_lost(const consensus::EpochEntry& entry, const Reports& reports) const;
  void check_forced_promotion(const consensus::EpochEntry& entry, const Reports& reports) const;
  void check_removals(const consensus::ClusterRecord& record, const Reports& reports);

  consensus::ClusterRecord record_;
  consensus::History history_;
  Lsn final_lsn_;
  Epoch last_forced_epoch_{};
  Proof last_proof_ = Proof::kNone;
  bool is_primary_running_ = false;  // The process of `record_`, and it has not answered a later fence.
  std::map<Epoch, ViewOracle> epochs_;
  IdentityOracle identities_;
  std::map<std::uint64_t, Reports> reports_;       // By claim id.
  std::set<std::string> destroyed_nodes_;          // That any operation has named.
  std::map<Position, FrameFacts> frames_;          // By start.
  std::map<Position, std::int64_t> log_times_us_;  // By the end of a frame.
  // The `max_end_lsn` of each node's last status, or what it has flushed since. A claim drops the stopped
  // nodes.
  std::map<std::string, Position> status_ends_;
  std::set<std::string> stopped_nodes_;
  std::map<std::string, bool> corrupt_stores_;
};

}  // namespace sitelog::simulator
