#include "model/configuration.h"

#include <bit>

namespace sitelog::model {

Configuration::Configuration(const std::vector<int>& site_sizes, Rule rule, bool has_site_loss_rule)
    : rule_(rule), has_site_loss_rule_(has_site_loss_rule) {
  for (const int size : site_sizes) {
    site_nodes_.push_back((make_set(size) - 1) << node_count_);
    node_count_ += size;
    layout_name_ += (layout_name_.empty() ? "" : "+") + std::to_string(size);
  }
  for (NodeSet nodes = 0; nodes <= get_all_nodes(); ++nodes) {
    expanded_sets_.push_back(0);
    for (const NodeSet site : site_nodes_) expanded_sets_.back() |= (site & nodes) != 0 ? site : 0;
  }
  for (NodeSet nodes = 0; nodes <= get_all_nodes(); ++nodes) {
    bool is_takeover_set = can_meet_rule(nodes);
    visit_subsets(nodes, [&](NodeSet subset) {
      is_takeover_set |=
          has_site_loss_rule && std::popcount(subset) >= 2 && !can_meet_rule(expand_to_sites(subset));
    });
    takeover_table_.push_back(static_cast<char>(is_takeover_set));
  }
}

bool Configuration::satisfies_rule(int primary, NodeSet nodes) const {
  const NodeSet standbys = nodes & ~make_set(primary);
  const NodeSet remote = standbys & ~get_site_nodes(primary);
  switch (rule_) {
    case Rule::kDefault:
      return std::popcount(standbys) >= 2 && remote != 0;
    case Rule::kOneRemote:
      return remote != 0;
    case Rule::kLocalAndRemote:
      return remote != 0 && standbys != remote;
    case Rule::kTwoRemote:
      return std::popcount(remote) >= 2;
    case Rule::kTwoSites:
      return remote != 0 && !is_subset(remote, get_site_nodes(std::countr_zero(remote)));
    case Rule::kMajority:
      return 2 * std::popcount(standbys) > node_count_ - 1;
    case Rule::kOneStandby:
      return standbys != 0;
    case Rule::kNamed:
      return (standbys & site_nodes_[1]) != 0 && (standbys & 0b110) != 0;
  }
  return false;
}

bool Configuration::can_meet_rule(NodeSet nodes) const {
  for (int node = 0; node < node_count_; ++node) {
    if (contains(nodes, node) && satisfies_rule(node, nodes)) return true;
  }
  return false;
}

bool Configuration::is_covered(int primary, NodeSet voters, NodeSet nodes) const {
  return (nodes & get_site_nodes(primary)) != 0 || !satisfies_rule(primary, voters & ~expand_to_sites(nodes));
}

bool Configuration::lacks_local_holder(int primary, NodeSet successors, NodeSet received_nodes,
                                       NodeSet holders) const {
  const NodeSet local_nodes = successors & get_site_nodes(primary);
  return std::popcount(local_nodes) >= 2 && (local_nodes & holders) == 0 &&
         can_take_over(local_nodes | (received_nodes & ~get_site_nodes(primary)));
}

std::vector<Configuration> make_configurations(const std::vector<std::vector<int>>& layouts,
                                               const std::vector<Rule>& rules) {
  std::vector<Configuration> configurations;
  for (const auto& layout : layouts) {
    for (const Rule rule : rules) {
      for (const bool has_site_loss_rule : {false, true}) {
        const Configuration configuration(layout, rule, has_site_loss_rule);
        if (configuration.satisfies_rule(0, configuration.get_all_nodes()))
          configurations.push_back(configuration);
      }
    }
  }
  return configurations;
}

}  // namespace sitelog::model
