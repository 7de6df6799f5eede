// Standbys need longer than the reachability timeout to save a view, and must not look silent meanwhile.
#include "consensus/quorum/view_quorum.h"
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class SlowViewSaveTest : public StandardClusterTest {
 protected:
  SlowViewSaveTest() { world_.scenario.mean_request_interval = 50ms; }

  void SetUp() override { start_cluster(); }

  void set_remote_save_delay(Duration delay) {
    for (const char* name : {"dr1", "dr2"}) get_node(name).set_save_delay(delay);
  }

  bool is_frozen() const {
    const auto membership = consensus::Membership::load(get_record());
    return get_or_throw(consensus::ViewQuorum::parse(membership.get_quorum_rules(), get_record().view()))
        .is_freeze();
  }

  // Returns once the freeze that the pause causes has ended.
  void pause_remote_site() {
    pause_processes("dr");
    run_for(3s);
    ASSERT_TRUE(is_frozen());
    resume_processes("dr");
    ASSERT_TRUE(wait_until(5s, [&] { return !is_frozen(); }));
  }

  void expect_steady_commits() {
    run_for(15s);
    const std::uint64_t sequence = get_record().view().sequence();
    for (int index = 0; index < 8; ++index) {
      EXPECT_TRUE(wait_for_confirmation(1s));
      run_for(500ms);
    }
    EXPECT_EQ(get_record().view().sequence(), sequence);
  }
};

TEST_P(SlowViewSaveTest, FreezesEndAfterAPause) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  expect_steady_commits();
}

TEST_P(SlowViewSaveTest, FreezesEndAfterAFailover) {
  set_remote_save_delay(1800ms);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(5s));
  expect_steady_commits();
}

TEST_P(SlowViewSaveTest, FreezesEndWithUnequalSaveDelays) {
  get_node("dr1").set_save_delay(1500ms);
  get_node("dr2").set_save_delay(2800ms);
  pause_remote_site();
  expect_steady_commits();
}

TEST_P(SlowViewSaveTest, SiteLossAfterTheSavesFreezesWithoutExtraDelay) {
  pause_remote_site();
  run_for(300ms);
  pause_processes("dr");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
}

TEST_P(SlowViewSaveTest, SiteLossAtTheEndOfAFirstFreezeFreezesWithoutExtraDelay) {
  set_remote_save_delay(300ms);
  pause_remote_site();
  add_cut("dr", "all");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
}

TEST_P(SlowViewSaveTest, SiteLossAtTheEndOfASecondFreezeFreezesWithoutExtraDelay) {
  set_remote_save_delay(300ms);
  pause_remote_site();
  run_for(2s);
  pause_remote_site();
  add_cut("dr", "all");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
  kill_processes("main1");
  EXPECT_TRUE(wait_for_new_epoch(5s)) << get_view("monitor3").reason();
}

TEST_P(SlowViewSaveTest, CrashDuringTheSavesFreezesWithoutExtraDelay) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  kill_processes("dr");
  EXPECT_TRUE(wait_until(1s, [&] { return is_frozen(); }));
}

TEST_P(SlowViewSaveTest, SiteLossDuringTheSavesFreezesWithoutExtraDelay) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  add_cut("dr", "all");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowViewSaveTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
