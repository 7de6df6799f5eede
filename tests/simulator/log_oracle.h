#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "consensus/messages.pb.h"
#include "consensus/record/history.h"
#include "consensus/record/membership.h"
#include "log/frame.h"
#include "simulator/amendment_oracle.h"

namespace sitelog::simulator {

// Sees every node and etcd at once, and checks the replication promises after each step. It learns what a
// node holds from its storage, never from what the node claims. A violation ends the process.
class LogOracle {
 public:
  struct NodeFacts {
    Epoch epoch{};  // Of the history that its log conforms to.
    rule::AckedLsns lsns;
    bool is_primary = false;
    bool is_trusted = false;  // Registered and not suspect.
  };

  void observe_record(const consensus::ClusterRecord& record);
  void observe_append(const std::string& node, Position previous_end, const log::Frame& frame);
  void observe_message(const std::string& node, const std::string& receiver,
                       const consensus::PeerMessage& message);
  void observe_node(const std::string& node, const NodeFacts& facts, const consensus::History& history);
  // `node` has lost log without a way to tell. Every later epoch must still contain the confirmed writes.
  void observe_undetectable_rollback(const std::string& node) { promises_[node].acked_lsns.clear(); }
  void observe_store_corruption(const std::string& node, bool is_corrupt) {
    promises_[node].is_store_corrupt = is_corrupt;
  }
  // `node` lets clients read up to `position`.
  void observe_visible(const std::string& node, Position position);
  // The primary of `epoch` lets clients have their success up to `lsn`.
  void observe_confirmation(Epoch epoch, Lsn lsn);

  const consensus::ClusterRecord& get_record() const { return record_; }
  const consensus::History& get_history() const { return history_; }
  rule::NodeSet get_voters() const { return epochs_.at(Epoch{record_.epoch()}).voters; }
  // The end of the log that some node has shown or confirmed to clients.
  Lsn get_final_lsn() const { return final_lsn_; }
  // The end of the current history's log that any process of `node` has acknowledged at `replayed`.
  Lsn find_replayed_ack_lsn(const std::string& node) const;
  // Whether an operator gave up the promises for this position, by forcing a promotion after its epoch.
  bool is_forfeited(Epoch epoch) const { return epoch < last_forced_epoch_; }

 private:
  struct EpochFacts {
    consensus::Membership membership;
    std::size_t primary_index = 0;
    rule::NodeSet voters = 0;                // Of the epoch's newest record and its amendments.
    std::vector<rule::AckedLsns> held_lsns;  // The most that each member ever held in the epoch.
    std::vector<rule::AckedLsns> acked_lsns;
    bool is_primary_fenced = false;  // The primary's own process has reported to a later fence.
    std::optional<Lsn> confirmed_lsn;
    AmendmentOracle amendments;
  };
  struct FrameFacts {
    Position previous_end;
    std::size_t hash = 0;
  };
  struct NodePromises {
    Epoch fence_epoch{};
    std::uint64_t reporting_incarnation = 0;
    std::map<Epoch, Lsn> reported_lsns;  // For each fence, the least that it reported while not suspect.
    std::map<Epoch, Lsn> acked_lsns;
    bool is_store_corrupt = false;
  };

  void observe_amendment_message(const std::string& node, const std::string& receiver,
                                 const consensus::PeerMessage& message);
  void check_activation(const consensus::ClusterRecord& record);
  // Returns what the current epoch's primary may still confirm, given the acknowledgements that were sent.
  Lsn find_confirmable_lsn() const;
  void check_recovery_quorum(Epoch fence_epoch, Lsn start_lsn);
  void check_removals(const consensus::ClusterRecord& record, const consensus::Membership& membership);
  void check_commit_set(Epoch epoch) const;

  consensus::ClusterRecord record_;
  consensus::History history_;
  Lsn final_lsn_;
  Epoch last_forced_epoch_{};
  std::map<Epoch, EpochFacts> epochs_;
  std::map<Position, FrameFacts> frames_;
  std::map<std::string, NodePromises> promises_;
  std::map<std::uint64_t, Epoch> granted_admissions_;  // By incarnation; 0 once that process has acted on it.
};

}  // namespace sitelog::simulator
