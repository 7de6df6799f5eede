#include "consensus/quorum/view.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace sitelog::consensus {
namespace {

bool are_roles_valid(const ViewRoles& roles, std::uint64_t sequence) {
  const rule::NodeSet primary = rule::make_node_set(roles.primary_index);
  return (roles.voters & primary) == 0 && (roles.successors & ~roles.voters) == 0 &&
         (sequence == kFallbackViewSequence || ((roles.voters | primary) & ~roles.eligible) == 0);
}

std::string join_names(const View& view, bool (ViewNode::*has_role)() const) {
  std::vector<std::string_view> names;
  for (const ViewNode& node : view.nodes()) {
    if ((node.*has_role)()) names.emplace_back(node.name());
  }
  return fmt::to_string(fmt::join(names, ","));
}

}  // namespace

ViewRoles make_full_roles(std::size_t member_count, std::size_t primary_index) {
  const rule::NodeSet all_nodes = rule::make_full_node_set(member_count);
  const rule::NodeSet standbys = all_nodes & ~rule::make_node_set(primary_index);
  return {.primary_index = primary_index, .voters = standbys, .successors = standbys, .eligible = all_nodes};
}

Result<ViewRoles> parse_view_roles(const View& view, std::span<const rule::Member> members) {
  const auto find_index = [&](const std::string& name) -> std::size_t {
    return std::ranges::find(members, name, &rule::Member::name) - members.begin();
  };
  ViewRoles roles{.primary_index = find_index(view.primary())};
  if (roles.primary_index == members.size())
    return make_error("the primary of the view ({}) is no member", format_view(view));
  for (const ViewNode& node : view.nodes()) {
    const std::size_t index = find_index(node.name());
    if (index == members.size())
      return make_error("node {} of the view ({}) is no member", node.name(), format_view(view));
    if (node.is_voter()) roles.voters |= rule::make_node_set(index);
    if (node.is_successor()) roles.successors |= rule::make_node_set(index);
    if (node.is_eligible()) roles.eligible |= rule::make_node_set(index);
  }
  if (!are_roles_valid(roles, view.sequence()))
    return make_error("the roles of the view ({}) contradict each other", format_view(view));
  return roles;
}

const NodeIdentity& get_listed_identity(const View& view, std::string_view name) {
  const auto node = std::ranges::find(view.nodes(), name, &ViewNode::name);
  return node == view.nodes().end() ? NodeIdentity::default_instance() : node->identity();
}

bool lists_token(const View& view, std::string_view name, std::uint64_t token) {
  return token != 0 && get_listed_identity(view, name).token() == token;
}

bool lists_directory_id(const View& view, std::string_view name, std::uint64_t directory_id) {
  return directory_id != 0 && get_listed_identity(view, name).directory_id() == directory_id;
}

std::string format_view(const View& view) {
  return fmt::format("epoch={} sequence={} commit_lsn={} primary={} voters={} successors={} eligible={}",
                     view.epoch(), view.sequence(), view.commit_lsn(), view.primary(),
                     join_names(view, &ViewNode::is_voter), join_names(view, &ViewNode::is_successor),
                     join_names(view, &ViewNode::is_eligible));
}

View make_view(std::span<const rule::Member> members, Epoch epoch, std::uint64_t sequence, Lsn commit_lsn,
               const ViewRoles& roles, std::span<const NodeIdentity> identities) {
  SITELOG_CHECK(roles.primary_index < members.size() && identities.size() == members.size(),
                "primary_index={} identities.size={} member_count={}", roles.primary_index, identities.size(),
                members.size());
  View view;
  view.set_epoch(get_number(epoch));
  view.set_sequence(sequence);
  view.set_commit_lsn(commit_lsn.get_offset());
  view.set_primary(members[roles.primary_index].name);
  const rule::NodeSet nodes = roles.voters | roles.eligible | rule::make_node_set(roles.primary_index);
  for (std::size_t index = 0; index < members.size(); ++index) {
    if (!rule::contains(nodes, index)) continue;
    ViewNode& node = *view.add_nodes();
    node.set_name(members[index].name);
    if (identities[index].ByteSizeLong() != 0) *node.mutable_identity() = identities[index];
    node.set_is_voter(rule::contains(roles.voters, index));
    node.set_is_successor(rule::contains(roles.successors, index));
    node.set_is_eligible(rule::contains(roles.eligible, index));
  }
  SITELOG_CHECK(are_roles_valid(roles, sequence), "{}", format_view(view));
  return view;
}

View make_activation_view(std::span<const rule::Member> members, Epoch epoch, Lsn start_lsn,
                          std::size_t primary_index, rule::NodeSet holders, rule::NodeSet eligible,
                          std::span<const NodeIdentity> identities) {
  const rule::NodeSet primary = rule::make_node_set(primary_index);
  const ViewRoles roles{.primary_index = primary_index,
                        .voters = holders & ~primary,
                        .successors = holders & ~primary,
                        .eligible = eligible | holders | primary};
  // A listed directory id ends its node's knowledge of a loss, which only the whole log may do.
  std::vector<NodeIdentity> listed_identities(identities.begin(), identities.end());
  for (std::size_t index = 0; index < listed_identities.size(); ++index) {
    if (!rule::contains(holders | primary, index)) listed_identities[index].Clear();
  }
  return make_view(members, epoch, kActivationViewSequence, start_lsn, roles, listed_identities);
}

View make_fallback_view(std::span<const rule::Member> members, Epoch epoch, std::size_t primary_index,
                        rule::NodeSet destroyed_nodes, std::span<const NodeIdentity> identities) {
  ViewRoles roles = make_full_roles(members.size(), primary_index);
  roles.successors = 0;
  roles.eligible &= ~destroyed_nodes;
  return make_view(members, epoch, kFallbackViewSequence, Lsn{}, roles, identities);
}

View make_upgrade_view(std::span<const rule::Member> members, Epoch epoch, std::size_t primary_index) {
  NodeIdentity identity;
  identity.set_directory_id(kUpgradeDirectoryId);
  return make_fallback_view(members, epoch, primary_index, 0, std::vector(members.size(), identity));
}

}  // namespace sitelog::consensus
