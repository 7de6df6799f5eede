// Which failures a view survives, for reports. The find_ functions return minimal sets, smallest first, and
// fail if the rules distinguish too many nodes to enumerate them.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "consensus/quorum/view_quorum.h"
#include "rule/analysis.h"

namespace sitelog::consensus {

using NodePatterns = std::vector<rule::NodePattern>;

// The voters with which the primary commits.
Result<NodePatterns> find_commit_sets(const ViewQuorum& quorum);

// The subsets of `running_voters` without which the rest cannot meet the rule. Writes stop until a node
// returns.
Result<NodePatterns> find_write_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters);

// The subsets of `running_voters` whose simultaneous failure leaves a rest that meets the rule, but is no
// commit set. Writes wait until a monitor has written the next view to etcd.
Result<NodePatterns> find_guard_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters);

// The subsets of `running_voters` whose failure, together with the primary's, leaves no recovery quorum.
Result<NodePatterns> find_failover_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters);

// The sets of members, which may include the primary, whose absence after a power loss on every machine
// leaves no recovery quorum even with an attestation. A standby at `received` then knows of a loss, and
// proves nothing.
Result<NodePatterns> find_restart_blockers(const ViewQuorum& quorum);

// The takeover sets of successors that no commit waits for, so that they cannot prove that they have every
// confirmed write. An example is the remote site under `ANY 1 OF standbys`.
Result<NodePatterns> find_uncovered_takeover_sets(const ViewQuorum& quorum);

enum class SiteLossOutcome : std::uint8_t {
  kWritesContinue,         // The primary survives and satisfies the rule.
  kFailsOver,              // A survivor becomes primary and satisfies the rule.
  kNeedsSiteLossRule,      // Only the site loss rule can be satisfied.
  kWritesStop,             // Every confirmed write survives, but no rule can be satisfied.
  kConfirmedWritesAtRisk,  // The site alone contains a commit set, so there is no recovery quorum.
};

// The outcome of losing every node in `site` while all other voters run.
SiteLossOutcome predict_site_loss(const ViewQuorum& quorum, std::string_view site);

}  // namespace sitelog::consensus
