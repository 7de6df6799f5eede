// Which failures a rule survives. Every answer comes from Rule's evaluator.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rule/rule.h"

namespace sitelog::rule {

// Any `count` of the interchangeable `nodes`.
struct NodeChoice {
  std::size_t count = 0;
  NodeSet nodes = 0;
};

// A family of node sets: each set takes one selection from every choice. The choices are disjoint.
using NodePattern = std::vector<NodeChoice>;

std::size_t count_nodes(const NodePattern& pattern);
// Returns the set of `pattern` that has the lowest indexes.
NodeSet get_first_set(const NodePattern& pattern);

// Partitions `nodes` into classes of interchangeable members.
std::vector<NodeSet> find_node_classes(const Rule& rule, NodeSet nodes);

// Returns every intersection of one of `classes` with one of `splitters` that is not empty.
std::vector<NodeSet> split_node_classes(std::span<const NodeSet> classes, std::span<const NodeSet> splitters);

// Returns the minimal subsets of `classes` that have a monotone property, smallest first. The property must
// depend only on the number of nodes from each class. Fails if those numbers have too many combinations.
Result<std::vector<NodePattern>> find_minimal_sets(std::span<const NodeSet> classes,
                                                   const std::function<bool(NodeSet)>& has_property);

// The next three functions enumerate node counts per class, not subsets. They return minimal sets, smallest
// first, and fail if the rule distinguishes too many nodes for that.

// The subsets of `standbys` whose failure leaves the rest of `standbys` unable to satisfy the rule.
Result<std::vector<NodePattern>> find_write_blockers(const Rule& rule, std::size_t primary_index,
                                                     NodeSet standbys);

// The subsets of `voters` whose failure, together with the primary's, leaves no recovery quorum.
Result<std::vector<NodePattern>> find_failover_blockers(const Rule& rule, std::size_t primary_index,
                                                        NodeSet voters);

// The sets of members, which may include the primary, whose absence blocks the recovery after a power loss on
// every machine. Any one disk may then have been rolled back, and standbys at `received` are no evidence.
Result<std::vector<NodePattern>> find_restart_blockers(const Rule& rule, std::size_t primary_index);

// The members of `nodes` that, as primary, could satisfy the rule with the other members of `nodes`.
NodeSet find_writable_primaries(const Rule& rule, NodeSet nodes);

enum class SiteLossOutcome : std::uint8_t {
  kWritesContinue,         // The primary survives and satisfies the rule.
  kFailsOver,              // A survivor becomes primary and satisfies the rule.
  kNeedsSiteLossRule,      // Only the site loss rule can be satisfied.
  kWritesStop,             // Every confirmed write survives, but no rule can be satisfied.
  kConfirmedWritesAtRisk,  // The site alone contains a commit set, so there is no recovery quorum.
};

// The outcome of losing every node in `site` while all others are healthy voters.
SiteLossOutcome predict_site_loss(const Rule& rule, const std::optional<Rule>& site_loss_rule,
                                  std::size_t primary_index, std::string_view site);

}  // namespace sitelog::rule
