// A primary that is slow but alive, and the gaps of one that cannot commit. All times are simulated.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class SlowPrimaryTest : public StandardClusterTest {
 protected:
  SlowPrimaryTest() { world_.scenario.mean_request_interval = GetParam() % 2 == 0 ? 20ms : 100ms; }

  void slow_disks(const std::string& target, Duration delay = 60ms) {
    for (Process* process : find_processes(target)) {
      if (auto* node = dynamic_cast<SimulatedNode*>(process)) node->add_flush_delay(delay);
    }
  }

  void set_cpu_loads(const std::string& target, const SimulatedCpu::Load& load) {
    for (Process* process : find_processes(target)) {
      if (auto* node = dynamic_cast<SimulatedNode*>(process)) node->set_cpu_load(load);
    }
  }

  void pause_for(const std::string& target, Duration duration) {
    pause_processes(target);
    run_for(duration);
    resume_processes(target);
  }

  // Returns the time from the last confirmation until `predicate` holds; log can pass a cut on a detour.
  // Time in which every write is confirmed is the clients' idle time, and no gap.
  template <class Predicate>
  double measure_gap_seconds(Duration timeout, Predicate predicate) {
    std::uint64_t answer_count = 0;
    TimePoint answer_time;
    EXPECT_TRUE(wait_until(timeout, [&] {
      if (predicate()) return true;
      const auto& answers = world_.ledger_oracle.get_answers();
      if (std::exchange(answer_count, answers.size()) != answers.size() ||
          answers.contains(get_cluster().get_write_count() - 1))
        answer_time = world_.scheduler.get_time();
      return false;
    }));
    return to_seconds(world_.scheduler.get_time() - answer_time);
  }

  void expect_failover_at(Duration timeout) {
    const std::uint64_t epoch = get_record().epoch();
    const double gap_seconds = measure_gap_seconds(2 * timeout, [&] { return get_record().epoch() > epoch; });
    EXPECT_GT(gap_seconds, to_seconds(timeout - 200ms));
    EXPECT_LT(gap_seconds, to_seconds(timeout + 300ms));
    EXPECT_TRUE(wait_for_confirmation(1s));
  }
};

TEST_P(SlowPrimaryTest, SlowDiskIsReplacedByAFastOneInThePreferredSite) {
  start_cluster();
  for (const char* name : {"main1", "main2", "main3"}) slow_disks(name);
  ASSERT_TRUE(wait_for_new_epoch(4s));
  EXPECT_EQ(get_record().primary(), "main4");
  EXPECT_THAT(get_last_cause(), StartsWith("primary main1 was slow: "));
  EXPECT_FALSE(wait_for_new_epoch(20s));
}

TEST_P(SlowPrimaryTest, FlushesThatAreTooShortForStallsAlsoReplaceThePrimary) {
  start_cluster();
  slow_disks("main1", 20ms);
  ASSERT_TRUE(wait_for_new_epoch(4s));
  EXPECT_THAT(get_last_cause(), StartsWith("primary main1 was slow: its flushes took"));
}

TEST_P(SlowPrimaryTest, StarvedPrimaryIsReplacedByANodeWithSpareCpu) {
  start_cluster();
  for (const char* name : {"main1", "main2", "main3"}) set_cpu_loads(name, SimulatedCpu::kStarved);
  ASSERT_TRUE(wait_for_new_epoch(3s));
  EXPECT_EQ(get_record().primary(), "main4");
  EXPECT_THAT(get_last_cause(), StartsWith("primary main1 was slow: it waited for a CPU"));
  EXPECT_FALSE(wait_for_new_epoch(10s));
}

TEST_P(SlowPrimaryTest, NoSwitchoverForCpuUnlessAnotherNodeWouldDoBetter) {
  start_cluster();
  const auto expect_no_switchover = [&](const std::string& target, SimulatedCpu::Load load,
                                        Duration duration) {
    set_cpu_loads(target, load);
    EXPECT_FALSE(wait_for_new_epoch(duration)) << get_last_cause();
    set_cpu_loads(target, SimulatedCpu::kIdle);
    EXPECT_FALSE(wait_for_new_epoch(3s)) << get_last_cause();
  };
  // Overload saturates the core thread, or makes it compete with the node's other threads.
  expect_no_switchover(
      "main1", {.tick_delay = 8ms, .run_percent = 80, .wait_percent = 20, .process_percent = 300}, 5s);
  expect_no_switchover(
      "main1", {.tick_delay = 8ms, .run_percent = 40, .wait_percent = 60, .process_percent = 780}, 5s);
  expect_no_switchover("all", SimulatedCpu::kStarved, 5s);
  expect_no_switchover("main1", SimulatedCpu::kStarved, 1s);
}

TEST_P(SlowPrimaryTest, CrashPromotesNoSlowStandby) {
  config_.nodes.front().priority = 2;
  config_.nodes.at(1).priority = 1;
  start_cluster();
  slow_disks("main2");
  run_for(3s);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(1s));
  EXPECT_THAT(get_record().primary(), testing::AnyOf("main3", "main4"));
}

TEST_P(SlowPrimaryTest, ThirdShortPauseReplacesThePrimary) {
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(get_record().epoch(), 1);
    pause_for("main1", 300ms);
    run_for(700ms);
  }
  EXPECT_THAT(get_last_cause(), HasSubstr("stalled 3 times"));
}

TEST_P(SlowPrimaryTest, PrimaryIsReplacedDuringItsSecondLongPause) {
  start_cluster();
  pause_for("main1", 3s);
  EXPECT_FALSE(wait_for_new_epoch(10s));
  pause_for("main1", 1500ms);
  EXPECT_THAT(get_last_cause(), HasSubstr("stalled 2 times"));
}

TEST_P(SlowPrimaryTest, PrimaryIsReplacedDuringItsSecondDiskStall) {
  start_cluster();
  get_node("main1").add_flush_stall(1);
  run_for(3s);
  get_node("main1").add_flush_stall(-1);
  EXPECT_FALSE(wait_for_new_epoch(8s));
  get_node("main1").add_flush_stall(1);
  EXPECT_TRUE(wait_for_new_epoch(1500ms));
}

TEST_P(SlowPrimaryTest, NothingMovesUnlessThePrimaryIsTheCause) {
  start_cluster();
  const auto get_slowest_part = [&] {
    return get_node("main1").get_replica().make_status().primary().commit_breakdown().slowest_part();
  };
  for (const char* target : {"all", "main", "dr"}) {
    slow_disks(target);
    EXPECT_FALSE(wait_for_new_epoch(10s)) << target;
    if (target == std::string("main")) {
      EXPECT_EQ(get_slowest_part(), "primary_disk");
      EXPECT_THAT(get_view("monitor3").slow_primary(), HasSubstr("no other commit set"));
    } else {
      EXPECT_EQ(get_slowest_part(), "standby_disk");
    }
    slow_disks(target, -60ms);
    EXPECT_FALSE(wait_for_new_epoch(5s)) << target;
  }
  for (const Process* sender : find_processes("main")) {
    for (const Process* receiver : find_processes("dr"))
      world_.network.set_extra_delay(*sender, *receiver, 80ms);
  }
  EXPECT_FALSE(wait_for_new_epoch(10s));
  EXPECT_EQ(get_slowest_part(), "path");
}

TEST_P(SlowPrimaryTest, SuccessorThatWasHealthyIsReplacedAsPromptly) {
  start_cluster();
  for (int count = 0; count < 4; ++count) {
    const std::string primary = get_record().primary();
    slow_disks(primary);
    ASSERT_TRUE(wait_for_new_epoch(4s)) << primary;
    slow_disks(primary, -60ms);
    run_for(4s);
  }
  slow_disks(get_record().primary());
  EXPECT_FALSE(wait_for_new_epoch(20s));
  EXPECT_TRUE(wait_for_new_epoch(10s));
}

TEST_P(SlowPrimaryTest, SuccessorThatWasHealthyIsReplacedAfterTheMonitorsRestart) {
  start_cluster();
  slow_disks("main1");
  ASSERT_TRUE(wait_for_new_epoch(4s));
  slow_disks("main1", -60ms);
  run_for(10s);
  kill_processes("monitors");
  slow_disks(get_record().primary());
  start_processes("monitors");
  EXPECT_TRUE(wait_for_new_epoch(20s));
  EXPECT_THAT(get_last_cause(), HasSubstr("was slow"));
}

// Catches: back_off_after_healthy_successor
TEST_P(SlowPrimaryTest, SuccessorThatWasHealthyIsReplacedAfterTheMonitorsPause) {
  start_cluster();
  slow_disks("main1");
  ASSERT_TRUE(wait_for_new_epoch(4s));
  slow_disks("main1", -60ms);
  ASSERT_TRUE(wait_for_confirmation(1s));  // The successor learns of its epoch only from a monitor.
  pause_for("monitors", 20s);
  slow_disks(get_record().primary());
  EXPECT_TRUE(wait_for_new_epoch(20s));
  EXPECT_THAT(get_last_cause(), HasSubstr("was slow"));
}

TEST_P(SlowPrimaryTest, SuccessorThatWasNeverHealthyStaysAfterTheMonitorsRestart) {
  start_cluster();
  slow_disks("main1");
  ASSERT_TRUE(wait_for_new_epoch(4s));
  slow_disks("main1", -60ms);
  slow_disks(get_record().primary());
  run_for(5s);
  kill_processes("monitors");
  start_processes("monitors");
  EXPECT_FALSE(wait_for_new_epoch(15s));
  EXPECT_THAT(get_view("monitor3").slow_primary(), HasSubstr("its predecessor was slow too"));
}

TEST_P(SlowPrimaryTest, SlownessThatFollowsTheRoleCausesNoLoop) {
  start_cluster();
  for (int count = 0; count < 40; ++count) {
    pause_for(std::string(get_record().primary()), 300ms);
    run_for(700ms);
  }
  EXPECT_EQ(get_record().epoch(), 2);
  EXPECT_THAT(get_view("monitor3").slow_primary(), HasSubstr("its predecessor was slow too"));
}

TEST_P(SlowPrimaryTest, HungDiskCostsTheFailureTimeout) {
  start_cluster();
  get_node("main1").add_flush_stall(1);
  get_cluster().send_requests();
  expect_failover_at(config_.timeouts.failure_timeout);
}

TEST_P(SlowPrimaryTest, CutToTheRemoteSiteCostsTheFailureTimeout) {
  start_cluster();
  add_one_way_cut("main1", "dr");
  get_cluster().send_requests();
  expect_failover_at(config_.timeouts.failure_timeout);
}

TEST_P(SlowPrimaryTest, InboundCutCostsTheFailureTimeout) {
  start_cluster();
  add_one_way_cut("all", "main1");
  get_cluster().send_requests();
  expect_failover_at(config_.timeouts.failure_timeout);
}

TEST_P(SlowPrimaryTest, ShortFailureTimeoutNeedsNoOtherSetting) {
  config_.timeouts.failure_timeout = 300ms;
  start_cluster();
  pause_processes("main1");
  EXPECT_TRUE(wait_until(330ms, [&] { return get_record().fence_epoch() > 1; }));
}

TEST_P(SlowPrimaryTest, InboundCutIsClaimedWithinATickOfAShortFailureTimeout) {
  config_.timeouts.failure_timeout = 300ms;
  world_.scenario.mean_request_interval = 2ms;
  start_cluster();
  add_one_way_cut("all", "main1");
  EXPECT_LE(measure_gap_seconds(1s, [&] { return get_record().fence_epoch() > 1; }),
            to_seconds(300ms + kTickInterval));
}

TEST_P(SlowPrimaryTest, SiteLossCostsTheSiteLossTimeout) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  pause_processes("dr");
  expect_failover_at(config_.timeouts.site_loss_timeout);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowPrimaryTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
