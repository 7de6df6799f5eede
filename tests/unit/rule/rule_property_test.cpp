// Compares the evaluator with an independent model, by brute force over all subsets of random clusters.
#include <gtest/gtest.h>

#include "support/random_cluster.h"

namespace sitelog::rule {
namespace {

TEST(RulePropertyTest, ParsesExactlyTheSatisfiableRules) {
  for (unsigned seed = 0; seed < kSeedCount; ++seed) {
    const RandomCluster cluster(seed);
    bool is_satisfiable = false;
    for (std::size_t index = 0; index < cluster.get_members().size(); ++index)
      is_satisfiable |= cluster.is_commit_set(index, ~NodeSet{0});
    ASSERT_EQ(Rule::parse(cluster.get_model().text, cluster.get_members()).has_value(), is_satisfiable)
        << "seed=" << seed;
  }
}

TEST(RulePropertyTest, RuleAndItsCanonicalTextMatchTheModelOnEverySubset) {
  check_random_clusters([](RandomCluster& cluster, const Rule& rule, std::size_t primary_index) {
    const Rule reparsed_rule = get_or_throw(Rule::parse(rule.format(), cluster.get_members()));
    ASSERT_EQ(reparsed_rule.format(), rule.format());
    for (NodeSet standbys = 0; standbys < cluster.get_subset_count(); ++standbys) {
      const bool expected = cluster.is_commit_set(primary_index, standbys);
      ASSERT_EQ(rule.is_satisfied(primary_index, standbys), expected) << "standbys=" << standbys;
      ASSERT_EQ(reparsed_rule.is_satisfied(primary_index, standbys), expected) << "standbys=" << standbys;
      ASSERT_EQ(rule.describe_unmet_clauses(primary_index, standbys).empty(), expected);
    }
  });
}

TEST(RulePropertyTest, QuorumLsnIsTheHighestLsnAtWhichTheModelHolds) {
  check_random_clusters([](RandomCluster& cluster, const Rule& rule, std::size_t primary_index) {
    for (NodeSet voters = 0; voters < cluster.get_subset_count(); ++voters) {
      const std::vector<AckedLsns> acks = cluster.draw_acks();
      std::uint64_t expected_offset = kMaxLsn;
      const auto holds_write = [&](std::size_t index, AckLevel level) {
        return contains(voters, index) && holds_lsn(acks[index], level, Lsn{expected_offset});
      };
      while (expected_offset > 0 && !cluster.get_model().is_satisfied(primary_index, holds_write))
        --expected_offset;
      ASSERT_EQ(rule.compute_quorum_lsn(primary_index, voters, acks).get_offset(), expected_offset);
    }
  });
}

TEST(RulePropertyTest, MutatedTextIsRejectedOrHasACanonicalForm) {
  check_random_clusters([](RandomCluster& cluster, const Rule& rule, std::size_t) {
    std::string text = rule.format();
    text.erase(cluster.draw_below(text.size()), cluster.draw_below(3));
    text[cluster.draw_below(text.size())] = static_cast<char>(cluster.draw_below(256));
    const Result<Rule> mutated_rule = Rule::parse(text, cluster.get_members());
    if (mutated_rule) {
      EXPECT_TRUE(Rule::parse(mutated_rule->format(), cluster.get_members()));
    } else {
      EXPECT_TRUE(mutated_rule.error().message.ends_with('^')) << mutated_rule.error().message;
    }
  });
}

}  // namespace
}  // namespace sitelog::rule
