// Nodes need longer than the reachability timeout to save a fence or an epoch.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class SlowFenceSaveTest : public StandardClusterTest {
 protected:
  void set_save_delay(const std::string& target, Duration delay) {
    for (SimulatedNode* node : find_nodes(target)) node->set_save_delay(delay);
  }

  // Returns once the monitor has claimed an epoch to replace main1.
  void cut_primary_from_remote_site(Duration save_delay) {
    start_cluster();
    for (const char* name : {"dr1", "dr2"}) get_node(name).add_flush_delay(200ms);
    run_for(10s);
    set_save_delay("dr", save_delay);
    add_cut("main1", "dr");
    ASSERT_TRUE(wait_for_claim());
  }

  bool wait_for_claim() {
    return wait_until(10s, [&] { return get_record().fence_epoch() == 2; });
  }

  void expect_new_primary() {
    ASSERT_TRUE(wait_for_new_epoch(5s));
    EXPECT_NE(get_record().primary(), "main1");
    set_save_delay("dr", {});
    EXPECT_TRUE(wait_for_confirmation(10s));
  }

  bool is_reachable(const std::string& name) {
    const consensus::ClusterView view = get_view("monitor3");
    return std::ranges::find(view.nodes(), name, &consensus::NodeView::name)->is_reachable();
  }
};

// Catches: ignore_saving_nodes
TEST_P(SlowFenceSaveTest, RecoveryWaitsBeyondTheStallTimeout) {
  cut_primary_from_remote_site(2800ms);
  expect_new_primary();
}

TEST_P(SlowFenceSaveTest, RecoveryWaitsBeyondTheReachabilityTimeout) {
  cut_primary_from_remote_site(1200ms);
  expect_new_primary();
}

TEST_P(SlowFenceSaveTest, SavingNodesStayReachable) {
  cut_primary_from_remote_site(4s);
  EXPECT_FALSE(wait_until(8s, [&] { return !is_reachable("dr1") || !is_reachable("dr2"); }));
  EXPECT_EQ(get_record().epoch(), 2U);
}

TEST_P(SlowFenceSaveTest, RecoveryDoesNotWaitForCrashedNodes) {
  cut_primary_from_remote_site(2800ms);
  kill_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(1500ms));
}

TEST_P(SlowFenceSaveTest, RecoveryDoesNotWaitForSilentNodes) {
  cut_primary_from_remote_site(60s);
  pause_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(2500ms));
}

TEST_P(SlowFenceSaveTest, ReplacementOfASlowPrimaryDoesNotWaitForSilentNodes) {
  start_cluster();
  set_save_delay("dr", 60s);
  get_node("main1").add_flush_delay(150ms);
  ASSERT_TRUE(wait_for_claim());
  pause_processes("dr");
  EXPECT_TRUE(wait_for_new_epoch(2500ms));
}

TEST_P(SlowFenceSaveTest, RecoveryWaitsForSavingNodesOnlyUntilTheyReportAFault) {
  cut_primary_from_remote_site(60s);
  run_for(6s);
  const auto has_fault = [&](const SimulatedNode* node) {
    return node->get_replica().make_status().is_disk_stalled();
  };
  ASSERT_TRUE(wait_until(4200ms, [&] { return std::ranges::all_of(find_nodes("dr"), has_fault); }));
  EXPECT_TRUE(wait_until(500ms, [&] { return get_record().epoch() == 2; }));
}

TEST_P(SlowFenceSaveTest, FirstRecoveryWaitsForDisksThatWereFast) {
  start_cluster();
  set_save_delay("dr", 1800ms);
  add_cut("main1", "dr");
  ASSERT_TRUE(wait_for_new_epoch(10s));
  EXPECT_NE(get_record().primary(), "main1");
}

// Catches: drop_operation_during_save
TEST_P(SlowFenceSaveTest, SwitchoverWaitsForASlowSaveOfTheFence) {
  start_cluster();
  set_save_delay("dr", 2300ms);
  consensus::Operation operation;
  operation.set_primary("main2");
  get_cluster().submit_operation(operation);
  ASSERT_TRUE(wait_for_new_epoch(15s));
  EXPECT_EQ(get_record().primary(), "main2");
  EXPECT_TRUE(wait_for_confirmation(3s));
}

TEST_P(SlowFenceSaveTest, RecoveryWaitsForDisksJustBelowTheStallTimeout) {
  cut_primary_from_remote_site(6500ms);  // Three calls of 1.85 s, and the rest of a flush.
  ASSERT_TRUE(wait_for_new_epoch(20s));
  EXPECT_NE(get_record().primary(), "main1");
  EXPECT_TRUE(wait_for_confirmation(8s));
  EXPECT_EQ(get_record().epoch(), 2U);
}

// Catches: ignore_stalled_nodes
TEST_P(SlowFenceSaveTest, RecoveryWaitsForAFlushThatCountsAsAStall) {
  cut_primary_from_remote_site({});
  for (SimulatedNode* node : find_nodes("dr")) node->add_flush_stall(1);
  ASSERT_TRUE(wait_until(3s, [&] { return get_node("dr1").get_replica().make_status().is_disk_stalled(); }));
  run_for(1700ms);
  for (SimulatedNode* node : find_nodes("dr")) node->add_flush_stall(-1);
  ASSERT_TRUE(wait_until(3s, [&] { return get_record().epoch() >= 2; }));
  EXPECT_NE(get_record().primary(), "main1");
}

// Each call on the volume of `state` takes 6.5 s, so `dr` reports a fault. It has to save twice.
TEST_P(SlowFenceSaveTest, WritesResumeOnceTheNeededStandbysHaveSaved) {
  constexpr Duration kSaveDelay = 19500ms;
  start_cluster();
  set_save_delay("dr", kSaveDelay);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(2 * kSaveDelay + 3s));
  EXPECT_EQ(get_record().epoch(), 2U);
}

// Each call takes 14 s, and `dr` already reports its fault when the primary crashes.
// Catches: fence_after_slow_probe
TEST_P(SlowFenceSaveTest, ReportedFaultDoesNotDelayTheSavesOfTheNeededStandbys) {
  constexpr Duration kSaveDelay = 42s;
  start_cluster();
  set_save_delay("dr", kSaveDelay);
  const auto has_fault = [&] { return get_node("dr1").get_replica().make_status().is_disk_stalled(); };
  ASSERT_TRUE(wait_until(20s, has_fault));
  run_for(500ms);
  kill_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(2 * kSaveDelay + 3s));
}

TEST_P(SlowFenceSaveTest, SilentPrimaryIsNotFencedWhileTheNeededStandbysCannotSave) {
  start_cluster();
  set_save_delay("dr", 600s);
  const auto has_fault = [&](const SimulatedNode* node) {
    return node->get_replica().make_status().is_disk_stalled();
  };
  ASSERT_TRUE(wait_until(20s, [&] { return std::ranges::all_of(find_nodes("dr"), has_fault); }));
  run_for(500ms);
  pause_processes("main1");
  run_for(8s);
  resume_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(5s));
  EXPECT_EQ(get_record().fence_epoch(), 1U);
}

// Catches: wait_for_any_saving_node, wait_for_slow_candidate
TEST_P(SlowFenceSaveTest, FailoverDoesNotWaitForOneSlowStandby) {
  config_.nodes[0].priority = 2;
  config_.nodes[1].priority = 1;
  start_cluster();
  set_save_delay("main2", 5s);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_claim());
  ASSERT_TRUE(wait_for_new_epoch(280ms));
  EXPECT_THAT(get_record().primary(), testing::AnyOf("main3", "main4"));
  EXPECT_TRUE(wait_for_confirmation(500ms));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowFenceSaveTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
