// The preference half of planning: which reporter should be the primary. No promise but the fifth depends on
// it.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// Ranks the candidates for one end LSN. Indexes and sets refer to the new epoch's membership.
class CandidateRanking {
 public:
  // All references must outlive this object.
  CandidateRanking(const RecoveryContext& context, const NodeReports& reports, const Membership& membership,
                   Lsn end_lsn, bool is_configuration_change);

  // Returns the index of `requested_primary`, or of the best candidate if that is empty.
  Result<std::size_t> choose_primary(const std::string& requested_primary) const;

  // Returns the reporters that do not lag. Uncommitted log is no lag.
  rule::NodeSet get_current_nodes() const { return current_nodes_; }
  // Returns those of them that have no disk fault, and are connected to the candidate in both directions.
  rule::NodeSet get_ready_nodes(std::size_t primary_index) const;

  bool can_commit(std::size_t primary_index, rule::NodeSet nodes) const;
  // An old primary that this monitor does not reach learns of the new epoch from the candidate, and follows
  // it.
  bool can_commit_with_old_primary(std::size_t primary_index, rule::NodeSet nodes) const;

 private:
  // In descending importance. Higher is better.
  struct Rank {
    bool has_no_known_loss = false;  // Otherwise its host or disk has just failed.
    bool has_commit_set = false;
    bool has_commit_set_with_old_primary = false;
    bool is_ready = false;
    bool needs_no_copy = false;
    bool has_intact_store = false;
    bool has_loaded_store = false;
    bool is_old_primary = false;
    bool has_all_payloads = false;  // The primary is the node to which the others redirect reads.
    bool has_fast_commit_set = false;
    bool is_in_preferred_site = false;
    bool has_no_blocked_path = false;  // Otherwise its idle paths may be blocked too.
    bool is_fast = false;
    bool has_short_replay = false;
    int priority = 0;
    Lsn verified_lsn;

    auto operator<=>(const Rank&) const = default;
  };

  // Computed once for each member, because a plan is made for each status.
  struct Connections {
    rule::NodeSet silent_nodes = 0;
    rule::NodeSet connected_nodes = 0;  // Without `silent_nodes`, and those to which it delivers no log.
  };

  rule::NodeSet find_current_nodes() const;
  rule::NodeSet find_fast_nodes() const;
  Rank rank_candidate(std::size_t index) const;

  const RecoveryContext& context_;
  const NodeReports& reports_;
  const Membership& membership_;
  MemberReports members_;
  Lsn end_lsn_;
  bool is_configuration_change_;
  std::vector<Connections> connections_;  // By member index.
  rule::NodeSet current_nodes_;
  rule::NodeSet fast_nodes_;
};

}  // namespace sitelog::consensus
