#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "consensus/messages.pb.h"
#include "consensus/record/membership.h"
#include "consensus/replica/voter_set.h"
#include "replication/progress.h"

namespace sitelog::consensus {

// The primary's side of the Amendment: the three changes that it can make without etcd. Each rests on an
// intersection with the nodes that report to a recovery. See journal/decisions/amendments.md.
//
// Invariants: a voter is added, or a process admitted, only once a commit set has stored that. The standbys
// confirm neither a write nor a read barrier until, for every freeze, half of its witnesses have stored its
// end.
class AmendmentAuthor {
 public:
  // The references must outlive this object.
  AmendmentAuthor(const Membership& membership, std::size_t primary_index, Epoch epoch, VoterSet& voters,
                  const replication::ProgressTable& standbys);

  // For every heartbeat, once its sequence is nonzero.
  const Amendment& get_amendment() const { return amendment_; }
  bool is_frozen() const { return !freeze_end_sequences_.empty(); }
  // The rule could be met, but too few witnesses store the end of the freeze. Only a new epoch helps.
  bool is_freeze_stalled() const { return unfreeze_timer_.has_held_for(kStallTimeout); }
  std::string describe_stalled_freeze() const;

  // Returns whether the amendment has changed since the last call.
  bool update(Lsn commit_lsn, bool has_active_monitor, TimePoint now);
  void handle_ack(const std::string& peer, const AmendmentAck& ack);
  // Returns whether `request` is granted. The standby repeats it until then.
  bool handle_admission_request(const std::string& peer, const Admission& request);

 private:
  bool is_commit_set(rule::NodeSet standbys) const;
  rule::NodeSet get_holders(std::uint64_t sequence) const;
  std::uint64_t advance_sequence();
  bool is_stored_by_half(rule::NodeSet witnesses, std::uint64_t sequence) const;
  bool should_freeze_with(rule::NodeSet witnesses, bool has_active_monitor) const;
  rule::NodeSet find_saving_standbys(TimePoint now) const;
  void update_freezes(Lsn commit_lsn, bool has_active_monitor, TimePoint now);
  void add_freeze(Lsn commit_lsn, rule::NodeSet witnesses);
  void end_freeze(int index);  // `index` is in `amendment_.freezes()`.

  const Membership& membership_;
  std::size_t primary_index_;
  VoterSet& voters_;
  const replication::ProgressTable& standbys_;
  Amendment amendment_;
  std::uint64_t announced_sequence_ = 0;
  std::vector<std::uint64_t> stored_sequences_;  // By member index.
  // By the witnesses of each freeze that a recovery could still use: the sequence of the first amendment
  // without it, or UINT64_MAX.
  std::map<rule::NodeSet, std::uint64_t> freeze_end_sequences_;
  // The standbys that were usable when the last freeze ended, and the sequence of that end.
  rule::NodeSet unfreeze_standbys_ = 0;
  std::uint64_t unfreeze_sequence_ = 0;
  std::optional<TimePoint> unfreeze_time_;
  bool has_freeze_recurred_ =
      false;  // The last freeze began within kStateSaveTimeout of an earlier one's end.
  ConditionTimer request_timer_;
  ConditionTimer freeze_timer_;
  ConditionTimer unfreeze_timer_;
};

}  // namespace sitelog::consensus
