// The guard lets every takeover set recover, and makes no commit wait for a single standby.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

const std::vector<std::string> kStandbys{"main2", "main3", "main4", "dr1", "dr2"};

// The parameter is the seed, and the bit mask of the surviving kStandbys.
class TakeoverSetTest : public StandardClusterTest {
 protected:
  void kill_all_but_survivors() {
    kill_processes("main1");
    for (std::size_t index = 0; index < kStandbys.size(); ++index) {
      if (!rule::contains(GetParam(), index)) kill_processes(kStandbys[index]);
    }
  }
};

TEST_P(TakeoverSetTest, ConfirmsWritesAfterAllOtherNodesFailAtOnce) {
  start_cluster();
  kill_all_but_survivors();
  ASSERT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
  EXPECT_TRUE(wait_for_confirmation(5s)) << get_view("monitor3").reason();
}

// Every minimal takeover set: three standbys that span both sites.
INSTANTIATE_TEST_SUITE_P(Survivors, TakeoverSetTest,
                         testing::Values(0b01011, 0b01101, 0b01110, 0b10011, 0b10101, 0b10110, 0b11001,
                                         0b11010, 0b11100));

class SiteLossTakeoverSetTest : public TakeoverSetTest {};

TEST_P(SiteLossTakeoverSetTest, ConfirmsWritesAfterAllOtherNodesFailAtOnce) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  kill_all_but_survivors();
  EXPECT_TRUE(wait_for_confirmation(config_.timeouts.site_loss_timeout + 5s))
      << get_view("monitor3").reason();
  EXPECT_TRUE(is_rule_weakened());
}

INSTANTIATE_TEST_SUITE_P(Survivors, SiteLossTakeoverSetTest,
                         testing::Values(0b00011, 0b00101, 0b00110, 0b11000));

class ReceivedStandbysTest : public StandardClusterTest {
 protected:
  ReceivedStandbysTest() {
    for (config::NodeConfig& node : config_.nodes)
      node.ack_level = node.site == "dr" ? AckLevel::kReceived : AckLevel::kFlushed;
  }

  void cut_power_of_primary_and_remote_site() {
    for (const char* target : {"main1", "dr"}) cut_power(target);
    start_processes("dr");
  }
};

// Catches: commit_on_remote_memory
TEST_P(ReceivedStandbysTest, LocalStandbysTakeOverAfterThePrimaryAndTheRemoteSiteLosePower) {
  start_cluster();
  cut_power_of_primary_and_remote_site();
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

TEST_P(ReceivedStandbysTest, WritesConfirmedWithoutLocalStandbysMakeTheFailoverWaitForThePrimary) {
  start_cluster();
  const std::vector<std::string> local_standbys{"main2", "main3", "main4"};
  for (const std::string& name : local_standbys) kill_processes(name);
  ASSERT_TRUE(wait_for_confirmation(3s));
  cut_power_of_primary_and_remote_site();
  for (const std::string& name : local_standbys) start_processes(name);
  EXPECT_FALSE(wait_for_new_epoch(10s));
  const consensus::RecoveryWait wait = get_view("monitor3").recovery_wait();
  EXPECT_THAT(wait.awaited_nodes(), testing::ElementsAre("main1"));
  EXPECT_EQ(wait.remedy(), consensus::RecoveryWait::FORCED_PROMOTION);
  start_processes("main1");
  EXPECT_TRUE(wait_for_confirmation(10s)) << get_view("monitor3").reason();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReceivedStandbysTest, testing::Range<std::uint64_t>(0, 3));

class GuardTest : public StandardClusterTest {
 protected:
  void expect_no_gap_for_one_paused_standby() {
    start_cluster();
    for (const std::string& name : kStandbys) {
      pause_processes(name);
      EXPECT_LE(to_milliseconds(measure_max_commit_gap(2s)), 50) << name << " is paused";
      resume_processes(name);
      EXPECT_LE(to_milliseconds(measure_max_commit_gap(2s)), 50) << name << " has resumed";
    }
  }
};

TEST_P(GuardTest, OnePausedStandbyDelaysNoCommitByOver50Ms) { expect_no_gap_for_one_paused_standby(); }

TEST_P(GuardTest, OnePausedStandbyDelaysNoCommitByOver50MsWithASiteLossRule) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  expect_no_gap_for_one_paused_standby();
}

TEST_P(GuardTest, WritesResumeThroughEtcdAfterATakeoverSetFailsAtOnce) {
  start_cluster();
  for (const char* name : {"main3", "main4", "dr2"}) pause_processes(name);
  EXPECT_FALSE(wait_for_confirmation(150ms));
  EXPECT_TRUE(wait_for_confirmation(1s));
  EXPECT_EQ(get_record().epoch(), 1);
}

// The oracles check that the old primary, which keeps the rule's two standbys, confirms nothing.
TEST_P(GuardTest, TakeoverSetThatIsCutOffWithTheMonitorsTakesOver) {
  start_cluster();
  for (const char* name : {"main1", "main2", "dr1"}) {
    for (const char* target : {"main3", "main4", "dr2", "monitors"}) add_cut(name, target);
  }
  ASSERT_TRUE(wait_for_new_epoch(10s)) << get_view("monitor3").reason();
  EXPECT_TRUE(wait_for_confirmation(10s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, GuardTest, testing::Range<std::uint64_t>(0, 4));

}  // namespace
}  // namespace sitelog::simulator
