#include "consensus/recovery/commit_sets.h"

#include <utility>
#include <vector>

namespace sitelog::consensus {
namespace {

// Enough for every subset of 13 standbys.
constexpr int kMaxStepCount = 1 << 14;

}  // namespace

bool holds_for_every_commit_set(const rule::Rule& old_rule, std::size_t old_primary_index,
                                const Membership& new_membership,
                                const std::function<bool(rule::NodeSet)>& predicate) {
  const std::vector<rule::Member>& old_members = old_rule.get_members();
  // Each entry stands for the sets that have `nodes` and any subset of the members below `undecided_count`.
  std::vector<std::pair<rule::NodeSet, std::size_t>> stack{
      {rule::make_node_set(old_primary_index), old_members.size()}};
  for (int step_count = 0; !stack.empty(); ++step_count) {
    const auto [nodes, undecided_count] = stack.back();
    stack.pop_back();
    if (!old_rule.is_satisfied(old_primary_index, nodes | rule::make_full_node_set(undecided_count)))
      continue;
    const std::vector<std::string> names = rule::get_node_names(nodes, old_members);
    if (predicate(new_membership.find_nodes({names.begin(), names.end()}))) continue;
    if (old_rule.is_satisfied(old_primary_index, nodes) || step_count >= kMaxStepCount) return false;
    const std::size_t index = undecided_count - 1;
    stack.emplace_back(nodes | rule::make_node_set(index), index);
    if (index != old_primary_index) stack.emplace_back(nodes, index);
  }
  return true;
}

}  // namespace sitelog::consensus
