// Failovers with the default `silence_timeout`, and the faults that must cause none. All times are simulated.
#include <array>
#include <ranges>

#include "consensus/recovery/silence_detector.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::HasSubstr;

class FastFailoverTest : public StandardClusterTest {
 protected:
  FastFailoverTest() { config_.timeouts = {}; }

  void use_three_data_sites() {
    config_.nodes.clear();
    for (const char* name : {"main1", "main2", "dr1", "dr2", "third1", "third2"}) add_node(name);
    config_.nodes.front().priority = 1;
    config_.monitors.back().site = "third";
  }

  // `index` is that of the monitor in the configuration.
  void move_lease(std::size_t index) {
    world_.etcd.lease_holder = get_cluster().get_monitors().at(index).get();
    world_.etcd.lease_deadline = world_.scheduler.get_time() + 1s;
    run_for(1s);
    ASSERT_EQ(get_lease_holder(), config_.monitors.at(index).name);
  }

  // As the election after the loss of etcd's leader, with an election timeout of 250 ms.
  void start_etcd_election() {
    ++world_.etcd.outage_count;
    world_.etcd.call_timeout = 60ms;  // HedgedCaller resends a request at this interval.
    world_.scheduler.schedule(500ms, [this] { --world_.etcd.outage_count; });
  }

  void pause_for(const std::string& target, Duration duration) {
    pause_processes(target);
    run_for(duration);
    resume_processes(target);
  }

  // Returns the milliseconds from now until the next epoch has confirmed a write.
  std::uint64_t measure_gap_ms() {
    const TimePoint start_time = world_.scheduler.get_time();
    const Epoch next_epoch{get_record().epoch() + 1};
    EXPECT_TRUE(
        wait_until(15s, [&] { return world_.ledger_oracle.get_answered_position().epoch >= next_epoch; }));
    EXPECT_EQ(Epoch{get_record().fence_epoch()}, next_epoch);
    return to_milliseconds(world_.scheduler.get_time() - start_time);
  }

  // Pauses the primary until it is replaced, and returns as measure_gap_ms.
  std::uint64_t replace_paused_primary() {
    const std::string primary = get_record().primary();
    pause_processes(primary);
    const std::uint64_t gap_ms = measure_gap_ms();
    resume_processes(primary);
    run_for(3s);
    return gap_ms;
  }

  void expect_no_failover() {
    run_for(2s);
    EXPECT_TRUE(wait_for_confirmation(5s));
    EXPECT_EQ(get_record().fence_epoch(), 1) << get_last_cause();
  }

  static auto is_between(std::uint64_t min_ms, std::uint64_t max_ms) {
    return testing::AllOf(testing::Ge(min_ms), testing::Le(max_ms));
  }
};

// Catches: expire_on_one_monitor
TEST_P(FastFailoverTest, PausedPrimaryIsReplacedOnce) {
  start_cluster();
  pause_processes("main1");
  EXPECT_THAT(measure_gap_ms(), is_between(300, 400));
  EXPECT_EQ(get_last_cause(), "primary main1 was silent for 300 ms");
  EXPECT_FALSE(wait_until(2600ms, [&] { return get_lease_holder() != "monitor3"; }));
  resume_processes("main1");
  run_for(5s);
  EXPECT_EQ(get_record().fence_epoch(), 2);
  EXPECT_EQ(get_voter_count(), 5);
}

TEST_P(FastFailoverTest, PrimaryLosesPowerSilently) {
  start_cluster();
  cut_power_silently("main1");
  EXPECT_THAT(measure_gap_ms(), is_between(300, 400));
}

TEST_P(FastFailoverTest, PrimaryIsIsolated) {
  start_cluster();
  add_isolation("main1");
  EXPECT_THAT(measure_gap_ms(), is_between(300, 400));
}

TEST_P(FastFailoverTest, IdlePrimaryIsReplacedOnlyAfterTheTimeout) {
  start_cluster();
  get_cluster().stop_load();
  run_for(1s);
  pause_for("main1", 240ms);
  EXPECT_FALSE(wait_for_new_epoch(5s));
  pause_processes("main1");
  EXPECT_TRUE(wait_for_new_epoch(400ms));
}

TEST_P(FastFailoverTest, PrimaryFailsSilentlyWithTwoStandbys) {
  constexpr std::array kPairs{std::pair{"main2", "main3"}, std::pair{"main2", "dr1"},
                              std::pair{"main4", "dr2"}};
  const auto [first, second] = kPairs.at(GetParam() % kPairs.size());
  start_cluster();
  for (const char* name : {"main1", first, second}) cut_power_silently(name);
  EXPECT_LE(measure_gap_ms(), 500);
}

TEST_P(FastFailoverTest, MonitorInThePrimarysSiteStandsInForItsOnlyStandby) {
  use_three_data_sites();
  start_cluster();
  for (const char* name : {"main1", "main2", "dr1"}) cut_power_silently(name);
  EXPECT_LE(measure_gap_ms(), 500);
}

TEST_P(FastFailoverTest, PrimaryFailsSilentlyWithTheActiveMonitorAndEtcdsLeader) {
  start_cluster();
  move_lease(0);
  for (const char* name : {"main1", "monitor1"}) cut_power_silently(name);
  start_etcd_election();
  EXPECT_LE(measure_gap_ms(), 1000);
}

TEST_P(FastFailoverTest, PrimarysSiteGoesSilentWithThreeDataSites) {
  use_three_data_sites();
  start_cluster();
  move_lease(0);
  cut_power_silently("main");
  start_etcd_election();
  EXPECT_THAT(measure_gap_ms(), is_between(600, 1000));
}

TEST_P(FastFailoverTest, PrimarysDiskHangs) {
  start_cluster();
  get_node("main1").add_flush_stall(1);
  EXPECT_THAT(measure_gap_ms(), is_between(600, 1000));
  EXPECT_EQ(get_last_cause(), "primary main1 could not commit");
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(FastFailoverTest, PrimaryReceivesNothing) {
  start_cluster();
  add_one_way_cut("all", "main1");
  EXPECT_THAT(measure_gap_ms(), is_between(600, 1000));
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(FastFailoverTest, PrimaryReachesOnlyTheMonitors) {
  start_cluster();
  for (const config::NodeConfig& node : config_.nodes) add_one_way_cut("main1", node.name);
  EXPECT_LE(measure_gap_ms(), 1000);
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(FastFailoverTest, PrimaryIsCutFromTheRemoteSiteAndItsActiveMonitor) {
  start_cluster();
  move_lease(1);
  add_cut("main1", "dr");
  EXPECT_LE(measure_gap_ms(), 1000);
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(FastFailoverTest, SiteLossRuleAppliesRightAfterAShortTimeout) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  config_.timeouts.site_loss_timeout = GetParam() % 3 == 0 ? 2s : 1s;
  const bool is_main_lost = GetParam() % 2 == 0;
  start_cluster();
  move_lease(is_main_lost ? 0 : 1);
  cut_power_silently(is_main_lost ? "main" : "dr");
  start_etcd_election();
  const std::uint64_t timeout_ms = to_milliseconds(config_.timeouts.site_loss_timeout);
  EXPECT_THAT(measure_gap_ms(), is_between(timeout_ms, timeout_ms + 100));
  EXPECT_TRUE(is_rule_weakened());
}

// Catches: skip_silence_backoff
TEST_P(FastFailoverTest, SuccessiveFailoversBackOffWhicheverMonitorIsActive) {
  start_cluster();
  EXPECT_THAT(replace_paused_primary(), is_between(300, 400));
  EXPECT_THAT(replace_paused_primary(), is_between(300, 400));
  kill_processes("monitors");
  start_processes("monitors");
  run_for(3s);
  EXPECT_THAT(replace_paused_primary(), is_between(1000, 1300));
  EXPECT_THAT(replace_paused_primary(), is_between(1000, 5200));
  EXPECT_THAT(get_last_cause(), testing::Not(HasSubstr("300 ms")));
}

// Catches: vote_with_own_pause
TEST_P(FastFailoverTest, PauseOfEveryProcessCausesNoFailover) {
  start_cluster();
  for (const Duration duration : {400ms, 450ms, 1000ms, 3000ms}) {
    pause_processes("all");
    run_for(duration);
    resume_processes("all");
    pause_for("main1", 200ms);
    run_for(2s);
  }
  EXPECT_EQ(get_record().fast_failover_count(), 0);
}

// Catches: date_vote_by_arrival
TEST_P(FastFailoverTest, VotesThatArriveAfterThePrimaryHasResumedAreIgnored) {
  start_cluster();
  for (const SimulatedNode* node : find_nodes("all")) {
    for (const Process* monitor : find_processes("monitors"))
      world_.network.set_extra_delay(*node, *monitor, 400ms);
  }
  run_for(2s);
  pause_for("main1", 400ms);
  expect_no_failover();
}

TEST_P(FastFailoverTest, PausedMonitorsIgnoreTheVotesThatWaitedForThem) {
  start_cluster();
  pause_processes("monitors");
  pause_for("main1", 500ms);
  run_for(500ms);
  resume_processes("monitors");
  expect_no_failover();
}

// Catches: count_stalled_voters
TEST_P(FastFailoverTest, StallOfEveryDiskCausesNoFailover) {
  start_cluster();
  for (SimulatedNode* node : find_nodes("all")) node->add_flush_stall(1);
  run_for(1500ms);
  for (SimulatedNode* node : find_nodes("all")) node->add_flush_stall(-1);
  expect_no_failover();
}

// Catches: forget_shared_blockage
TEST_P(FastFailoverTest, LinkThatHealsLastForThePrimaryCausesNoFailover) {
  start_cluster();
  add_cut("main", "dr");
  run_for(900ms);
  add_cut("main1", "dr");
  add_cut("main", "dr", -1);
  run_for(900ms);
  add_cut("main1", "dr", -1);
  expect_no_failover();
}

TEST_P(FastFailoverTest, FlappingLinkCausesNoFailover) {
  start_cluster();
  for (int count = 0; count < 15; ++count) {
    add_cut("main", "dr");
    run_for(world_.random.draw_duration(50ms, 1400ms));
    add_cut("main", "dr", -1);
    run_for(world_.random.draw_duration(50ms, 700ms));
  }
  expect_no_failover();
}

// Catches: trust_remote_votes
TEST_P(FastFailoverTest, ShortStallOfThePrimarysSiteCausesNoFailover) {
  use_three_data_sites();
  start_cluster();
  for (const char* site : {"dr", "third"}) add_cut("main", site);
  run_for(500ms);
  for (const char* site : {"dr", "third"}) add_cut("main", site, -1);
  expect_no_failover();
}

// Catches: vote_before_first_contact
TEST_P(FastFailoverTest, RestartedStandbysThatConnectSlowlyCauseNoFailover) {
  start_cluster();
  for (const config::NodeConfig& node : config_.nodes | std::views::drop(1)) {
    kill_processes(node.name);
    add_cut("main1", node.name);
  }
  run_for(20ms);  // The simulator would deliver the messages in flight to the new processes.
  start_processes("all");
  run_for(900ms);
  for (const config::NodeConfig& node : config_.nodes | std::views::drop(1)) add_cut("main1", node.name, -1);
  expect_no_failover();
}

TEST_P(FastFailoverTest, RestartStormOfStandbysAndMonitorsCausesNoFailover) {
  start_cluster();
  for (int count = 0; count < 60; ++count) {
    Process* process = world_.random.pick(get_cluster().get_processes());
    if (process->get_name() == "main1") continue;
    process->kill();
    world_.scheduler.schedule(world_.random.draw_duration(0ms, 800ms), [process] { process->start(); });
    run_for(world_.random.draw_duration(0ms, 300ms));
  }
  expect_no_failover();
}

TEST_P(FastFailoverTest, StallsThatFollowTheRoleCauseThreeFastFailovers) {
  start_cluster();
  for (int count = 0; count < 12; ++count) {
    pause_for(std::string(get_record().primary()), world_.random.draw_duration(1500ms, 4500ms));
    run_for(1s);
  }
  const auto count_epochs = [&](consensus::RecoveryTrigger trigger) {
    return std::ranges::count(get_record().history(), trigger, &consensus::EpochEntry::trigger);
  };
  EXPECT_EQ(count_epochs(consensus::RECOVERY_TRIGGER_FAST_FAILOVER), 3);
  // SlowPrimaryDetector has its own backoff.
  EXPECT_EQ(get_record().fence_epoch(), 4 + count_epochs(consensus::RECOVERY_TRIGGER_SLOW_PRIMARY));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FastFailoverTest, testing::Range<std::uint64_t>(0, 3));

// One seed, and three idle nodes, because it simulates 15 minutes.
using BackoffResetTest = FastFailoverTest;

// Catches: reset_backoff_during_stalls
TEST_P(BackoffResetTest, BackoffEndsTenMinutesAfterTheLastSilence) {
  config_.nodes.clear();
  for (const char* name : {"main1", "main2", "dr1"}) add_node(name);
  config_.nodes.front().priority = 1;
  config_.rule = "ANY 1 OF standbys";
  start_cluster();
  replace_paused_primary();
  replace_paused_primary();
  get_cluster().stop_load();
  run_for(130s);
  pause_for(std::string(get_record().primary()), 500ms);
  run_for(consensus::SilenceDetector::kBackoffResetDelay - 1s);
  EXPECT_EQ(get_record().fast_failover_count(), 2);
  run_for(2s);
  EXPECT_EQ(get_record().fast_failover_count(), 0);
  EXPECT_EQ(get_record().fence_epoch(), 3);
  get_cluster().start_load();
  EXPECT_LE(replace_paused_primary(), 400);
}

INSTANTIATE_TEST_SUITE_P(Seeds, BackoffResetTest, testing::Values(0));

}  // namespace
}  // namespace sitelog::simulator
