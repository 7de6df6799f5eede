#pragma once

#include <map>
#include <optional>
#include <string>

#include "consensus/record/epoch_evidence.h"
#include "consensus/record/membership.h"

namespace sitelog::consensus {

// Decides whether a node may be missing a newer epoch or newer commits, and whether its clients should then
// look for another node. Performs no I/O.
//
// The primary's epoch is confirmed by the Acks of a commit set, because a recovery fences a node of each.
// The primary relays that to the standbys. The monitors confirm the epoch to every node.
class NodeFreshness {
 public:
  // `config` must outlive this object.
  NodeFreshness(const config::Config& config, TimePoint now);

  void handle_pause(TimePoint now) { resume_time_ = now; }
  // On the primary: the member at `index` sent an Ack in the current epoch.
  void record_ack(std::size_t index) { acknowledging_nodes_ |= rule::make_node_set(index); }
  void handle_monitor_confirmation(const EpochConfirmation& confirmation, TimePoint now);
  void handle_primary_confirmation(const EpochConfirmation& confirmation, TimePoint now);

  // Call it every tick on a registered node, once an epoch is activated. `membership` is that of `record`.
  // `counted_voters` is set on the primary only.
  void update_verdict(const ClusterRecord& record, const Membership& membership,
                      std::optional<rule::NodeSet> counted_voters,
                      const std::map<std::string, PeerState>& peer_states, TimePoint now);
  // On the primary: returns the message for the standbys, once in each heartbeat interval.
  std::optional<PeerMessage> take_due_confirmation(TimePoint now);

  // See the fields of ServingState with these names.
  const std::string& get_stale_reason() const { return stale_reason_; }
  bool is_isolated() const { return is_isolated_; }

 private:
  bool may_predate_pause(TimePoint now) const;
  bool have_monitors_stopped(const std::map<std::string, PeerState>& peer_states) const;

  const config::Config& config_;
  EpochEvidence evidence_;
  std::uint64_t epoch_ = 0;
  rule::NodeSet acknowledging_nodes_ = 0;  // Since `round_start_time_`.
  TimePoint round_start_time_;
  TimePoint primary_contact_time_;
  TimePoint resume_time_;
  TimePoint next_send_time_;
  std::string stale_reason_;
  bool is_isolated_ = false;
};

}  // namespace sitelog::consensus
