// The monitors receive the primary's report that it is still opening its data.
#include "node/opening_report_delay.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using UnopenedPrimaryTest = StandardClusterTest;

TEST_P(UnopenedPrimaryTest, NewMonitorsReplaceItWithoutTheFailureTimeout) {
  config_.timeouts.failure_timeout = 20s;
  start_cluster();
  ASSERT_TRUE(wait_for_confirmation(1s));
  kill_processes("monitors");
  kill_processes("main1");
  run_for(node::kOpeningReportDelay);
  get_node("main1").start_unopened();
  start_processes("monitors");
  ASSERT_TRUE(wait_for_new_epoch(3s));
  EXPECT_EQ(get_last_cause(), "primary main1 restarted");
  EXPECT_NE(get_record().primary(), "main1");
  EXPECT_TRUE(wait_for_confirmation(1s));

  kill_processes("main1");
  start_processes("main1");
  EXPECT_TRUE(wait_until(10s, [&] { return consensus::contains_name(get_record().voters(), "main1"); }));
}

TEST_P(UnopenedPrimaryTest, DelayedReportDoesNotDeposeAPrimaryThatOnlyTheStandbysHear) {
  start_cluster();
  add_cut("main1", "monitors");
  run_for(2s);
  for (Process* monitor : find_processes("monitors"))
    monitor->run_step([monitor] { monitor->handle_message("main1", SimulatedNode::make_unopened_report()); });
  EXPECT_FALSE(wait_for_new_epoch(2 * config_.timeouts.failure_timeout));
  EXPECT_TRUE(wait_for_confirmation(1s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnopenedPrimaryTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
