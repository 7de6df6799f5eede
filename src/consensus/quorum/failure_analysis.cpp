#include "consensus/quorum/failure_analysis.h"

#include <array>
#include <functional>

namespace sitelog::consensus {
namespace {

using NodePredicate = std::function<bool(rule::NodeSet)>;

// Returns the minimal subsets of `nodes` that have the monotone property, without those that `is_excluded`.
Result<NodePatterns> find_minimal_subsets(const ViewQuorum& quorum, rule::NodeSet nodes,
                                          const NodePredicate& has_property,
                                          const NodePredicate& is_excluded = nullptr) {
  const ViewRoles& roles = quorum.get_roles();
  const std::array role_classes{nodes & roles.successors, nodes & roles.voters & ~roles.successors};
  Result<NodePatterns> patterns = rule::find_minimal_sets(
      rule::split_node_classes(quorum.get_rules().get_node_classes(), role_classes), has_property);
  if (patterns && is_excluded) {
    std::erase_if(*patterns, [&](const rule::NodePattern& pattern) {
      return is_excluded(rule::get_first_set(pattern));
    });
  }
  return patterns;
}

}  // namespace

Result<NodePatterns> find_commit_sets(const ViewQuorum& quorum) {
  return find_minimal_subsets(quorum, quorum.get_roles().voters,
                              [&](rule::NodeSet holders) { return quorum.is_commit_set(holders); });
}

Result<NodePatterns> find_write_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters) {
  return find_minimal_subsets(quorum, running_voters, [&](rule::NodeSet failed_nodes) {
    return !quorum.meets_rule(running_voters & ~failed_nodes);
  });
}

Result<NodePatterns> find_guard_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters) {
  return find_minimal_subsets(
      quorum, running_voters,
      [&](rule::NodeSet failed_nodes) { return quorum.is_blocking(~running_voters | failed_nodes); },
      [&](rule::NodeSet failed_nodes) { return !quorum.meets_rule(running_voters & ~failed_nodes); });
}

Result<NodePatterns> find_failover_blockers(const ViewQuorum& quorum, rule::NodeSet running_voters) {
  return find_minimal_subsets(quorum, running_voters, [&](rule::NodeSet failed_nodes) {
    return !quorum.intersects_every_commit_set(running_voters & quorum.get_roles().voters & ~failed_nodes);
  });
}

Result<NodePatterns> find_restart_blockers(const ViewQuorum& quorum) {
  const QuorumRules& rules = quorum.get_rules();
  const rule::NodeSet primary = rule::make_node_set(quorum.get_roles().primary_index);
  rule::NodeSet durable_voters = 0;
  for (std::size_t index = 0; index < rules.get_members().size(); ++index) {
    if (rules.get_members()[index].ack_level != AckLevel::kReceived)
      durable_voters |= rule::make_node_set(index) & quorum.get_roles().voters;
  }
  const std::array role_classes{primary, durable_voters, ~(primary | durable_voters)};
  return rule::find_minimal_sets(
      rule::split_node_classes(rules.get_node_classes(), role_classes), [&](rule::NodeSet absent_nodes) {
        return absent_nodes != 0 &&
               !quorum.intersects_every_commit_set((primary | durable_voters) & ~absent_nodes);
      });
}

Result<NodePatterns> find_uncovered_takeover_sets(const ViewQuorum& quorum) {
  return find_minimal_subsets(
      quorum, quorum.get_roles().successors,
      [&](rule::NodeSet nodes) { return quorum.get_rules().can_take_over(nodes); },
      [&](rule::NodeSet nodes) { return quorum.is_covered(nodes); });
}

SiteLossOutcome predict_site_loss(const ViewQuorum& quorum, std::string_view site) {
  using enum SiteLossOutcome;
  const QuorumRules& rules = quorum.get_rules();
  const rule::NodeSet survivors = rules.get_all_nodes() & ~rule::get_site_nodes(site, rules.get_members());
  if (!quorum.intersects_every_commit_set(survivors)) return kConfirmedWritesAtRisk;
  const rule::NodeSet primaries = rule::find_writable_primaries(rules.get_rule(), survivors);
  if (rule::contains(primaries, quorum.get_roles().primary_index)) return kWritesContinue;
  if (primaries != 0) return kFailsOver;
  return rules.can_take_over(survivors) ? kNeedsSiteLossRule : kWritesStop;
}

}  // namespace sitelog::consensus
