// No monitor reaches the primary, while its standbys hear it.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class HiddenPrimaryTest : public StandardClusterTest {
 protected:
  // A primary in dr needs a node of main.
  void use_two_nodes_per_site() {
    config_.nodes.clear();
    for (const char* name : {"main1", "main2", "dr1", "dr2"}) add_node(name);
    config_.nodes.front().priority = 1;
    config_.rule = "ANY 1 OF local AND ANY 1 OF remote";
  }

  void ack_on_replay(const std::string& name) {
    std::ranges::find(config_.nodes, name, &config::NodeConfig::name)->ack_level = AckLevel::kReplayed;
  }

  void start_with_hidden_primary() {
    start_cluster();
    add_cut("main1", "monitors");
    EXPECT_FALSE(wait_for_new_epoch(7s));
  }

  // Returns whether exactly one new epoch, which starts no sooner than `failure_timeout`, confirms a write.
  bool wait_for_replacement() {
    return !wait_for_new_epoch(config_.timeouts.failure_timeout - 100ms) && wait_for_new_epoch(3s) &&
           wait_for_confirmation(2s) && !wait_for_new_epoch(8s);
  }
};

// Catches: ignore_relayed_refusal
TEST_P(HiddenPrimaryTest, IsReplacedByANodeThatNeedsItAsAStandby) {
  use_two_nodes_per_site();
  ack_on_replay("main2");
  start_with_hidden_primary();
  get_node("main2").set_replay_paused(true);
  EXPECT_TRUE(wait_for_replacement());
  EXPECT_THAT(get_record().primary(), testing::StartsWith("dr"));
}

TEST_P(HiddenPrimaryTest, SuccessorThatCanCommitRanksAboveThePreferredSite) {
  use_two_nodes_per_site();
  add_node("main3");
  config_.rule = "ALL OF local AND ANY 1 OF remote";
  for (const char* name : {"main2", "main3"}) ack_on_replay(name);
  start_with_hidden_primary();
  get_node("main2").set_replay_paused(true);
  EXPECT_TRUE(wait_for_replacement());
  EXPECT_THAT(get_record().primary(), testing::StartsWith("dr"));
}

TEST_P(HiddenPrimaryTest, IsReplacedIfItsDiskHangs) {
  start_with_hidden_primary();
  get_node("main1").add_flush_stall(1);
  EXPECT_TRUE(wait_for_replacement());
}

TEST_P(HiddenPrimaryTest, IsReplacedIfItsDiskIsFull) {
  start_with_hidden_primary();
  get_node("main1").add_full_disk(1);
  EXPECT_TRUE(wait_for_replacement());
}

TEST_P(HiddenPrimaryTest, StaysThroughAStallThatIsShorterThanTheFailureTimeout) {
  start_with_hidden_primary();
  get_node("main1").add_flush_stall(1);
  EXPECT_FALSE(wait_for_new_epoch(4800ms));
  get_node("main1").add_flush_stall(-1);
  EXPECT_FALSE(wait_for_new_epoch(8s));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(HiddenPrimaryTest, StaysIfEverySuccessorNeedsItsFaultyDisk) {
  use_two_nodes_per_site();
  ack_on_replay("main2");
  start_with_hidden_primary();
  get_node("main2").set_replay_paused(true);
  add_cut("main2", "dr");
  get_node("main1").add_flush_stall(1);
  EXPECT_FALSE(wait_for_new_epoch(15s));
}

TEST_P(HiddenPrimaryTest, PausedStandbyIsNotPromotedToEndItsOwnPause) {
  for (const char* name : {"dr1", "dr2"}) ack_on_replay(name);
  start_with_hidden_primary();
  for (const char* name : {"dr1", "dr2"}) get_node(name).set_replay_paused(true);
  EXPECT_FALSE(wait_for_new_epoch(15s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, HiddenPrimaryTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
