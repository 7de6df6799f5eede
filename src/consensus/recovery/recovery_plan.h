// Plans a recovery as a pure function of the nodes' reports. A probe applies the same function to predicted
// reports, so a recovery starts only if it could finish.
//
// The recovery quorum and LogCopies decide which plans are safe. CandidateRanking chooses among those.
#pragma once

#include <string>

#include "base/result.h"
#include "consensus/operations.pb.h"
#include "consensus/recovery/recovery_context.h"

namespace sitelog::consensus {

struct RecoveryPlan {
  Membership membership;  // Of the new epoch; the indexes and sets below refer to it.
  std::size_t primary_index = 0;
  RecoveryEnd permitted_ends;
  Lsn end_lsn;                    // One of `permitted_ends`.
  rule::NodeSet holders = 0;      // Members that have flushed the log up to `end_lsn`.
  rule::NodeSet ready_nodes = 0;  // Members that the primary reaches and that can soon be holders.
  bool can_meet_rule = false;     // `ready_nodes` include a commit set that can acknowledge.
  // They do with the old primary, if that sends this monitor nothing but is connected to the new one.
  bool can_meet_rule_with_old_primary = false;
  bool is_log_protected = false;  // As in LogCopies.
  std::string leaving_holder;     // As in LogCopies.

  const std::string& get_primary() const { return membership[primary_index].name; }
};

// Fails with the reason, naming the nodes that are awaited.
Result<RecoveryPlan> plan_recovery(const RecoveryContext& context, const NodeReports& reports,
                                   const Operation& operation);

// Returns the plan that the predicted reports, less that of `excluded_node`, would give.
Result<RecoveryPlan> probe_recovery(const RecoveryContext& context, const Operation& operation,
                                    const std::string& excluded_node = {});

}  // namespace sitelog::consensus
