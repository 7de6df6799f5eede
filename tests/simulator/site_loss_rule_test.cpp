// When site_loss_rule starts and ends.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class SiteLossRuleTest : public StandardClusterTest {
 protected:
  SiteLossRuleTest() { config_.site_loss_rule = "ANY 1 OF standbys"; }

  bool wait_for_weak_rule(Duration timeout) {
    return wait_until(timeout, [&] { return is_rule_weakened(); });
  }

  // Afterwards an empty node needs a checkpoint, whose copy takes `copy_duration`.
  void start_cluster_with_trimmed_log(Duration copy_duration) {
    Scenario& scenario = world_.scenario;
    config_.replication.window_bytes = config_.replication.max_uncommitted_bytes = 2 * kKiB;
    config_.replication.max_voter_lag_bytes = 8 * kKiB;
    scenario.retained_log_bytes = 16 * kKiB;
    scenario.storage.database.keep_payloads_in_log = false;
    scenario.checkpoint_bytes = 640 * kKiB;
    scenario.chunk_interval = copy_duration / (scenario.checkpoint_bytes / env::kBlockBytes);
    start_cluster();
    run_for(17s);
  }

  void wipe_nodes(std::initializer_list<const char*> names) {
    for (const char* name : names)
      get_node(name).replace_disk(std::make_unique<SimulatedDisk>(world_.random));
  }
};

TEST_P(SiteLossRuleTest, SiteThatOnlyTheMonitorCannotReachIsNotLost) {
  start_cluster();
  kill_processes("monitor1");
  kill_processes("monitor2");
  add_cut("witness", "main");
  run_for(12s);
  kill_processes("main1");
  EXPECT_FALSE(wait_for_weak_rule(12s));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Catches: weaken_on_old_status
TEST_P(SiteLossRuleTest, EpochThatWasClaimedEarlierWaitsUntilEachReporterHasMeasuredTheTimeout) {
  config_.timeouts.site_loss_timeout = 1s;
  start_cluster();
  for (const char* site : {"dr", "witness"}) add_cut("main", site);
  // A switchover needs a commit set, so its claim stays open without main.
  consensus::Operation operation;
  operation.set_primary("dr2");
  get_cluster().submit_operation(operation);
  run_for(850ms);
  ASSERT_GT(get_record().fence_epoch(), get_record().epoch());

  // The monitor's last status from dr1 is older than this contact when the timeout ends.
  add_one_way_cut("dr1", "monitor3");
  add_one_way_cut("main", "dr1", -1);
  EXPECT_FALSE(wait_for_weak_rule(250ms));
  add_one_way_cut("dr1", "monitor3", -1);
  add_one_way_cut("main", "dr1");
  EXPECT_FALSE(wait_for_weak_rule(800ms));
  EXPECT_TRUE(wait_for_weak_rule(10s));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(SiteLossRuleTest, NodeThatHasJustStartedIsNoEvidence) {
  start_cluster();
  kill_processes("monitor1");
  kill_processes("dr");
  add_cut("witness", "main");
  run_for(12s);
  kill_processes("main1");
  start_processes("dr1");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_weak_rule(12s));
}

TEST_P(SiteLossRuleTest, MessageThatIsNotForTheReplicaRestartsTheTimeout) {
  start_cluster();
  add_isolation("dr");
  run_for(5s);
  consensus::PeerMessage message;
  message.mutable_copy_response();
  Process& primary = *find_processes("main1").at(0);
  primary.run_step([&] { primary.handle_message("dr1", message); });
  EXPECT_FALSE(wait_for_weak_rule(9800ms));
  EXPECT_TRUE(wait_for_weak_rule(3s));
}

// Catches: weaken_for_any_site
TEST_P(SiteLossRuleTest, LostSiteThatTheRuleDoesNotNeedIsNoCause) {
  add_node("third1");
  start_cluster();
  kill_processes("third");
  run_for(12s);
  pause_processes("dr");
  EXPECT_FALSE(wait_for_weak_rule(9800ms));
  EXPECT_TRUE(wait_for_weak_rule(3s));
}

TEST_P(SiteLossRuleTest, SiteThatReturnsEmptyIsLostUntilItHasCaughtUp) {
  start_cluster_with_trimmed_log(25s);
  wipe_nodes({"dr1", "dr2"});
  run_for(7s);
  start_processes("dr1");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_weak_rule(2700ms));
  ASSERT_TRUE(wait_for_weak_rule(1s));
  EXPECT_TRUE(wait_for_confirmation(1s));
  EXPECT_TRUE(wait_until(90s, [&] { return !is_rule_weakened(); }));
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(SiteLossRuleTest, EmptyNodesThatReturnOneByOneDoNotRestartTheTimeout) {
  start_cluster_with_trimmed_log(25s);
  wipe_nodes({"main1", "main2", "main3", "main4"});
  for (const char* name : {"main1", "main2", "main3", "main4"}) {
    run_for(2s);
    start_processes(name);
  }
  ASSERT_TRUE(wait_for_weak_rule(3s));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

TEST_P(SiteLossRuleTest, EmptySiteThatOnlyNodesHadHeardGetsTheWholeTimeout) {
  start_cluster_with_trimmed_log(25s);
  kill_processes("monitor1");
  kill_processes("monitor2");
  add_cut("witness", "dr");
  run_for(12s);
  wipe_nodes({"dr1", "dr2"});
  add_cut("witness", "dr", -1);
  start_processes("dr1");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_weak_rule(10s));
  EXPECT_TRUE(wait_for_weak_rule(1s));
}

TEST_P(SiteLossRuleTest, SiteWithOneIntactNodeIsNotLost) {
  start_cluster_with_trimmed_log(25s);
  wipe_nodes({"dr1"});
  start_processes("dr1");
  get_node("dr2").add_flush_stall(1);
  EXPECT_FALSE(wait_for_weak_rule(15s));
}

TEST_P(SiteLossRuleTest, SiteThatWasEmptyAndHasCaughtUpIsNotLost) {
  start_cluster_with_trimmed_log(1s);
  wipe_nodes({"dr1", "dr2"});
  start_processes("dr1");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_weak_rule(12s));
  ASSERT_TRUE(wait_for_confirmation(1s));
  add_cut("dr", "main");
  EXPECT_FALSE(wait_for_weak_rule(12s));
}

TEST_P(SiteLossRuleTest, EndsWhenTheSiteReturnsToThePrimaryAlone) {
  start_cluster();
  kill_processes("monitor1");
  kill_processes("monitor2");
  add_cut("dr", "witness");
  add_cut("dr", "main");
  ASSERT_TRUE(wait_for_weak_rule(13s));
  add_cut("dr", "main", -1);
  EXPECT_TRUE(wait_until(3s, [&] { return !is_rule_weakened(); }));
  EXPECT_TRUE(wait_for_confirmation(2s));
  EXPECT_FALSE(wait_for_weak_rule(12s));
}

// Catches: weaken_while_suspended
TEST_P(SiteLossRuleTest, OperatorSuspendsItUntilTheSiteReturns) {
  start_cluster();
  kill_processes("dr");
  ASSERT_TRUE(wait_for_weak_rule(13s));
  ASSERT_TRUE(wait_for_confirmation(1s));
  get_cluster().restore_normal_rule();
  ASSERT_TRUE(wait_for_new_epoch(2s));
  EXPECT_FALSE(wait_for_confirmation(15s));

  start_processes("dr");
  ASSERT_TRUE(wait_for_confirmation(5s));
  run_for(1s);
  kill_processes("dr");
  EXPECT_TRUE(wait_for_weak_rule(13s));
}

TEST_P(SiteLossRuleTest, OperatorSuspendsItBeforeItStarts) {
  start_cluster();
  kill_processes("dr");
  run_for(3s);
  get_cluster().restore_normal_rule();
  EXPECT_FALSE(wait_for_weak_rule(15s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteLossRuleTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
