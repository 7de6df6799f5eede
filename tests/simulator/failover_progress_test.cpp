// Writes resume while a fault lasts, if the other nodes are a recovery quorum and can meet the rule.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class FailoverProgressTest : public StandardClusterTest {
 protected:
  void set_nodes(std::initializer_list<const char*> names) {
    config_.nodes.clear();
    for (const char* name : names) add_node(name);
    config_.nodes.front().priority = 1;
  }

  config::NodeConfig& get_node_config(const std::string& name) {
    return *std::ranges::find(config_.nodes, name, &config::NodeConfig::name);
  }

  void hide_primary_from_monitors() {
    kill_processes("monitor1");
    add_cut("main1", "monitors");
  }
};

TEST_P(FailoverProgressTest, PrimaryThatOnlyLocalStandbysHearIsReplacedBesideASilentVoter) {
  start_cluster();
  hide_primary_from_monitors();
  add_cut("main1", "dr");
  pause_processes("dr2");
  ASSERT_TRUE(wait_for_new_epoch(8s));
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(FailoverProgressTest, HiddenFrozenPrimaryStaysIfNoNodeCouldCommit) {
  start_cluster();
  hide_primary_from_monitors();
  pause_processes("dr1");
  pause_processes("dr2");
  EXPECT_FALSE(wait_for_new_epoch(12s));
}

TEST_P(FailoverProgressTest, HiddenFrozenPrimaryIsReplacedAfterSiteLoss) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  hide_primary_from_monitors();
  pause_processes("dr");
  EXPECT_FALSE(wait_for_new_epoch(9800ms));
  EXPECT_TRUE(wait_for_confirmation(4s));
}

TEST_P(FailoverProgressTest, RestartingStandbyDoesNotCountAsHearingASilentPrimary) {
  config_.rule = "ANY 1 OF remote";
  start_cluster();
  const std::uint64_t epoch = get_record().epoch();
  pause_processes("main1");
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    kill_processes("dr2");
    start_processes("dr2");
    run_for(2200ms);
  }
  ASSERT_GT(get_record().epoch(), epoch);
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(FailoverProgressTest, CandidateDoesNotCountOnPausedReplay) {
  set_nodes({"main1", "main2", "main3", "dr1", "dr2"});
  config_.rule = "ANY 1 OF local AND ANY 1 OF remote";
  get_node_config("main3").ack_level = AckLevel::kReplayed;
  start_cluster();
  get_node("main3").set_replay_paused(true);
  run_for(3s);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(3s));
  EXPECT_THAT(get_record().primary(), testing::StartsWith("dr"));
}

TEST_P(FailoverProgressTest, PrimaryWhoseReplayedClauseIsBlockedIsReplaced) {
  set_nodes({"main1", "main2", "dr1", "dr2"});
  config_.rule = "ANY 1 OF local AT replayed AND ANY 1 OF remote";
  start_cluster();
  get_node("main2").add_replay_stall(1);
  ASSERT_TRUE(wait_for_new_epoch(8s));
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(FailoverProgressTest, PausedStandbyIsNotPromotedToEndItsOwnPause) {
  for (const char* name : {"dr1", "dr2"}) get_node_config(name).ack_level = AckLevel::kReplayed;
  start_cluster();
  for (const char* name : {"dr1", "dr2"}) get_node(name).set_replay_paused(true);
  EXPECT_FALSE(wait_for_new_epoch(10s));
}

TEST_P(FailoverProgressTest, SiteLossRuleIsNotWithdrawnForPausedReplay) {
  config_.rule = "ANY 1 OF local AT replayed AND ANY 1 OF remote AT replayed";
  config_.site_loss_rule = "ANY 1 OF local";
  start_cluster();
  kill_processes("dr");
  ASSERT_TRUE(wait_until(13s, [&] { return is_rule_weakened(); }));
  get_node("dr1").add_replay_stall(1);
  add_cut("dr1", "main1");
  start_processes("dr1");
  run_for(200ms);
  get_node("dr1").set_replay_paused(true);
  run_for(200ms);
  get_node("dr1").add_replay_stall(-1);
  add_cut("dr1", "main1", -1);
  EXPECT_FALSE(wait_for_new_epoch(5s));
  EXPECT_TRUE(wait_for_confirmation(1s));
  get_node("dr1").set_replay_paused(false);
  EXPECT_TRUE(wait_until(3s, [&] { return !is_rule_weakened(); }));
}

TEST_P(FailoverProgressTest, LaggingPreferredSiteDoesNotHoldUpACurrentCommitSet) {
  set_nodes({"main1", "main2", "dr1", "dr2", "third1", "third2"});
  start_cluster();
  consensus::Operation switchover;
  switchover.set_primary("dr1");
  get_cluster().submit_operation(switchover);
  ASSERT_TRUE(wait_for_new_epoch(2s));
  run_for(1s);
  for (const char* name : {"main1", "main2"}) world_.network.add_ingress_bottleneck(get_node(name), kKiB);
  run_for(6s);
  kill_processes("dr1");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(FailoverProgressTest, FailoverDuringTheWithdrawalOfSiteLossRuleEnds) {
  config_.site_loss_rule = "ANY 1 OF local";
  start_cluster();
  kill_processes("dr");
  ASSERT_TRUE(wait_until(13s, [&] { return is_rule_weakened(); }));
  // Some log is then always uncommitted.
  get_node("main1").add_flush_delay(80ms);
  world_.on_protocol_step = [&](Process&) {
    if (get_record().fence_epoch() == get_record().epoch()) return;
    world_.scheduler.schedule(0ms, [&] {
      kill_processes("dr1");
      kill_processes("main1");
    });
  };
  start_processes("dr1");
  ASSERT_TRUE(wait_until(5s, [&] { return get_record().fence_epoch() > get_record().epoch(); }));
  ASSERT_TRUE(wait_for_confirmation(4s));
  EXPECT_TRUE(is_rule_weakened());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverProgressTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
