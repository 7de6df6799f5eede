// Short stalls of a monitor, a standby or a link recur while a live primary cannot commit.
#include <functional>

#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class RecurringStallTest : public StandardClusterTest {
 protected:
  // Starts a fault if its argument is 1, and ends it if that is -1.
  using Fault = std::function<void(int)>;

  Fault make_pause(const std::string& target) {
    return [=, this](int count) { count > 0 ? pause_processes(target) : resume_processes(target); };
  }
  Fault make_site_cut() {
    return [this](int count) { add_cut("main", "dr", count); };
  }

  // Applies `fault` for `duration` in every `period`, until the test ends.
  void repeat_fault(const Fault& fault, Duration duration, Duration period) {
    fault(1);
    world_.scheduler.schedule(duration, [=] { fault(-1); });
    world_.scheduler.schedule(period, [=, this] { repeat_fault(fault, duration, period); });
  }

  void start_cluster_with_pausing_monitor(Duration duration, Duration period) {
    start_cluster();
    for (const char* name : {"monitor1", "monitor2"}) kill_processes(name);
    repeat_fault(make_pause("monitor3"), duration, period);
  }

  void start_cluster_with_pausing_standby(Duration duration, Duration period) {
    start_cluster();
    kill_processes("dr2");
    repeat_fault(make_pause("dr1"), duration, period);
  }

  void hang_primary_disk() { get_node("main1").add_flush_stall(1); }
  void cut_primary_from_remote_nodes(int count = 1) {
    for (const char* name : {"dr1", "dr2"}) add_cut("main1", name, count);
  }

  void expect_replacement(Duration timeout) {
    EXPECT_FALSE(wait_until(4500ms, [&] { return get_record().fence_epoch() > 1; }));
    ASSERT_TRUE(wait_for_new_epoch(timeout - 4500ms));
    EXPECT_NE(get_record().primary(), "main1");
    EXPECT_TRUE(wait_for_confirmation(5s));
  }

  // dr1 hears main2 `delay` before the cut between the sites heals.
  void heal_site_cut_unevenly(Duration delay) {
    add_cut("main2", "dr1", -1);
    run_for(delay);
    add_cut("main", "dr", -1);
    add_cut("main2", "dr1");
  }
};

// Catches: restart_improvement_timer
TEST_P(RecurringStallTest, HungDiskWithPausingMonitor) {
  start_cluster_with_pausing_monitor(600ms, 1800ms);
  hang_primary_disk();
  expect_replacement(12s);
}

TEST_P(RecurringStallTest, CutPrimaryWithPausingMonitor) {
  start_cluster_with_pausing_monitor(600ms, 1800ms);
  cut_primary_from_remote_nodes();
  expect_replacement(12s);
}

// After each of these pauses, every status is older than the reachability timeout.
TEST_P(RecurringStallTest, CutPrimaryWithMonitorThatMostlyPauses) {
  start_cluster_with_pausing_monitor(1200ms, 1800ms);
  cut_primary_from_remote_nodes();
  expect_replacement(25s);
}

TEST_P(RecurringStallTest, HungDiskWithPausingStandby) {
  start_cluster_with_pausing_standby(700ms, 1400ms);
  hang_primary_disk();
  expect_replacement(10s);
}

TEST_P(RecurringStallTest, CutPrimaryWithPausingStandby) {
  start_cluster_with_pausing_standby(700ms, 1400ms);
  cut_primary_from_remote_nodes();
  expect_replacement(10s);
}

// The primary is unreachable at the end of each pause.
TEST_P(RecurringStallTest, HungDiskWithPrimaryThatMostlyPauses) {
  start_cluster();
  hang_primary_disk();
  run_for(300ms);  // The primary reports a pending commit before its first pause.
  repeat_fault(make_pause("main1"), 1200ms, 1500ms);
  expect_replacement(25s);
}

TEST_P(RecurringStallTest, FullDiskWithStallingLink) {
  start_cluster();
  repeat_fault(make_site_cut(), 700ms, 1400ms);
  get_node("main1").add_low_space(1);
  ASSERT_TRUE(wait_for_new_epoch(10s));
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(RecurringStallTest, PrimaryStaysAfterEachUnevenHeal) {
  start_cluster();
  for (int heal_count = 0; heal_count < 4; ++heal_count) {
    add_cut("main", "dr");
    run_for(6s);
    heal_site_cut_unevenly(800ms);
    run_for(1s);
  }
  EXPECT_EQ(get_record().fence_epoch(), 1);
}

// Between two cuts, the nodes are connected, but too little log reaches dr for a commit.
// Catches: keep_refuted_improvement
TEST_P(RecurringStallTest, PrimaryStaysIfItReconnectsWithoutCommitting) {
  start_cluster();
  for (const char* name : {"dr1", "dr2"}) world_.network.add_ingress_bottleneck(get_node(name), 1);
  for (int heal_count = 0; heal_count < 6; ++heal_count) {
    add_cut("main", "dr");
    run_for(4s);
    heal_site_cut_unevenly(600ms);
    run_for(300ms);
  }
  EXPECT_EQ(get_record().fence_epoch(), 1);
}

TEST_P(RecurringStallTest, PrimaryStaysIfItsCutHealsWhileTheMonitorIsPaused) {
  start_cluster();
  for (const char* name : {"monitor1", "monitor2"}) kill_processes(name);
  cut_primary_from_remote_nodes();
  run_for(4700ms);
  pause_processes("monitor3");
  run_for(1s);
  cut_primary_from_remote_nodes(-1);
  run_for(2s);
  resume_processes("monitor3");
  run_for(6s);
  EXPECT_EQ(get_record().fence_epoch(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecurringStallTest, testing::Range<std::uint64_t>(0, 3));

}  // namespace
}  // namespace sitelog::simulator
