// The only running `dr` node has returned empty, so it is no evidence for a failover until it has caught up.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class CatchUpFreezeTest : public StandardClusterTest {
 protected:
  CatchUpFreezeTest() { world_.scenario.mean_request_interval = 30ms; }

  void SetUp() override {
    start_cluster();
    run_for(2s);
    get_node("dr1").replace_disk(std::make_unique<SimulatedDisk>(world_.random));
    bottleneck_ = world_.network.add_ingress_bottleneck(get_node("dr1"), 2 * kKiB);
  }

  void run_slow_catch_up() {
    run_for(3s);
    ASSERT_LT(get_node("dr1").get_storage().get_end_lsn(), get_node("main2").get_storage().get_commit_lsn());
    for (const consensus::ViewNode& node : get_record().view().nodes())
      EXPECT_FALSE(node.is_voter() && node.name().starts_with("dr")) << node.name();
  }

  void expect_failover() {
    kill_processes("main1");
    // Removing the bottleneck first would deliver the primary's last chunks, which can end the catch-up.
    EXPECT_TRUE(wait_until(2s, [&] { return get_record().fence_epoch() > 1; }))
        << get_view("monitor3").reason();
    world_.network.remove_bottleneck(bottleneck_);
    EXPECT_TRUE(wait_for_confirmation(10s));
  }

  test_support::BandwidthModel::Handle bottleneck_;
};

// Catches: unfreeze_for_empty_standby
TEST_P(CatchUpFreezeTest, EmptyNodeDoesNotEndTheFreeze) {
  kill_processes("dr2");
  run_for(2s);
  start_processes("dr1");
  run_slow_catch_up();
  expect_failover();
}

TEST_P(CatchUpFreezeTest, EmptyNodeDoesNotPreventTheFreeze) {
  start_processes("dr1");
  run_for(500ms);
  kill_processes("dr2");
  run_slow_catch_up();
  expect_failover();
}

TEST_P(CatchUpFreezeTest, FreezeEndsWithTheCatchUp) {
  kill_processes("dr2");
  run_for(2s);
  start_processes("dr1");
  run_slow_catch_up();
  world_.network.remove_bottleneck(bottleneck_);
  EXPECT_TRUE(wait_for_confirmation(10s));
  EXPECT_EQ(get_record().epoch(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatchUpFreezeTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace sitelog::simulator
