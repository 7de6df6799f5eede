#pragma once

#include <array>
#include <span>

#include "consensus/quorum/quorum_rules.h"
#include "consensus/quorum/view.h"

namespace sitelog::consensus {

// The commit sets of one view. A commit set is the primary and voters (`holders`) for which this holds:
//
//   non_holders   = successors - holders
//   is_commit_set = rule(holders) AND NOT (can_take_over(non_holders) AND is_covered(non_holders))
//
// The second term is the guard. It establishes the invariant that every commit set intersects every covered
// takeover set of successors. The guard also needs one of the local successors, if there are several and they
// could take over together with the remote members at `received`. Commits, recoveries and every report use
// this class.
//
// In each NodeSet parameter, bits other than those of the voters are ignored unless a comment says otherwise.
// Not thread-safe, even if const: the guard's results are cached.
class ViewQuorum {
 public:
  ViewQuorum(QuorumRules rules, const ViewRoles& roles);
  // `rules` must be those of the view's epoch. Fails as parse_view_roles does.
  static Result<ViewQuorum> parse(const QuorumRules& rules, const View& view);

  const QuorumRules& get_rules() const { return rules_; }
  const ViewRoles& get_roles() const { return roles_; }

  // These ignore acknowledgement levels.
  bool meets_rule(rule::NodeSet holders) const;  // Without the guard.
  bool is_commit_set(rule::NodeSet holders) const;
  bool is_freeze() const { return !is_commit_set(roles_.voters); }  // It has no commit set.
  // Whether every commit set contains one of `nodes`, which may include the primary. Always true in a freeze.
  bool intersects_every_commit_set(rule::NodeSet nodes) const;

  // Whether a commit can wait for one of `nodes` without waiting for a site that the rule does not need.
  bool is_covered(rule::NodeSet nodes) const;
  // Whether the guard holds a commit back while the successors among `non_holders` lack it. Monotone.
  bool is_blocking(rule::NodeSet non_holders) const;

  // What that member holds for the guard, which counts a `replayed` standby at `flushed`.
  Lsn get_guard_lsn(std::size_t index, const rule::AckedLsns& lsns) const {
    return rules_.get_members()[index].ack_level == AckLevel::kReceived ? lsns.received_lsn
                                                                        : lsns.flushed_lsn;
  }
  // Both return the highest LSN that `counted_nodes` hold, or 0 if they are too few. `acked_lsns` is indexed
  // by member, and other nodes count as holding nothing. Neither allocates.
  Lsn compute_rule_lsn(rule::NodeSet counted_nodes, std::span<const rule::AckedLsns> acked_lsns) const;
  Lsn compute_commit_lsn(rule::NodeSet counted_nodes, std::span<const rule::AckedLsns> acked_lsns) const;

 private:
  struct CacheEntry {
    rule::NodeSet non_holders = 0;  // The empty set never blocks, so the initial value is correct.
    bool is_blocking = false;
  };
  static constexpr int kCacheIndexBitCount = 8;

  QuorumRules rules_;
  ViewRoles roles_;
  rule::NodeSet required_local_nodes_;  // Unless it is empty, every commit set contains one of them.
  mutable std::array<CacheEntry, 1 << kCacheIndexBitCount> cache_{};
};

}  // namespace sitelog::consensus
