// Seeded clusters and rules, with an independent model of each rule, for checks by brute force.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <random>
#include <set>

#include "rule/analysis.h"
#include "rule/rule.h"

namespace sitelog::rule {

inline constexpr unsigned kSeedCount = 1000;
inline constexpr std::uint64_t kMaxLsn = 6;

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

inline bool holds_lsn(const AckedLsns& ack, AckLevel level, Lsn lsn) {
  return ack.received_lsn >= lsn && (level < AckLevel::kFlushed || ack.flushed_lsn >= lsn) &&
         (level < AckLevel::kReplayed || ack.replayed_lsn >= lsn);
}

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

  std::vector<AckedLsns> draw_acks() {
    std::vector<AckedLsns> acks(members_.size());
    for (AckedLsns& ack : acks) {
      ack.received_lsn = Lsn{draw_below(kMaxLsn + 1)};
      ack.flushed_lsn = Lsn{draw_below(ack.received_lsn.get_offset() + 1)};
      ack.replayed_lsn = Lsn{draw_below(ack.received_lsn.get_offset() + 1)};
    }
    return acks;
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

  std::mt19937 generator_;
  std::vector<Member> members_;
  ModelRule model_;
};

// Calls `check_property` for each primary of each seeded cluster whose rule is satisfiable.
inline void check_random_clusters(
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

inline std::set<NodeSet> expand_patterns(const std::vector<NodePattern>& patterns, NodeSet subset_count) {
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
inline std::set<NodeSet> find_minimal_subsets(NodeSet universe,
                                              const std::function<bool(NodeSet)>& has_property) {
  std::set<NodeSet> sets;
  for (NodeSet nodes = 0; nodes <= universe; ++nodes) {
    const auto is_subset = [&](NodeSet other) { return (other & ~nodes) == 0; };
    if ((nodes & ~universe) == 0 && has_property(nodes) && std::ranges::none_of(sets, is_subset))
      sets.insert(nodes);
  }
  return sets;
}

}  // namespace sitelog::rule
