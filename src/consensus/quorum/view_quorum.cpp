#include "consensus/quorum/view_quorum.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/mutation.h"

namespace sitelog::consensus {
namespace {

// Without these: the primary commits with two remote standbys at `received`, and all three lose power. The
// remote ones return and know of a loss, so not even an attestation lets the local standbys take over.
rule::NodeSet find_required_local_nodes(const QuorumRules& rules, const ViewRoles& roles) {
  const rule::NodeSet site_nodes = rules.expand_to_sites(rule::make_node_set(roles.primary_index));
  const rule::NodeSet local_nodes = site_nodes & roles.successors;
  rule::NodeSet received_nodes = 0;
  for (std::size_t index = 0; index < rules.get_members().size(); ++index) {
    if (rules.get_members()[index].ack_level == AckLevel::kReceived)
      received_nodes |= rule::make_node_set(index) & ~site_nodes;
  }
  const bool is_required = received_nodes != 0 && std::popcount(local_nodes) > 1 &&
                           rules.can_take_over(local_nodes | received_nodes);
  return is_required && !is_mutated("commit_on_remote_memory") ? local_nodes : 0;
}

}  // namespace

ViewQuorum::ViewQuorum(QuorumRules rules, const ViewRoles& roles)
    : rules_(std::move(rules)),
      roles_(roles),
      required_local_nodes_(find_required_local_nodes(rules_, roles)) {}

Result<ViewQuorum> ViewQuorum::parse(const QuorumRules& rules, const View& view) {
  return parse_view_roles(view, rules.get_members()).map([&](const ViewRoles& roles) {
    return ViewQuorum(rules, roles);
  });
}

bool ViewQuorum::meets_rule(rule::NodeSet holders) const {
  return rules_.get_rule().is_satisfied(roles_.primary_index, holders & roles_.voters);
}

bool ViewQuorum::is_commit_set(rule::NodeSet holders) const {
  return meets_rule(holders) && !is_blocking(~holders);
}

// is_commit_set is monotone, so a commit set without any of `nodes` exists only if the largest such set is
// one.
bool ViewQuorum::intersects_every_commit_set(rule::NodeSet nodes) const {
  return rule::contains(nodes, roles_.primary_index) || !is_commit_set(~nodes);
}

bool ViewQuorum::is_covered(rule::NodeSet nodes) const {
  const rule::NodeSet site_nodes = rules_.expand_to_sites(nodes);
  return rule::contains(site_nodes, roles_.primary_index) || !meets_rule(~site_nodes);
}

bool ViewQuorum::is_blocking(rule::NodeSet non_holders) const {
  // Without the guard: the primary commits with one standby in each site, and those three fail. The others
  // can meet the rule, but none of them can prove that it has that commit.
  if (is_mutated("omit_guard")) return false;
  non_holders &= roles_.successors;
  if (required_local_nodes_ != 0 && (required_local_nodes_ & ~non_holders) == 0) return true;
  constexpr std::uint64_t kFibonacciHashMultiplier = 0x9E37'79B9'7F4A'7C15;
  CacheEntry& entry = cache_[non_holders * kFibonacciHashMultiplier >> (64 - kCacheIndexBitCount)];
  if (entry.non_holders != non_holders) {
    // Without the coverage: under `ANY 1 OF standbys`, every commit would wait for the remote site.
    entry = {non_holders,
             rules_.can_take_over(non_holders) && (is_covered(non_holders) || is_mutated("omit_coverage"))};
  }
  return entry.is_blocking;
}

Lsn ViewQuorum::compute_rule_lsn(rule::NodeSet counted_nodes,
                                 std::span<const rule::AckedLsns> acked_lsns) const {
  return rules_.get_rule().compute_quorum_lsn(roles_.primary_index, counted_nodes & roles_.voters,
                                              acked_lsns);
}

Lsn ViewQuorum::compute_commit_lsn(rule::NodeSet counted_nodes,
                                   std::span<const rule::AckedLsns> acked_lsns) const {
  const Lsn rule_lsn = compute_rule_lsn(counted_nodes, acked_lsns);
  // The successors that lack `rule_lsn`, each with its LSN.
  std::array<std::pair<Lsn, rule::NodeSet>, rule::kMaxMemberCount> non_holders;
  std::size_t non_holder_count = 0;
  rule::NodeSet non_holder_set = 0;
  for (rule::NodeSet nodes = roles_.successors; nodes != 0; nodes &= nodes - 1) {
    const std::size_t index = std::countr_zero(nodes);
    const Lsn lsn = rule::contains(counted_nodes, index) ? get_guard_lsn(index, acked_lsns[index]) : Lsn{};
    if (lsn >= rule_lsn) continue;
    non_holders[non_holder_count++] = {lsn, rule::make_node_set(index)};
    non_holder_set |= rule::make_node_set(index);
  }
  // Without this, a recovery would rely on a guard that the commit did not apply.
  if (!is_blocking(non_holder_set) || is_mutated("commit_without_guard")) return rule_lsn;

  // In ascending order, the successor that completes a blocking set bounds the commit.
  const std::span sorted_nodes = std::span(non_holders).first(non_holder_count);
  std::ranges::sort(sorted_nodes);
  for (rule::NodeSet prefix = 0; auto& [lsn, nodes] : sorted_nodes) nodes = prefix |= nodes;
  return std::ranges::partition_point(sorted_nodes,
                                      [&](const auto& entry) { return !is_blocking(entry.second); })
      ->first;
}

}  // namespace sitelog::consensus
