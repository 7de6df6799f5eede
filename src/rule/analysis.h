// Enumerates sets of nodes by their counts in each class of interchangeable members.
#pragma once

#include <functional>
#include <span>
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

// The members of `nodes` that, as primary, could satisfy the rule with the other members of `nodes`.
NodeSet find_writable_primaries(const Rule& rule, NodeSet nodes);

}  // namespace sitelog::rule
