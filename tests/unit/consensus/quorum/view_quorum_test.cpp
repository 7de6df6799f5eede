#include <gmock/gmock.h>

#include <bit>
#include <set>

#include "config/config.h"
#include "consensus/quorum/failure_analysis.h"

namespace sitelog::consensus {
namespace {

using rule::NodeSet;
using testing::HasSubstr;

constexpr std::string_view kOneStandby = "ANY 1 OF standbys";

// Site s0 has the first members.
std::vector<rule::Member> make_members(const std::vector<std::size_t>& site_sizes) {
  std::vector<rule::Member> members;
  for (std::size_t site = 0; site < site_sizes.size(); ++site) {
    for (std::size_t count = 0; count < site_sizes[site]; ++count)
      members.push_back({fmt::format("n{}", members.size()), fmt::format("s{}", site)});
  }
  return members;
}

ViewQuorum make_quorum(const std::vector<std::size_t>& site_sizes, std::size_t primary_index,
                       std::string_view site_loss_rule = "", std::string_view text = config::kDefaultRule) {
  const std::vector<rule::Member> members = make_members(site_sizes);
  const auto parse_rule = [&](std::string_view rule_text) {
    return get_or_throw(rule::Rule::parse(rule_text, members));
  };
  return {QuorumRules(parse_rule(text),
                      site_loss_rule.empty() ? std::nullopt : std::optional(parse_rule(site_loss_rule))),
          make_full_roles(members.size(), primary_index)};
}

// The counts of local and remote standbys in the minimal commit sets.
using CommitSetSizes = std::set<std::pair<int, int>>;

// `unguarded_count` takeover sets would be no recovery quorum without the guard.
void expect_commit_sets(const ViewQuorum& quorum, const CommitSetSizes& expected_sizes, int unguarded_count) {
  const ViewRoles& roles = quorum.get_roles();
  const NodeSet local_nodes = quorum.get_rules().expand_to_sites(rule::make_node_set(roles.primary_index));
  CommitSetSizes sizes;
  for (const rule::NodePattern& pattern : get_or_throw(find_commit_sets(quorum))) {
    const NodeSet nodes = rule::get_first_set(pattern);
    sizes.emplace(std::popcount(nodes & local_nodes), std::popcount(nodes & ~local_nodes));
  }
  EXPECT_EQ(sizes, expected_sizes);
  int count = 0;
  for (NodeSet nodes = roles.voters; nodes != 0; nodes = (nodes - 1) & roles.voters) {
    if (!quorum.get_rules().can_take_over(nodes)) continue;
    EXPECT_TRUE(quorum.intersects_every_commit_set(nodes)) << "nodes=" << nodes;
    count += quorum.meets_rule(~nodes) ? 1 : 0;
  }
  EXPECT_EQ(count, unguarded_count);
}

TEST(ViewQuorumTest, DefaultRuleHasTheDocumentedCommitSets) {
  expect_commit_sets(make_quorum({4, 2}, 0), {{2, 1}, {0, 2}}, 6);
  expect_commit_sets(make_quorum({4, 2}, 0, kOneStandby), {{2, 1}}, 10);
  expect_commit_sets(make_quorum({4, 2}, 4), {{1, 1}, {0, 3}}, 6);
  expect_commit_sets(make_quorum({4, 2}, 4, kOneStandby), {{0, 3}}, 16);
  expect_commit_sets(make_quorum({3, 3}, 0), {{2, 1}, {1, 2}, {0, 3}}, 9);
  expect_commit_sets(make_quorum({2, 2, 2}, 0), {{1, 2}, {0, 3}}, 10);
}

TEST(ViewQuorumTest, RemoteSiteIsUncoveredIfTheRuleDoesNotNeedIt) {
  const NodePatterns patterns =
      get_or_throw(find_uncovered_takeover_sets(make_quorum({4, 2}, 0, "", kOneStandby)));
  ASSERT_EQ(patterns.size(), 1);
  EXPECT_EQ(rule::get_first_set(patterns.front()), 0b110000);
}

TEST(ViewQuorumTest, PredictsSiteLoss) {
  using enum SiteLossOutcome;
  const std::string_view two_standbys = "ANY 2 OF standbys";
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 0), "s0"), kWritesStop);
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 0), "s1"), kWritesStop);
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 0, kOneStandby), "s0"), kNeedsSiteLossRule);
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 0, "", two_standbys), "s0"), kConfirmedWritesAtRisk);
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 0, "", two_standbys), "s1"), kWritesContinue);
  EXPECT_EQ(predict_site_loss(make_quorum({4, 2}, 4, "", two_standbys), "s1"), kFailsOver);
}

TEST(ViewQuorumTest, AnalyzesManyInterchangeableNodesAndRefusesManyDistinctOnes) {
  const auto find_blockers = [](std::size_t site_count) {
    const std::vector<std::size_t> site_sizes(site_count, rule::kMaxMemberCount / site_count);
    return find_write_blockers(make_quorum(site_sizes, 0, "", "ANY 2 SITES OF remote"), ~NodeSet{0});
  };
  const NodePatterns blockers = get_or_throw(find_blockers(4));
  ASSERT_EQ(blockers.size(), 3);
  EXPECT_EQ(rule::count_nodes(blockers.front()), 32);
  EXPECT_FALSE(find_blockers(rule::kMaxMemberCount));
}

// The rule needs 2 of the 63 standbys. The guard lets at most 2 lag, or 1 with the site-loss rule.
TEST(ViewQuorumTest, ComputesTheCommitLsnOfTheLargestCluster) {
  std::vector<rule::AckedLsns> acks;
  for (std::uint64_t index = 0; index < rule::kMaxMemberCount; ++index)
    acks.push_back({Lsn{index}, Lsn{index}});
  const std::vector<std::size_t> site_sizes(16, 4);
  EXPECT_EQ(make_quorum(site_sizes, 0).compute_rule_lsn(~NodeSet{0}, acks), Lsn{62});
  EXPECT_EQ(make_quorum(site_sizes, 0).compute_commit_lsn(~NodeSet{0}, acks), Lsn{4});
  EXPECT_EQ(make_quorum(site_sizes, 0, kOneStandby).compute_commit_lsn(~NodeSet{0}, acks), Lsn{2});
}

class ViewTest : public testing::Test {
 protected:
  ViewTest() {
    for (std::uint64_t index = 0; index < members_.size(); ++index) {
      identities_.emplace_back().set_token(100 + index);
      identities_.back().set_directory_id(200 + index);
    }
  }

  const std::vector<rule::Member> members_ = make_members({4, 2});
  std::vector<NodeIdentity> identities_;
};

TEST_F(ViewTest, ActivationListsOnlyThePrimaryAndTheHolders) {
  const View view = make_activation_view(members_, Epoch{3}, Lsn{70}, 1, 0b010110, 0b100000, identities_);
  EXPECT_EQ(format_view(view),
            "epoch=3 sequence=1 commit_lsn=70 primary=n1 voters=n2,n4 successors=n2,n4 eligible=n1,n2,n4,n5");
  EXPECT_EQ(get_or_throw(parse_view_roles(view, members_)), (ViewRoles{1, 0b010100, 0b010100, 0b110110}));
  EXPECT_TRUE(lists_token(view, "n1", 101));
  EXPECT_TRUE(lists_directory_id(view, "n4", 204));
  EXPECT_FALSE(lists_token(view, "n4", 102));
  EXPECT_FALSE(lists_directory_id(view, "n5", 205));
  EXPECT_FALSE(lists_token(view, "n5", 0));
}

TEST_F(ViewTest, FallbackViewAppliesThePlainRuleToDestroyedNodesToo) {
  const View view = make_fallback_view(members_, Epoch{3}, 0, 0b100001, identities_);
  const ViewQuorum quorum = get_or_throw(ViewQuorum::parse(make_quorum({4, 2}, 0).get_rules(), view));
  EXPECT_EQ(quorum.get_roles(), (ViewRoles{0, 0b111110, 0, 0b011110}));
  EXPECT_TRUE(quorum.is_commit_set(0b100010));
}

TEST_F(ViewTest, UpgradeViewListsNoToken) {
  const View view = make_upgrade_view(members_, Epoch{3}, 0);
  for (const rule::Member& member : members_) {
    EXPECT_EQ(get_listed_identity(view, member.name).token(), 0);
    EXPECT_TRUE(lists_directory_id(view, member.name, kUpgradeDirectoryId));
  }
}

TEST_F(ViewTest, RefusesUnknownNodesAndContradictoryRoles) {
  View view = make_activation_view(members_, Epoch{3}, Lsn{}, 0, 0b111111, 0, identities_);
  EXPECT_THAT(parse_view_roles(view, make_members({4, 1})).error().message, HasSubstr("node n5"));
  view.mutable_nodes(1)->set_is_voter(false);
  EXPECT_THAT(parse_view_roles(view, members_).error().message, HasSubstr("contradict"));
  view.set_primary("other");
  EXPECT_THAT(parse_view_roles(view, members_).error().message, HasSubstr("the primary"));
}

}  // namespace
}  // namespace sitelog::consensus
