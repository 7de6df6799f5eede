// Compares the guard with its definition, by brute force over all subsets of random clusters and views.
#include <gtest/gtest.h>

#include "consensus/quorum/failure_analysis.h"
#include "support/random_cluster.h"

namespace sitelog::consensus {
namespace {

using rule::contains;
using rule::make_node_set;
using rule::NodeSet;

std::vector<NodeSet> list_subsets(NodeSet nodes) {
  std::vector<NodeSet> subsets{nodes};
  while (subsets.back() != 0) subsets.push_back((subsets.back() - 1) & nodes);
  return subsets;
}

// A random view, and the definitions of docs/commit-rules.md in terms of the model rules.
class ModelView {
 public:
  ModelView(rule::RandomCluster& cluster, const rule::Rule& normal_rule, std::size_t primary_index)
      : cluster_(cluster), site_loss_model_(cluster.draw_rule(1)) {
    const auto parsed_rule = rule::Rule::parse(site_loss_model_.text, cluster.get_members());
    const auto site_loss_rule = parsed_rule ? std::optional(*parsed_rule) : std::nullopt;
    is_site_loss_rule_active_ = site_loss_rule && cluster.draw_below(4) == 0;
    const auto draw_most_nodes = [&] {
      const NodeSet count = cluster.get_subset_count();
      return cluster.draw_below(2) == 0 ? count - 1 : cluster.draw_below(count) | cluster.draw_below(count);
    };
    roles_ = make_full_roles(cluster.get_members().size(), primary_index);
    roles_.voters &= draw_most_nodes();
    roles_.successors = roles_.voters & draw_most_nodes();
    quorum_.emplace(QuorumRules(normal_rule, site_loss_rule, is_site_loss_rule_active_), roles_);
    for (NodeSet nodes = 0; nodes < cluster.get_subset_count(); ++nodes) {
      takeover_table_.push_back(can_meet_rule(cluster.get_model(), nodes) ||
                                std::ranges::any_of(list_subsets(nodes), [&](NodeSet subset) {
                                  return can_meet_rule(site_loss_model_, subset) &&
                                         (is_site_loss_rule_active_ ||
                                          !can_meet_rule(cluster.get_model(), expand_to_sites(subset)));
                                }));
    }
  }

  const ViewQuorum& get_quorum() const { return quorum_.value(); }
  const ViewRoles& get_roles() const { return roles_; }
  const rule::ModelRule& get_rule() const {
    return is_site_loss_rule_active_ ? site_loss_model_ : cluster_.get_model();
  }

  NodeSet expand_to_sites(NodeSet nodes) const {
    NodeSet site_nodes = 0;
    for (std::size_t index = 0; const rule::Member& member : cluster_.get_members()) {
      if (contains(nodes, index++)) site_nodes |= rule::get_site_nodes(member.site, cluster_.get_members());
    }
    return site_nodes;
  }
  bool meets_rule(NodeSet holders) const {
    return is_satisfied(get_rule(), roles_.primary_index, holders & roles_.voters);
  }
  bool can_take_over(NodeSet nodes) const { return takeover_table_[nodes]; }
  bool is_covered(NodeSet nodes) const {
    return contains(expand_to_sites(nodes), roles_.primary_index) || !meets_rule(~expand_to_sites(nodes));
  }
  bool is_blocking(NodeSet non_holders) const {
    const NodeSet primary_site = expand_to_sites(rule::make_node_set(roles_.primary_index));
    const NodeSet local_nodes = roles_.successors & primary_site;
    NodeSet returning_nodes = 0;
    for (std::size_t index = 0; const rule::Member& member : cluster_.get_members())
      returning_nodes |= NodeSet{member.ack_level == AckLevel::kReceived} << index++ & ~primary_site;
    if (std::popcount(local_nodes) >= 2 && (local_nodes & ~non_holders) == 0 &&
        can_take_over(local_nodes | returning_nodes))
      return true;
    return can_take_over(non_holders & roles_.successors) && is_covered(non_holders & roles_.successors);
  }
  bool is_commit_set(NodeSet holders) const { return meets_rule(holders) && !is_blocking(~holders); }

 private:
  static bool is_satisfied(const rule::ModelRule& model, std::size_t primary_index, NodeSet nodes) {
    return model.is_satisfied(primary_index,
                              [&](std::size_t index, AckLevel) { return contains(nodes, index); });
  }
  bool can_meet_rule(const rule::ModelRule& model, NodeSet nodes) const {
    for (std::size_t index = 0; index < cluster_.get_members().size(); ++index) {
      if (contains(nodes, index) && is_satisfied(model, index, nodes)) return true;
    }
    return false;
  }

  rule::RandomCluster& cluster_;
  rule::ModelRule site_loss_model_;
  bool is_site_loss_rule_active_ = false;
  ViewRoles roles_;
  std::optional<ViewQuorum> quorum_;
  std::vector<bool> takeover_table_;
};

void check_random_views(const std::function<void(rule::RandomCluster&, const ModelView&)>& check_property) {
  rule::check_random_clusters(
      [&](rule::RandomCluster& cluster, const rule::Rule& rule, std::size_t primary_index) {
        check_property(cluster, ModelView(cluster, rule, primary_index));
      });
}

TEST(QuorumPropertyTest, TakeoverSetsAndCommitSetsMatchTheirDefinitions) {
  int guarded_count = 0;
  check_random_views([&](rule::RandomCluster& cluster, const ModelView& model) {
    const ViewQuorum& quorum = model.get_quorum();
    for (NodeSet nodes = 0; nodes < cluster.get_subset_count(); ++nodes) {
      ASSERT_EQ(quorum.get_rules().can_take_over(nodes), model.can_take_over(nodes)) << "nodes=" << nodes;
      ASSERT_EQ(quorum.is_commit_set(nodes), model.is_commit_set(nodes)) << "nodes=" << nodes;
      const bool intersects_all =
          std::ranges::none_of(list_subsets(model.get_roles().voters), [&](NodeSet holders) {
            return ((holders | make_node_set(model.get_roles().primary_index)) & nodes) == 0 &&
                   quorum.is_commit_set(holders);
          });
      ASSERT_EQ(quorum.intersects_every_commit_set(nodes), intersects_all) << "nodes=" << nodes;
      guarded_count += model.meets_rule(nodes) && !model.is_commit_set(nodes) ? 1 : 0;
    }
  });
  EXPECT_GT(guarded_count, 1000);
}

// Catches: omit_guard, omit_site_loss_rule
TEST(QuorumPropertyTest, EveryCoveredTakeoverSetIsARecoveryQuorum) {
  check_random_views([](rule::RandomCluster&, const ModelView& model) {
    for (const NodeSet survivors : list_subsets(model.get_roles().successors)) {
      if (!model.can_take_over(survivors) || !model.is_covered(survivors)) continue;
      ASSERT_TRUE(model.get_quorum().intersects_every_commit_set(survivors)) << "survivors=" << survivors;
    }
  });
}

// Catches: omit_coverage
TEST(QuorumPropertyTest, GuardWaitsForNeitherOneSuccessorNorAFurtherSite) {
  check_random_views([](rule::RandomCluster&, const ModelView& model) {
    const ViewRoles& roles = model.get_roles();
    for (const NodeSet holders : list_subsets(roles.voters)) {
      if (!model.meets_rule(holders) || model.get_quorum().is_commit_set(holders)) continue;
      ASSERT_GT(std::popcount(roles.successors & ~holders), 1) << "holders=" << holders;
      ASSERT_NE(holders, roles.voters & model.expand_to_sites(holders | make_node_set(roles.primary_index)));
    }
  });
}

// Catches: commit_without_guard
TEST(QuorumPropertyTest, CommitLsnIsTheHighestThatACommitSetHolds) {
  check_random_views([](rule::RandomCluster& cluster, const ModelView& model) {
    const std::vector<rule::Member>& members = cluster.get_members();
    for (const NodeSet counted_nodes : list_subsets(model.get_roles().voters)) {
      const std::vector<rule::AckedLsns> acks = cluster.draw_acks();
      const auto is_committed = [&](Lsn lsn) {
        const auto holds_write = [&](std::size_t index, AckLevel level) {
          return contains(counted_nodes, index) && rule::holds_lsn(acks[index], level, lsn);
        };
        NodeSet non_holders = 0;
        for (std::size_t index = 0; index < members.size(); ++index) {
          if (!holds_write(index, std::min(members[index].ack_level, AckLevel::kFlushed)))
            non_holders |= make_node_set(index);
        }
        return model.get_rule().is_satisfied(model.get_roles().primary_index, holds_write) &&
               !model.is_blocking(non_holders);
      };
      std::uint64_t expected_offset = rule::kMaxLsn;
      while (expected_offset > 0 && !is_committed(Lsn{expected_offset})) --expected_offset;
      ASSERT_EQ(model.get_quorum().compute_commit_lsn(counted_nodes, acks).get_offset(), expected_offset);
    }
  });
}

TEST(QuorumPropertyTest, AnalysesReturnExactlyTheMinimalSubsets) {
  check_random_views([](rule::RandomCluster& cluster, const ModelView& model) {
    const ViewQuorum& quorum = model.get_quorum();
    const ViewRoles& roles = model.get_roles();
    const auto expand = [&](const Result<NodePatterns>& patterns) {
      return rule::expand_patterns(patterns.value(), cluster.get_subset_count());
    };
    EXPECT_EQ(expand(find_commit_sets(quorum)), rule::find_minimal_subsets(roles.voters, [&](NodeSet nodes) {
                return model.is_commit_set(nodes);
              }));
    EXPECT_EQ(expand(find_uncovered_takeover_sets(quorum)),
              rule::find_minimal_subsets(roles.successors, [&](NodeSet nodes) {
                return model.can_take_over(nodes) && !model.is_covered(nodes);
              }));
    for (const NodeSet running :
         {roles.voters, roles.voters & cluster.draw_below(cluster.get_subset_count())}) {
      EXPECT_EQ(expand(find_write_blockers(quorum, running)),
                rule::find_minimal_subsets(
                    running, [&](NodeSet failed) { return !model.meets_rule(running & ~failed); }));
      EXPECT_EQ(expand(find_guard_blockers(quorum, running)),
                rule::find_minimal_subsets(running, [&](NodeSet failed) {
                  return model.meets_rule(running & ~failed) && !model.is_commit_set(running & ~failed);
                }));
      EXPECT_EQ(expand(find_failover_blockers(quorum, running)),
                rule::find_minimal_subsets(
                    running, [&](NodeSet failed) { return model.is_commit_set(~running | failed); }));
    }
  });
}

}  // namespace
}  // namespace sitelog::consensus
