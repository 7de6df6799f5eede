// Turns an operator's request into a consensus::Operation. The active monitor decides whether it is safe.
// Only run_operation performs I/O, and everything requires `state.membership`.
#pragma once

#include <optional>
#include <string>

#include "admin/cluster_state.h"
#include "admin/report.h"

namespace sitelog::admin {

// In both structs, an unset field changes nothing.
struct RuleChange {
  std::optional<std::string> rule;
  std::optional<std::string> site_loss_rule;  // Empty removes it.
  std::optional<std::string> preferred_site;
  bool may_stop_writes = false;
};

struct MemberChange {
  std::optional<AckLevel> ack_level;
  std::optional<int> priority;
  const config::NodeConfig* addresses = nullptr;
  std::optional<std::string> site;
};

Result<consensus::Operation> make_reconfiguration(const ClusterState& state,
                                                  const consensus::Configuration& configuration,
                                                  const std::string& cause);
Result<consensus::Operation> make_rule_change(const ClusterState& state, const RuleChange& change);
// A node in a site that the cluster has never had needs that site as `stated_site`.
Result<consensus::Operation> make_member_addition(const ClusterState& state, const config::NodeConfig& node,
                                                  const std::string& stated_site = {});
Result<consensus::Operation> make_member_removal(const ClusterState& state, const std::string& name);
Result<consensus::Operation> make_member_change(const ClusterState& state, const std::string& name,
                                                const MemberChange& change);
Result<consensus::Operation> make_switchover(const ClusterState& state, const std::string& name);

// Returns once the monitors report the new epoch, so that a following `status` does not show the transition.
Result<Report> run_operation(const ClusterClient& client, const ClusterState& state,
                             consensus::Operation operation);

}  // namespace sitelog::admin
