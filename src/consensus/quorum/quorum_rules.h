// Pure and immutable, like everything in this directory: no clock, no I/O and no other part of `consensus`.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "rule/rule.h"

namespace sitelog::consensus {

// The rules of one epoch's configuration, and the sets of nodes that could take over under them.
//
// Every release that shares a cluster must compute the same takeover sets: the primary commits by them, and a
// recovery derives the primary's commit sets from them.
class QuorumRules {
 public:
  // Both rules must have the same members. `is_site_loss_rule_active` is ignored without a `site_loss_rule`.
  explicit QuorumRules(rule::Rule normal_rule, std::optional<rule::Rule> site_loss_rule = std::nullopt,
                       bool is_site_loss_rule_active = false);

  // The rule in force, which is the site-loss rule while that is active.
  const rule::Rule& get_rule() const { return rule_in_force_; }
  const rule::Rule& get_normal_rule() const { return normal_rule_; }
  std::span<const rule::Member> get_members() const { return normal_rule_.get_members(); }
  rule::NodeSet get_all_nodes() const { return rule::make_full_node_set(get_members().size()); }

  // Returns all members of the sites in which `nodes` has a member.
  rule::NodeSet expand_to_sites(rule::NodeSet nodes) const;

  // Whether `nodes` is a takeover set: one of them, as the primary, meets the rule with the others, or meets
  // the site-loss rule within sites that cannot meet the normal rule. Monotone. With more than 8 sites, every
  // set that meets the site-loss rule counts, which only makes commits wait for more nodes.
  bool can_take_over(rule::NodeSet nodes) const;

  // Partitions the members into classes that neither rule distinguishes.
  const std::vector<rule::NodeSet>& get_node_classes() const { return node_classes_; }

 private:
  bool can_meet_rule(const rule::Rule& rule, rule::NodeSet nodes) const;
  std::vector<rule::NodeSet> find_site_loss_scopes() const;

  rule::Rule normal_rule_;
  std::optional<rule::Rule> site_loss_rule_;
  rule::Rule rule_in_force_;
  std::vector<rule::NodeSet> sites_;
  std::vector<rule::NodeSet> node_classes_;
  std::vector<rule::NodeSet> site_loss_scopes_;  // The maximal sets within which the site-loss rule applies.
};

}  // namespace sitelog::consensus
