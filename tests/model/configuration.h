// A layout of sites with a commit rule, and the commit condition with its guard.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/node_set.h"

namespace sitelog::model {

enum class Rule : std::uint8_t {
  kDefault,  // 2 standbys, 1 of them remote.
  kOneRemote,
  kLocalAndRemote,
  kTwoRemote,
  kTwoSites,
  kMajority,
  kOneStandby,
  kNamed  // 1 node of site 1, and node 1 or 2.
};

class Configuration {
 public:
  // The site-loss rule, if any, is ANY 1 OF standbys.
  Configuration(const std::vector<int>& site_sizes, Rule rule, bool has_site_loss_rule);

  const std::string& get_layout_name() const { return layout_name_; }
  bool has_site_loss_rule() const { return has_site_loss_rule_; }
  int get_node_count() const { return node_count_; }
  NodeSet get_all_nodes() const { return make_set(node_count_) - 1; }
  NodeSet expand_to_sites(NodeSet nodes) const { return expanded_sets_[nodes]; }
  NodeSet get_site_nodes(int node) const { return expand_to_sites(make_set(node)); }

  bool satisfies_rule(int primary, NodeSet nodes) const;
  // Whether one of `nodes`, as the primary, meets the normal rule with the others.
  bool can_meet_rule(NodeSet nodes) const;
  // Whether `nodes` could accept writes under the normal rule, or under the site-loss rule.
  bool can_take_over(NodeSet nodes) const { return takeover_table_[nodes] != 0; }
  // Whether the primary can wait for one of `nodes` without waiting for a site that the rule does not need.
  bool is_covered(int primary, NodeSet voters, NodeSet nodes) const;
  // Whether the guard forbids a commit that `lagging_nodes` lack.
  bool is_blocking(int primary, NodeSet voters, NodeSet lagging_nodes) const {
    return can_take_over(lagging_nodes) && is_covered(primary, voters, lagging_nodes);
  }
  // The commit condition. `voters` and `successors` exclude the primary.
  bool is_commit_set(int primary, NodeSet voters, NodeSet successors, NodeSet holders) const {
    return satisfies_rule(primary, holders & voters) && !is_blocking(primary, voters, successors & ~holders);
  }

  // Whether the guard forbids a commit by `holders` because no local successor has it, although those could
  // take over with the remote nodes among `received_nodes`.
  bool lacks_local_holder(int primary, NodeSet successors, NodeSet received_nodes, NodeSet holders) const;

 private:
  Rule rule_;
  bool has_site_loss_rule_;
  int node_count_ = 0;
  std::string layout_name_;
  std::vector<NodeSet> site_nodes_;
  std::vector<NodeSet> expanded_sets_;
  std::vector<char> takeover_table_;
};

// Returns each combination that node 0 can satisfy as the primary, with and without a site-loss rule.
std::vector<Configuration> make_configurations(const std::vector<std::vector<int>>& layouts,
                                               const std::vector<Rule>& rules);

}  // namespace sitelog::model
