#include "consensus/record/membership.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"

namespace sitelog::consensus {

Membership::Membership(Configuration configuration, QuorumRules rules)
    : configuration_(std::move(configuration)), rules_(std::move(rules)) {
  for (std::size_t index = 0; index < size(); ++index) indexes_.emplace((*this)[index].name, index);
}

Result<Membership> Membership::parse(const Configuration& configuration) {
  std::vector<rule::Member> members;
  for (const Member& member : configuration.members()) {
    const auto ack_level = parse_ack_level(member.ack_level());
    if (!ack_level)
      return make_error("member {} has the unknown ack level {}", member.name(), member.ack_level());
    if (std::ranges::count(members, member.name(), &rule::Member::name) != 0) {
      return make_error("member {} is listed twice", member.name());
    }
    members.push_back({member.name(), member.site(), *ack_level});
  }
  auto normal_rule = rule::Rule::parse(configuration.rule(), members);
  if (!normal_rule) return make_error("rule: {}", normal_rule.error().message);
  if (configuration.site_loss_rule().empty()) return Membership(configuration, QuorumRules(*normal_rule));

  auto site_loss_rule = rule::Rule::parse(configuration.site_loss_rule(), members);
  if (!site_loss_rule) return make_error("site_loss_rule: {}", site_loss_rule.error().message);
  return Membership(configuration,
                    QuorumRules(*normal_rule, *site_loss_rule, configuration.is_site_loss_rule_active()));
}

Membership Membership::load(const ClusterRecord& record) {
  auto membership = parse(record.configuration());
  SITELOG_CHECK(membership, "record version={}: {}", record.version(), membership.error().message);
  return std::move(*membership);
}

std::optional<std::size_t> Membership::find_index(std::string_view name) const {
  const auto entry = indexes_.find(name);
  return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
}

rule::NodeSet Membership::get_site_nodes(std::string_view site) const {
  return select_nodes([&](std::size_t index) { return (*this)[index].site == site; });
}

rule::NodeSet Membership::find_nodes(const NameList& names) const {
  rule::NodeSet nodes = 0;
  for (const std::string& name : names) {
    if (const auto index = find_index(name)) nodes |= rule::make_node_set(*index);
  }
  return nodes;
}

NameList Membership::get_names(rule::NodeSet nodes) const {
  NameList names;
  for (std::size_t index = 0; index < size(); ++index) {
    if (rule::contains(nodes, index)) *names.Add() = (*this)[index].name;
  }
  return names;
}

bool contains_name(const NameList& names, std::string_view name) {
  return std::find(names.begin(), names.end(), name) != names.end();
}

}  // namespace sitelog::consensus
