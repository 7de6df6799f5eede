#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/result.h"
#include "consensus/quorum/quorum_rules.h"
#include "consensus/record.pb.h"
#include "rule/rule.h"

namespace sitelog::consensus {

using NameList = google::protobuf::RepeatedPtrField<std::string>;

// A validated Configuration: the members by index, and the rules resolved against them.
class Membership {
 public:
  static Result<Membership> parse(const Configuration& configuration);
  // For a configuration that was validated before it was stored.
  static Membership load(const ClusterRecord& record);

  const Configuration& get_configuration() const { return configuration_; }
  // The rule in force, which is the site-loss rule while that is active.
  const rule::Rule& get_rule() const { return rules_.get_rule(); }
  const rule::Rule& get_normal_rule() const { return rules_.get_normal_rule(); }
  const QuorumRules& get_quorum_rules() const { return rules_; }

  std::size_t size() const { return rules_.get_members().size(); }
  const rule::Member& operator[](std::size_t index) const { return rules_.get_members()[index]; }
  const Member& get_member(std::size_t index) const {
    return configuration_.members(static_cast<int>(index));
  }
  std::optional<std::size_t> find_index(std::string_view name) const;

  // Returns the members whose index satisfies `predicate`.
  template <class Predicate>
  rule::NodeSet select_nodes(Predicate predicate) const {
    rule::NodeSet nodes = 0;
    for (std::size_t index = 0; index < size(); ++index) {
      if (predicate(index)) nodes |= rule::make_node_set(index);
    }
    return nodes;
  }
  rule::NodeSet get_all_nodes() const { return rule::make_full_node_set(size()); }
  rule::NodeSet get_site_nodes(std::string_view site) const;
  rule::NodeSet find_nodes(const NameList& names) const;  // Ignores names that are not members.
  NameList get_names(rule::NodeSet nodes) const;

 private:
  Membership(Configuration configuration, QuorumRules rules);

  Configuration configuration_;
  QuorumRules rules_;
  // The keys point into the members of `rules_`, which its copies share.
  std::unordered_map<std::string_view, std::size_t> indexes_;
};

bool contains_name(const NameList& names, std::string_view name);

}  // namespace sitelog::consensus
