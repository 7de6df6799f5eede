#include "consensus/quorum/quorum_rules.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/mutation.h"
#include "rule/analysis.h"

namespace sitelog::consensus {
namespace {

// The subsets of this many sites are enumerated.
constexpr std::size_t kMaxExactSiteCount = 8;

}  // namespace

QuorumRules::QuorumRules(rule::Rule normal_rule, std::optional<rule::Rule> site_loss_rule,
                         bool is_site_loss_rule_active)
    : normal_rule_(std::move(normal_rule)),
      site_loss_rule_(std::move(site_loss_rule)),
      rule_in_force_(is_site_loss_rule_active ? site_loss_rule_.value_or(normal_rule_) : normal_rule_),
      node_classes_(rule::find_node_classes(normal_rule_, get_all_nodes())) {
  for (const std::string& site : rule::get_site_names(get_members()))
    sites_.push_back(rule::get_site_nodes(site, get_members()));
  if (!site_loss_rule_) return;
  node_classes_ =
      rule::split_node_classes(node_classes_, rule::find_node_classes(*site_loss_rule_, get_all_nodes()));
  site_loss_scopes_ = is_site_loss_rule_active || sites_.size() > kMaxExactSiteCount
                          ? std::vector{get_all_nodes()}
                          : find_site_loss_scopes();
}

std::vector<rule::NodeSet> QuorumRules::find_site_loss_scopes() const {
  std::vector<rule::NodeSet> scopes;
  // In descending order, each subset of the sites follows all of its supersets.
  for (rule::NodeSet site_subset = rule::make_full_node_set(sites_.size()); site_subset != 0; --site_subset) {
    rule::NodeSet nodes = 0;
    for (std::size_t index = 0; index < sites_.size(); ++index)
      nodes |= rule::contains(site_subset, index) ? sites_[index] : 0;
    const auto includes_nodes = [&](rule::NodeSet scope) { return (nodes & ~scope) == 0; };
    if (std::ranges::none_of(scopes, includes_nodes) && !can_meet_rule(normal_rule_, nodes))
      scopes.push_back(nodes);
  }
  return scopes;
}

rule::NodeSet QuorumRules::expand_to_sites(rule::NodeSet nodes) const {
  rule::NodeSet expanded_nodes = 0;
  for (const rule::NodeSet site : sites_) expanded_nodes |= (site & nodes) != 0 ? site : 0;
  return expanded_nodes;
}

bool QuorumRules::can_meet_rule(const rule::Rule& rule, rule::NodeSet nodes) const {
  return std::ranges::any_of(node_classes_, [&](rule::NodeSet node_class) {
    return (nodes & node_class) != 0 && rule.is_satisfied(std::countr_zero(nodes & node_class), nodes);
  });
}

bool QuorumRules::can_take_over(rule::NodeSet nodes) const {
  if (can_meet_rule(normal_rule_, nodes)) return true;
  // Without this: the primary commits with one local and one remote standby, and fails together with the
  // remote site. The two other local standbys meet the site-loss rule, but cannot prove that they have the
  // log.
  return !is_mutated("omit_site_loss_rule") &&
         std::ranges::any_of(site_loss_scopes_, [&](rule::NodeSet scope) {
           return can_meet_rule(*site_loss_rule_, nodes & scope);
         });
}

}  // namespace sitelog::consensus
