// A standby that starts with old data counts for site_loss_rule only once it has caught up.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class OldStandbyTest : public StandardClusterTest {
 protected:
  OldStandbyTest() { config_.site_loss_rule = "ANY 1 OF standbys"; }

  bool wait_for_weak_rule(Duration timeout) {
    return wait_until(timeout, [&] { return is_rule_weakened(); });
  }

  // The load writes far more than that.
  void limit_bandwidth(const std::string& node) {
    world_.network.add_ingress_bottleneck(get_node(node), kKiB);
  }

  // Afterwards dr2 is stopped, and lacks the log of four seconds.
  void start_cluster_with_old_standby() {
    start_cluster();
    kill_processes("dr2");
    run_for(4s);
  }
};

TEST_P(OldStandbyTest, DoesNotEndTheLossOfItsSite) {
  start_cluster_with_old_standby();
  limit_bandwidth("dr2");
  start_processes("dr2");
  run_for(1s);
  kill_processes("dr1");
  EXPECT_FALSE(wait_for_weak_rule(9800ms));
  ASSERT_TRUE(wait_for_weak_rule(2s));
  EXPECT_TRUE(wait_for_confirmation(1s));
  EXPECT_FALSE(wait_for_new_epoch(5s));
}

TEST_P(OldStandbyTest, RuleIsWithdrawnOnceItHasCaughtUpUnderLoad) {
  start_cluster_with_old_standby();
  kill_processes("dr1");
  ASSERT_TRUE(wait_for_weak_rule(12s));
  world_.network.add_ingress_bottleneck(get_node("dr2"), 200 * kKiB);
  start_processes("dr2");
  ASSERT_TRUE(wait_until(15s, [&] { return !is_rule_weakened(); }));
  EXPECT_TRUE(wait_for_confirmation(2s));
  EXPECT_FALSE(wait_for_new_epoch(12s));
}

TEST_P(OldStandbyTest, DoesNotHoldUpAFailover) {
  start_cluster_with_old_standby();
  limit_bandwidth("dr2");
  kill_processes("dr1");
  run_for(4s);
  kill_processes("main1");
  start_processes("dr2");
  EXPECT_FALSE(wait_for_weak_rule(5800ms));
  EXPECT_TRUE(wait_for_confirmation(7s));
}

TEST_P(OldStandbyTest, DoesNotMakeAFailoverWithdrawTheRule) {
  start_cluster_with_old_standby();
  limit_bandwidth("dr2");
  kill_processes("dr1");
  ASSERT_TRUE(wait_for_weak_rule(12s));
  start_processes("dr2");
  run_for(200ms);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

// Catches: weaken_for_slow_standby
TEST_P(OldStandbyTest, SlowLinkAfterItHasCaughtUpWeakensNothing) {
  start_cluster_with_old_standby();
  start_processes("dr2");
  run_for(2s);
  limit_bandwidth("dr2");
  run_for(4s);
  kill_processes("dr1");
  EXPECT_FALSE(wait_for_weak_rule(15s));
}

TEST_P(OldStandbyTest, ShortCopyAfterAPowerLossWeakensNothing) {
  start_cluster();
  add_cut("dr2", "main");
  add_cut("dr2", "dr1");
  run_for(100ms);
  for (const auto& node : get_cluster().get_nodes()) node->kill();
  add_cut("dr2", "main", -1);
  for (const char* name : {"dr2", "main2"}) start_processes(name);
  run_for(12s);
  for (const char* name : {"main1", "main3", "main4"}) start_processes(name);
  EXPECT_FALSE(wait_for_weak_rule(12s));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

// Catches: weaken_for_current_standby
TEST_P(OldStandbyTest, StandbyThatLacksOnlyUnconfirmedLogKeepsItsSite) {
  config_.nodes.resize(2);
  for (const char* name : {"dr1", "third1"}) add_node(name);
  config_.rule = "ANY 2 SITES OF remote";
  start_cluster();
  world_.network.add_ingress_bottleneck(get_node("third1"), 10);
  run_for(1s);
  kill_processes("third1");
  kill_processes("main1");
  run_for(2s);
  start_processes("third1");
  EXPECT_FALSE(wait_for_weak_rule(20s));
  // The new epoch adopted log that third1 is still copying.
  EXPECT_NE(get_record().primary(), "main1");
  EXPECT_FALSE(wait_for_confirmation(1s));
  kill_processes("third1");
  EXPECT_TRUE(wait_for_weak_rule(12s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OldStandbyTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
