#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "log/frame.h"
#include "protocol/history.h"
#include "protocol/membership.h"
#include "protocol/messages.pb.h"

namespace sitelog::simulator {

// Sees every node and etcd at once, and checks the replication promises after each step. It learns what a
// node holds from its storage, never from what the node claims. A violation aborts the process.
class LogOracle {
 public:
  struct NodeFacts {
    Epoch epoch{};  // Of the history that its log conforms to.
    rule::AckedLsns lsns;
    bool is_primary = false;
    bool is_trusted = false;  // Registered and not suspect.
  };

  void observe_record(const protocol::ClusterRecord& record);
  void observe_append(const std::string& node, Position previous_end, const log::Frame& frame);
  void observe_message(const std::string& node, const protocol::PeerMessage& message);
  void observe_node(const std::string& node, const NodeFacts& facts, const protocol::History& history);
  // `node` lets clients read up to `position`.
  void observe_visible(const std::string& node, Position position);
  // The primary of `epoch` lets clients have their success up to `lsn`.
  void observe_confirmation(Epoch epoch, Lsn lsn);

  const protocol::ClusterRecord& get_record() const { return record_; }
  const protocol::History& get_history() const { return history_; }
  // The end of the log that some node has shown or confirmed to clients.
  Lsn get_final_lsn() const { return final_lsn_; }
  // Whether an operator gave up the promises for this position, by forcing a promotion after its epoch.
  bool is_forfeited(Epoch epoch) const { return epoch < last_forced_epoch_; }

 private:
  struct EpochFacts {
    protocol::Membership membership;
    std::size_t primary_index = 0;
    rule::NodeSet voters = 0;                // Of the newest record of the epoch.
    std::vector<rule::AckedLsns> held_lsns;  // The most that each member ever held in the epoch.
    std::vector<rule::AckedLsns> acked_lsns;
    bool is_primary_fenced = false;  // The primary's own process has reported to a later fence.
    std::optional<Lsn> confirmed_lsn;
  };
  struct FrameFacts {
    Position previous_end;
    std::size_t hash = 0;
  };
  struct NodePromises {
    Epoch fence_epoch{};
    std::map<Epoch, Lsn> reported_lsns;  // For each fence, the least that it reported while not suspect.
    std::map<Epoch, Lsn> acked_lsns;
  };

  void check_activation(const protocol::ClusterRecord& record);
  // Returns what the current epoch's primary may still confirm, given the acknowledgements that were sent.
  Lsn find_confirmable_lsn() const;
  void check_recovery_quorum(Epoch fence_epoch, Lsn start_lsn);
  void check_commit_set(Epoch epoch) const;

  protocol::ClusterRecord record_;
  protocol::History history_;
  Lsn final_lsn_;
  Epoch last_forced_epoch_{};
  std::map<Epoch, EpochFacts> epochs_;
  std::map<Position, FrameFacts> frames_;
  std::map<std::string, NodePromises> promises_;
};

}  // namespace sitelog::simulator
