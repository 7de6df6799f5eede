// A node with a corrupt store cannot serve every key, so it is the primary only while no other can be.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

using testing::AnyOf;

class CorruptCandidateTest : public StandardClusterTest {
 protected:
  CorruptCandidateTest() {
    config_.nodes.at(0).priority = 2;
    config_.nodes.at(1).priority = 1;
  }

  void set_stores_corrupt(std::initializer_list<const char*> names, bool is_corrupt = true) {
    for (const char* name : names) {
      get_node(name).set_store_corrupt(is_corrupt);
      get_node(name).set_store_loading(is_corrupt);  // As Node::supervise_store does.
    }
    run_for(500ms);
  }

  // The corrupt main1 reports at once to the switchover that replaces it, and the standbys after `delay`.
  void delay_standby_reports(Duration delay) {
    start_cluster();
    set_stores_corrupt({"main1"});
    ASSERT_TRUE(wait_until(12s, [&] { return get_record().fence_epoch() == 2; }));
    const auto standbys = {"main2", "main3", "main4", "dr1", "dr2"};
    for (const char* name : standbys) pause_processes(name);
    run_for(delay);
    for (const char* name : standbys) resume_processes(name);
    ASSERT_TRUE(wait_until(3s, [&] { return get_record().epoch() == 2; }));
  }
};

TEST_P(CorruptCandidateTest, SlowPrimaryIsReplacedByAnIntactStandby) {
  start_cluster();
  set_stores_corrupt({"main2"});
  get_node("main1").add_flush_delay(60ms);
  ASSERT_TRUE(wait_for_new_epoch(5s));
  EXPECT_THAT(get_record().primary(), AnyOf("main3", "main4"));
}

TEST_P(CorruptCandidateTest, FailoverPrefersALoadingStoreToACorruptOne) {
  start_cluster();
  for (const char* name : {"main3", "main4", "dr1", "dr2"}) get_node(name).set_store_loading(true);
  set_stores_corrupt({"main2"});
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(3s));
  EXPECT_THAT(get_record().primary(), AnyOf("main3", "main4"));
}

TEST_P(CorruptCandidateTest, CorruptPrimaryIsReplacedOnceIntactMembersCanMeetTheRule) {
  start_cluster();
  set_stores_corrupt({"main2", "main3", "main4", "dr1", "dr2"});
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(3s));
  ASSERT_EQ(get_record().primary(), "main2");
  set_stores_corrupt({"main3", "main4"}, false);
  EXPECT_FALSE(wait_for_new_epoch(12s));

  set_stores_corrupt({"dr1"}, false);
  ASSERT_TRUE(wait_until(2s, [&] { return get_record().primary() != "main2"; }));
  EXPECT_THAT(get_record().primary(), AnyOf("main3", "main4"));
  EXPECT_EQ(get_last_cause(), "primary main2 had a corrupt store");
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(CorruptCandidateTest, SwitchoverWaitsForSlowReports) {
  delay_standby_reports(800ms);
  EXPECT_NE(get_record().primary(), "main1");
  EXPECT_TRUE(wait_for_confirmation(2s));
}

TEST_P(CorruptCandidateTest, SwitchoverWaitsForTheReportsThatFollowALateCommitSet) {
  start_cluster();
  for (const char* name : {"main2", "main3", "main4", "dr1", "dr2"}) get_node(name).add_flush_delay(200ms);
  run_for(10s);
  set_stores_corrupt({"main1"});
  for (const char* name : {"main2", "dr1"}) get_node(name).set_save_delay(2400ms);
  for (const char* name : {"main3", "main4", "dr2"}) get_node(name).set_save_delay(2700ms);
  ASSERT_TRUE(wait_for_new_epoch(20s));
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(CorruptCandidateTest, FailedSwitchoverIsRepeatedAfterABackoff) {
  delay_standby_reports(3s);
  ASSERT_EQ(get_record().primary(), "main1");
  EXPECT_TRUE(wait_for_confirmation(2s));
  EXPECT_FALSE(wait_for_new_epoch(30s));
  ASSERT_TRUE(wait_for_new_epoch(35s));
  EXPECT_NE(get_record().primary(), "main1");
}

INSTANTIATE_TEST_SUITE_P(Seeds, CorruptCandidateTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
