// Checks the commit condition for every view of 8 layouts and 8 rules.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <functional>
#include <numeric>
#include <random>

#include "model/configuration.h"

namespace sitelog::model {
namespace {

struct GuardedView {
  const Configuration& configuration;
  int primary;
  NodeSet voters;
  NodeSet successors;
};

using Condition = std::function<bool(const GuardedView& view, NodeSet holders)>;

void visit_views(const std::function<void(const GuardedView&)>& visit) {
  using enum Rule;
  static const std::vector<Configuration> kConfigurations = make_configurations(
      {{4, 2}, {3, 3}, {2, 2, 2}, {1, 1, 1}, {2, 2}, {2, 1}, {3, 2, 2}, {5, 2}},
      {kDefault, kOneRemote, kLocalAndRemote, kTwoRemote, kTwoSites, kMajority, kOneStandby, kNamed});
  for (const Configuration& configuration : kConfigurations) {
    for (int primary = 0; primary < configuration.get_node_count(); ++primary) {
      visit_subsets(configuration.get_all_nodes() & ~make_set(primary), [&](NodeSet voters) {
        visit_subsets(voters, [&](NodeSet successors) {
          visit({configuration, primary, voters, successors});
        });
      });
    }
  }
}

struct Counterexamples {
  int disjoint_count = 0;    // A commit set misses a covered takeover set.
  int stall_count = 0;       // One failed successor stops commits.
  int extra_site_count = 0;  // The guard waits for a site that the rule does not need.
};

Counterexamples count_counterexamples(const Condition& is_commit_set) {
  Counterexamples counts;
  visit_views([&](const GuardedView& view) {
    const Configuration& configuration = view.configuration;
    visit_subsets(view.successors, [&](NodeSet survivors) {
      if (!configuration.is_blocking(view.primary, view.voters, survivors)) return;
      visit_subsets(view.voters & ~survivors,
                    [&](NodeSet holders) { counts.disjoint_count += is_commit_set(view, holders); });
    });
    visit_subsets(view.voters, [&](NodeSet holders) {
      if (!configuration.satisfies_rule(view.primary, holders) || is_commit_set(view, holders)) return;
      // By induction, this also covers any sequence of failures with a view change after each.
      counts.stall_count += std::popcount(view.successors & ~holders) <= 1;
      counts.extra_site_count +=
          holders == (view.voters & configuration.expand_to_sites(holders | make_set(view.primary)));
    });
  });
  return counts;
}

bool satisfies_rule(const GuardedView& view, NodeSet holders) {
  return view.configuration.satisfies_rule(view.primary, holders & view.voters);
}

// Returns the LSN of the first successor, in ascending order of `lsns`, that completes a blocking set.
int compute_guard_lsn(const GuardedView& view, const PerNode<int>& lsns) {
  PerNode<int> order;
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](int node) { return lsns[node]; });
  NodeSet lagging_nodes = 0;
  for (const int node : order) {
    lagging_nodes |= view.successors & make_set(node);
    if (view.configuration.is_blocking(view.primary, view.voters, lagging_nodes)) return lsns[node];
  }
  return INT_MAX;
}

TEST(GuardModelTest, DesignHasNoCounterexample) {
  const Counterexamples counts = count_counterexamples([](const GuardedView& view, NodeSet holders) {
    return view.configuration.is_commit_set(view.primary, view.voters, view.successors, holders);
  });
  EXPECT_EQ(counts.disjoint_count, 0);
  EXPECT_EQ(counts.stall_count, 0);
  EXPECT_EQ(counts.extra_site_count, 0);
}

// With every node at `received`, the guard asks for the most.
TEST(GuardModelTest, LocalHolderForReceivedStandbysHasNoCounterexample) {
  int refusal_count = 0;
  const Counterexamples counts = count_counterexamples([&](const GuardedView& view, NodeSet holders) {
    const Configuration& configuration = view.configuration;
    if (!configuration.is_commit_set(view.primary, view.voters, view.successors, holders)) return false;
    const bool is_refused = configuration.lacks_local_holder(view.primary, view.successors,
                                                             configuration.get_all_nodes(), holders);
    refusal_count += is_refused;
    return !is_refused;
  });
  EXPECT_GT(refusal_count, 0);
  EXPECT_EQ(counts.disjoint_count, 0);
  EXPECT_EQ(counts.stall_count, 0);
  EXPECT_EQ(counts.extra_site_count, 0);
}

TEST(GuardModelTest, SortedLsnsGiveTheSameBoundAsTheSetFormula) {
  std::mt19937_64 random(1);
  int mismatch_count = 0;
  visit_views([&](const GuardedView& view) {
    PerNode<int> lsns;
    for (int& lsn : lsns) lsn = static_cast<int>(random() % 5);
    const int guard_lsn = compute_guard_lsn(view, lsns);
    for (int lsn = 0; lsn <= 5; ++lsn) {
      NodeSet lagging_nodes = 0;
      for (int node = 0; node < kMaxNodeCount; ++node) lagging_nodes |= NodeSet{lsns[node] < lsn} << node;
      mismatch_count += view.configuration.is_blocking(view.primary, view.voters,
                                                       view.successors & lagging_nodes) != (lsn > guard_lsn);
    }
  });
  EXPECT_EQ(mismatch_count, 0);
}

TEST(GuardModelTest, RuleWithoutTheGuardMissesTakeoverSets) {
  EXPECT_GT(count_counterexamples(satisfies_rule).disjoint_count, 0);
}

TEST(GuardModelTest, GuardWithoutCoverageWaitsForAnotherSite) {
  const Counterexamples counts = count_counterexamples([](const GuardedView& view, NodeSet holders) {
    return satisfies_rule(view, holders) && !view.configuration.can_take_over(view.successors & ~holders);
  });
  EXPECT_GT(counts.extra_site_count, 0);
}

TEST(GuardModelTest, GuardWithoutTheSiteLossRuleMissesTakeoverSets) {
  const Counterexamples counts = count_counterexamples([](const GuardedView& view, NodeSet holders) {
    const NodeSet non_holders = view.successors & ~holders;
    return satisfies_rule(view, holders) &&
           !(view.configuration.can_meet_rule(non_holders) &&
             view.configuration.is_covered(view.primary, view.voters, non_holders));
  });
  EXPECT_GT(counts.disjoint_count, 0);
}

TEST(GuardModelTest, GuardOverAllVotersStallsAfterOneFailure) {
  const Counterexamples counts = count_counterexamples([](const GuardedView& view, NodeSet holders) {
    return view.configuration.is_commit_set(view.primary, view.voters, view.voters, holders);
  });
  EXPECT_GT(counts.stall_count, 0);
}

// In the default layout, after the process of the primary, node 0, has ended. Each node is up, has restarted
// its process, has rebooted or is down.
TEST(GuardModelTest, EveryTakeoverSetRecoversWithAnAttestation) {
  const Configuration configuration({4, 2}, Rule::kDefault, /*has_site_loss_rule=*/false);
  const NodeSet standbys = configuration.get_all_nodes() & ~make_set(0);
  const auto has_quorum = [&](NodeSet nodes) {
    return contains(nodes, 0) || !configuration.is_commit_set(0, standbys, standbys, standbys & ~nodes);
  };
  int state_count = 0;
  int unattended_count = 0;
  int attested_count = 0;
  for (int code = 0; code < 1 << 12; ++code) {
    std::array<NodeSet, 4> sets{};
    for (int node = 0; node < 6; ++node) sets[(code >> 2 * node) & 3] |= make_set(node);
    const auto [up, restarted, rebooted, down] = sets;
    if (contains(up, 0) || !configuration.can_take_over(up | restarted | rebooted)) continue;
    ++state_count;
    unattended_count += down == 0 || has_quorum(up | restarted);
    attested_count += has_quorum(up | restarted | rebooted);
  }
  EXPECT_EQ(state_count, 2799);
  EXPECT_EQ(unattended_count, 2029);
  EXPECT_EQ(attested_count, state_count);
}

}  // namespace
}  // namespace sitelog::model
