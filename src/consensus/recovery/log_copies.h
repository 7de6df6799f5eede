// The safety half of planning: which nodes must hold the chosen log before an epoch may start with it.
#pragma once

#include <string>

#include "base/result.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

// The copies of the log up to one end LSN. Indexes and sets refer to the new epoch's membership.
class LogCopies {
 public:
  // All references must outlive this object.
  LogCopies(const RecoveryContext& context, const NodeReports& reports, const Membership& membership,
            Lsn end_lsn);

  rule::NodeSet get_holders() const { return members_.get_holders(end_lsn_); }
  // Returns the holders after `fetching_nodes` have fetched the log over the connections between the nodes.
  rule::NodeSet find_future_holders(rule::NodeSet fetching_nodes) const;

  // Whether the log is committed, or is flushed outside the old primary's site, and no holder is leaving.
  bool is_log_protected(std::size_t primary_index, rule::NodeSet holders) const;
  // Whether an activation is safe once `fetching_nodes` have fetched the log.
  bool can_activate(std::size_t primary_index, rule::NodeSet fetching_nodes) const;

  // Returns a member that leaves the cluster while the others may not hold its confirmed writes as the normal
  // rule requires, or an empty string. `holders` count as having the whole log, and so does a member that
  // leaves without a report. `site_loss_rule` is no operator's consent to give up a copy. A corrupt store
  // replaces no copy, because the log that it has applied may be trimmed. Nor does a damaged log.
  std::string find_leaving_holder(std::size_t primary_index, rule::NodeSet holders) const;
  // Fails if such a member would remain even after every reporter had fetched the log, or if a member
  // that leaves may have the last copy of old payloads, or its site's last copy under a rule that needs two
  // sites.
  Result<> check_leaving_holders(std::size_t primary_index) const;

 private:
  Result<> check_leaving_payloads(std::size_t primary_index) const;
  rule::NodeSet find_corrupt_nodes() const;
  rule::NodeSet find_damaged_nodes() const;

  const RecoveryContext& context_;
  const NodeReports& reports_;
  const Membership& membership_;
  MemberReports members_;
  Lsn end_lsn_;
};

}  // namespace sitelog::consensus
