// The commit condition of docs/commit-rules.md, evaluated by brute force. It uses the rule's formula, but
// nothing of consensus/quorum, which it checks.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "consensus/record/membership.h"

namespace sitelog::simulator {

class CommitCondition {
 public:
  // `membership` is that of the view's epoch, and must outlive the condition.
  CommitCondition(const consensus::Membership& membership, const consensus::View& view);

  std::size_t get_primary_index() const { return primary_index_; }
  rule::NodeSet get_voters() const { return voters_; }
  rule::NodeSet get_successors() const { return successors_; }
  rule::NodeSet get_eligible_nodes() const { return eligible_nodes_; }
  const consensus::NodeIdentity& get_identity(std::size_t index) const { return identities_[index]; }

  // Whether the guard forbids a commit that `successors` lack: they are a covered takeover set.
  bool is_blocking(rule::NodeSet successors) const;
  // `holders` need not include the primary.
  bool is_commit_set(rule::NodeSet holders) const;
  bool intersects_every_commit_set(rule::NodeSet nodes) const {
    return rule::contains(nodes, primary_index_) || !is_commit_set(~nodes);
  }
  // Whether the standbys with `lsns`, which is indexed by member, allow a commit up to `lsn`.
  bool allows_commit(std::span<const rule::AckedLsns> lsns, Lsn lsn) const;

 private:
  bool can_take_over(rule::NodeSet nodes) const;
  rule::NodeSet expand_to_sites(rule::NodeSet nodes) const;

  const consensus::Membership& membership_;
  std::optional<rule::Rule> site_loss_rule_;
  std::size_t primary_index_;
  rule::NodeSet voters_ = 0;
  rule::NodeSet successors_ = 0;
  rule::NodeSet eligible_nodes_ = 0;
  std::vector<consensus::NodeIdentity> identities_;
  mutable std::vector<std::optional<bool>> blocking_cache_;  // By set of successors.
};

// Whether one of `nodes`, as the primary, meets `rule` with the others.
bool can_meet_rule(const rule::Rule& rule, rule::NodeSet nodes);

}  // namespace sitelog::simulator
