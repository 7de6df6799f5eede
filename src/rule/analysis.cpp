#include "rule/analysis.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace sitelog::rule {
namespace {

constexpr std::size_t kMaxCombinationCount = std::size_t{1} << 18;

// Whether `nodes`, which has the monotone `property`, loses it without any one of its nodes.
bool is_minimal(NodeSet nodes, std::span<const NodeSet> classes,
                const std::function<bool(NodeSet)>& has_property) {
  return std::ranges::none_of(classes, [&](NodeSet node_class) {
    return (nodes & node_class) != 0 && has_property(nodes & ~std::bit_floor(nodes & node_class));
  });
}

// Steps through the sets that take the lowest n nodes of each class, like a mixed-radix counter.
// Returns 0 after the last set.
NodeSet get_next_combination(NodeSet nodes, std::span<const NodeSet> classes) {
  for (const NodeSet node_class : classes) {
    if (const NodeSet unused = node_class & ~nodes; unused != 0)
      return nodes | make_node_set(std::countr_zero(unused));
    nodes &= ~node_class;
  }
  return 0;
}

NodePattern make_pattern(NodeSet nodes, std::span<const NodeSet> classes) {
  NodePattern pattern;
  for (const NodeSet node_class : classes) {
    const std::size_t count = std::popcount(nodes & node_class);
    if (count > 0) pattern.push_back({count, node_class});
  }
  return pattern;
}

}  // namespace

Result<std::vector<NodePattern>> find_minimal_sets(std::span<const NodeSet> classes,
                                                   const std::function<bool(NodeSet)>& has_property) {
  std::size_t combination_count = 1;
  for (const NodeSet node_class : classes) {
    combination_count *= std::popcount(node_class) + 1;
    if (combination_count > kMaxCombinationCount) {
      return make_error(
          "the rule distinguishes {} classes of standbys, which gives more than {} combinations of failures",
          classes.size(), kMaxCombinationCount);
    }
  }
  std::vector<NodePattern> patterns;
  NodeSet nodes = 0;
  do {
    if (has_property(nodes) && is_minimal(nodes, classes, has_property))
      patterns.push_back(make_pattern(nodes, classes));
    nodes = get_next_combination(nodes, classes);
  } while (nodes != 0);
  std::ranges::stable_sort(patterns, {}, count_nodes);
  return patterns;
}

NodeSet get_first_set(const NodePattern& pattern) {
  NodeSet nodes = 0;
  for (const NodeChoice& choice : pattern) {
    for (std::size_t count = 0; count < choice.count; ++count)
      nodes |= make_node_set(std::countr_zero(choice.nodes & ~nodes));
  }
  return nodes;
}

std::vector<NodeSet> split_node_classes(std::span<const NodeSet> classes,
                                        std::span<const NodeSet> splitters) {
  std::vector<NodeSet> intersections;
  for (const NodeSet node_class : classes) {
    for (const NodeSet splitter : splitters) {
      if ((node_class & splitter) != 0) intersections.push_back(node_class & splitter);
    }
  }
  return intersections;
}

std::size_t count_nodes(const NodePattern& pattern) {
  std::size_t node_count = 0;
  for (const NodeChoice& choice : pattern) node_count += choice.count;
  return node_count;
}

std::vector<NodeSet> find_node_classes(const Rule& rule, NodeSet nodes) {
  std::vector<NodeSet> classes;
  for (std::size_t index = 0; index < rule.get_members().size(); ++index) {
    if (!contains(nodes, index)) continue;
    const auto node_class = std::ranges::find_if(classes, [&](NodeSet candidate) {
      return rule.are_interchangeable(std::countr_zero(candidate), index);
    });
    (node_class == classes.end() ? classes.emplace_back() : *node_class) |= make_node_set(index);
  }
  return classes;
}

NodeSet find_writable_primaries(const Rule& rule, NodeSet nodes) {
  NodeSet primaries = 0;
  for (std::size_t index = 0; index < rule.get_members().size(); ++index) {
    if (contains(nodes, index) && rule.is_satisfied(index, nodes)) primaries |= make_node_set(index);
  }
  return primaries;
}

}  // namespace sitelog::rule
