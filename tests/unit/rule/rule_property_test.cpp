// Compares the evaluator with an independent model, by brute force over all subsets of random clusters.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <functional>
#include <random>
#include <set>

#include "rule/analysis.h"
#include "rule/rule.h"

namespace sitelog::rule {
namespace {

constexpr unsigned kSeedCount = 1000;
constexpr std::uint64_t kMaxLsn = 6;

// Whether the member with an index holds a write at a level.
using HoldsWrite = std::function<bool(std::size_t, AckLevel)>;

// A rule as text and as a Boolean function that shares no code with the parser or the evaluator.
struct ModelRule {
  std::string text;
  std::function<bool(std::size_t primary_index, const HoldsWrite&)> is_satisfied;
  bool is_or = false;
};

struct ModelGroup {
  std::string text;
  std::function<bool(std::size_t primary_index, std::size_t index)> contains_member;
};

class RandomCluster {
 public:
  explicit RandomCluster(unsigned seed) : generator_(seed) {
    for (std::size_t index = 0, count = 2 + draw_below(6); index < count; ++index) {
      members_.push_back({fmt::format("n{}", index), fmt::format("s{}", draw_below(3)), draw_level()});
    }
    model_ = draw_rule(3);
  }

  const std::vector<Member>& get_members() const { return members_; }
  const ModelRule& get_model() const { return model_; }
  NodeSet get_subset_count() const { return NodeSet{1} << members_.size(); }
  std::size_t draw_below(std::size_t limit) { return generator_() % limit; }

  bool is_commit_set(std::size_t primary_index, NodeSet standbys) const {
    return model_.is_satisfied(primary_index,
                               [&](std::size_t index, AckLevel) { return contains(standbys, index); });
  }

 private:
  AckLevel draw_level() { return static_cast<AckLevel>(draw_below(3)); }

  ModelGroup draw_group() {
    const auto is_local = [this](std::size_t primary_index, std::size_t index) {
      return members_[index].site == members_[primary_index].site;
    };
    const std::string site = members_[draw_below(members_.size())].site;
    const NodeSet nodes = 1 + draw_below(get_subset_count() - 1);
    const std::vector<ModelGroup> groups = {
        {"standbys", [](std::size_t, std::size_t) { return true; }},
        {"local", is_local},
        {"remote", std::not_fn(is_local)},
        {"site(" + site + ")",
         [this, site](std::size_t, std::size_t index) { return members_[index].site == site; }},
        {"(" + format_node_set(nodes, members_) + ")",
         [nodes](std::size_t, std::size_t index) { return contains(nodes, index); }}};
    return groups[draw_below(groups.size())];
  }

  ModelRule draw_clause() {
    const ModelGroup group = draw_group();
    const std::size_t count = 1 + draw_below(3);
    const std::size_t quantifier_index = draw_below(4);
    const std::vector<std::string> quantifiers = {fmt::format("ANY {}", count),
                                                  fmt::format("ANY {} SITES", count), "ALL", "MAJORITY"};
    const bool has_level = draw_below(3) == 0;
    const AckLevel level = has_level ? draw_level() : AckLevel::kReceived;
    const std::string suffix = has_level ? fmt::format(" AT {}", format_ack_level(level)) : "";
    return {quantifiers[quantifier_index] + " OF " + group.text + suffix,
            [=, this](std::size_t primary_index, const HoldsWrite& holds_write) {
              std::size_t group_size = 0;
              std::size_t holder_count = 0;
              std::set<std::string> holder_sites;
              for (std::size_t index = 0; index < members_.size(); ++index) {
                if (index == primary_index || !group.contains_member(primary_index, index)) continue;
                ++group_size;
                if (!holds_write(index, members_[index].ack_level) || !holds_write(index, level)) continue;
                ++holder_count;
                holder_sites.insert(members_[index].site);
              }
              return std::array{holder_count >= count, holder_sites.size() >= count,
                                group_size > 0 && holder_count == group_size,
                                2 * holder_count > group_size}[quantifier_index];
            }};
  }

  ModelRule draw_rule(unsigned depth) {
    if (depth == 0 || draw_below(3) == 0) return draw_clause();
    const bool is_or = draw_below(2) == 0;
    const ModelRule left = draw_rule(depth - 1);
    const ModelRule right = draw_rule(depth - 1);
    const auto format_operand = [&](const ModelRule& operand) {
      return (operand.is_or && !is_or) || draw_below(4) == 0 ? "(" + operand.text + ")" : operand.text;
    };
    std::string text = format_operand(left);
    text += (is_or ? " OR " : " AND ") + format_operand(right);
    return {text,
            [=](std::size_t primary_index, const HoldsWrite& holds_write) {
              const int count = int{left.is_satisfied(primary_index, holds_write)} +
                                int{right.is_satisfied(primary_index, holds_write)};
              return count >= (is_or ? 1 : 2);
            },
            is_or};
  }

  std::mt19937 generator_;
  std::vector<Member> members_;
  ModelRule model_;
};

// Calls `check_property` for each primary of each seeded cluster whose rule is satisfiable.
void check_random_clusters(
    const std::function<void(RandomCluster&, const Rule&, std::size_t)>& check_property) {
  unsigned checked_count = 0;
  for (unsigned seed = 0; seed < kSeedCount && !testing::Test::HasFailure(); ++seed) {
    RandomCluster cluster(seed);
    const Result<Rule> rule = Rule::parse(cluster.get_model().text, cluster.get_members());
    if (!rule) continue;
    ++checked_count;
    for (std::size_t primary_index = 0; primary_index < cluster.get_members().size(); ++primary_index) {
      SCOPED_TRACE(fmt::format("seed={} primary_index={} rule={}", seed, primary_index, rule->format()));
      check_property(cluster, *rule, primary_index);
    }
  }
  EXPECT_GT(checked_count, kSeedCount / 2);
}

std::set<NodeSet> expand_patterns(const std::vector<NodePattern>& patterns, NodeSet subset_count) {
  std::set<NodeSet> sets;
  for (NodeSet nodes = 0; nodes < subset_count; ++nodes) {
    const auto is_chosen = [&](const NodeChoice& choice) {
      return std::cmp_equal(std::popcount(nodes & choice.nodes), choice.count);
    };
    for (const NodePattern& pattern : patterns) {
      if (std::cmp_equal(std::popcount(nodes), count_nodes(pattern)) &&
          std::ranges::all_of(pattern, is_chosen))
        sets.insert(nodes);
    }
  }
  return sets;
}

// A subset is numerically smaller than its supersets, so it is found first.
std::set<NodeSet> find_minimal_subsets(NodeSet universe, const std::function<bool(NodeSet)>& has_property) {
  std::set<NodeSet> sets;
  for (NodeSet nodes = 0; nodes <= universe; ++nodes) {
    const auto is_subset = [&](NodeSet other) { return (other & ~nodes) == 0; };
    if ((nodes & ~universe) == 0 && has_property(nodes) && std::ranges::none_of(sets, is_subset))
      sets.insert(nodes);
  }
  return sets;
}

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
      std::vector<AckedLsns> acks(cluster.get_members().size());
      for (AckedLsns& ack : acks) {
        ack.received_lsn = Lsn{cluster.draw_below(kMaxLsn + 1)};
        ack.flushed_lsn = Lsn{cluster.draw_below(ack.received_lsn.get_offset() + 1)};
        ack.replayed_lsn = Lsn{cluster.draw_below(ack.received_lsn.get_offset() + 1)};
      }
      std::uint64_t expected_offset = kMaxLsn;
      const auto holds_write = [&](std::size_t index, AckLevel level) {
        const Lsn lsn{expected_offset};
        return contains(voters, index) && acks[index].received_lsn >= lsn &&
               (level < AckLevel::kFlushed || acks[index].flushed_lsn >= lsn) &&
               (level < AckLevel::kReplayed || acks[index].replayed_lsn >= lsn);
      };
      while (expected_offset > 0 && !cluster.get_model().is_satisfied(primary_index, holds_write))
        --expected_offset;
      ASSERT_EQ(rule.compute_quorum_lsn(primary_index, voters, acks).get_offset(), expected_offset);
    }
  });
}

TEST(RulePropertyTest, RecoveryQuorumIntersectsEveryCommitSet) {
  check_random_clusters([](RandomCluster& cluster, const Rule& rule, std::size_t primary_index) {
    std::vector<NodeSet> commit_sets;
    for (NodeSet standbys = 0; standbys < cluster.get_subset_count(); ++standbys) {
      if (cluster.is_commit_set(primary_index, standbys))
        commit_sets.push_back(standbys | make_node_set(primary_index));
    }
    for (NodeSet voters = 0; voters < cluster.get_subset_count(); ++voters) {
      if (contains(voters, primary_index)) continue;
      for (NodeSet reporters = 0; reporters < cluster.get_subset_count(); ++reporters) {
        const bool expected = std::ranges::all_of(commit_sets, [&](NodeSet nodes) {
          const bool has_non_voter = (nodes & ~voters) != make_node_set(primary_index);
          return has_non_voter || (nodes & reporters) != 0;
        });
        ASSERT_EQ(rule.has_recovery_quorum(primary_index, voters, reporters), expected)
            << "voters=" << voters << " reporters=" << reporters;
      }
    }
  });
}

TEST(RulePropertyTest, BlockersAreExactlyTheMinimalSubsets) {
  check_random_clusters([](RandomCluster& cluster, const Rule& rule, std::size_t primary_index) {
    const NodeSet subset_count = cluster.get_subset_count();
    for (const NodeSet nodes : {subset_count - 1, cluster.draw_below(subset_count)}) {
      const NodeSet standbys = nodes & ~make_node_set(primary_index);
      EXPECT_EQ(expand_patterns(get_or_throw(find_write_blockers(rule, primary_index, nodes)), subset_count),
                find_minimal_subsets(standbys, [&](NodeSet failed) {
                  return !cluster.is_commit_set(primary_index, standbys & ~failed);
                }));
      EXPECT_EQ(
          expand_patterns(get_or_throw(find_failover_blockers(rule, primary_index, nodes)), subset_count),
          find_minimal_subsets(standbys,
                               [&](NodeSet failed) { return cluster.is_commit_set(primary_index, failed); }));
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
