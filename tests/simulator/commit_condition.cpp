#include "simulator/commit_condition.h"

#include <bit>

namespace sitelog::simulator {

using rule::NodeSet;

bool can_meet_rule(const rule::Rule& rule, NodeSet nodes) {
  for (std::size_t index = 0; index < rule.get_members().size(); ++index) {
    if (rule::contains(nodes, index) && rule.is_satisfied(index, nodes)) return true;
  }
  return false;
}

CommitCondition::CommitCondition(const consensus::Membership& membership, const consensus::View& view)
    : membership_(membership),
      primary_index_(membership.find_index(view.primary()).value()),
      eligible_nodes_(rule::make_node_set(primary_index_)),
      identities_(membership.size()),
      blocking_cache_(membership.get_all_nodes() + 1) {
  if (const std::string& text = membership.get_configuration().site_loss_rule(); !text.empty())
    site_loss_rule_ = get_or_throw(rule::Rule::parse(text, membership.get_rule().get_members()));
  for (const consensus::ViewNode& node : view.nodes()) {
    const std::size_t index = membership.find_index(node.name()).value();
    identities_[index] = node.identity();
    voters_ |= NodeSet{node.is_voter()} << index;
    successors_ |= NodeSet{node.is_successor()} << index;
    eligible_nodes_ |= NodeSet{node.is_eligible()} << index;
  }
}

NodeSet CommitCondition::expand_to_sites(NodeSet nodes) const {
  return membership_.select_nodes(
      [&](std::size_t index) { return (membership_.get_site_nodes(membership_[index].site) & nodes) != 0; });
}

bool CommitCondition::can_take_over(NodeSet nodes) const {
  const rule::Rule& normal_rule = membership_.get_normal_rule();
  if (can_meet_rule(normal_rule, nodes) || can_meet_rule(membership_.get_rule(), nodes)) return true;
  for (NodeSet subset = nodes; site_loss_rule_ && subset != 0; subset = (subset - 1) & nodes) {
    if (can_meet_rule(*site_loss_rule_, subset) && !can_meet_rule(normal_rule, expand_to_sites(subset)))
      return true;
  }
  return false;
}

bool CommitCondition::is_blocking(NodeSet successors) const {
  std::optional<bool>& result = blocking_cache_.at(successors);
  if (!result) {
    const NodeSet sites = expand_to_sites(successors);
    const bool is_covered = rule::contains(sites, primary_index_) ||
                            !membership_.get_rule().is_satisfied(primary_index_, voters_ & ~sites);
    const NodeSet primary_site = expand_to_sites(rule::make_node_set(primary_index_));
    const NodeSet local_nodes = successors_ & primary_site;
    const NodeSet returning_nodes = ~primary_site & membership_.select_nodes([&](std::size_t index) {
      return membership_[index].ack_level == AckLevel::kReceived;
    });
    result = (is_covered && can_take_over(successors)) ||
             (std::popcount(local_nodes) >= 2 && (successors & local_nodes) == local_nodes &&
              can_take_over(local_nodes | returning_nodes));
  }
  return *result;
}

bool CommitCondition::is_commit_set(NodeSet holders) const {
  return membership_.get_rule().is_satisfied(primary_index_, holders & voters_) &&
         !is_blocking(successors_ & ~holders);
}

bool CommitCondition::allows_commit(std::span<const rule::AckedLsns> lsns, Lsn lsn) const {
  const NodeSet holders = membership_.select_nodes([&](std::size_t index) {
    const bool is_received = membership_[index].ack_level == AckLevel::kReceived;
    return (is_received ? lsns[index].received_lsn : lsns[index].flushed_lsn) >= lsn;
  });
  return membership_.get_rule().compute_quorum_lsn(primary_index_, voters_, lsns) >= lsn &&
         !is_blocking(successors_ & ~holders);
}

}  // namespace sitelog::simulator
