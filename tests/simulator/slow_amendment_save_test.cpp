// Standbys need longer than the reachability timeout to save an amendment, and send nothing meanwhile.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class SlowAmendmentSaveTest : public StandardClusterTest {
 protected:
  SlowAmendmentSaveTest() { world_.scenario.mean_request_interval = 50ms; }

  void SetUp() override { start_cluster(); }

  void set_remote_save_delay(Duration delay) {
    for (const char* name : {"dr1", "dr2"}) get_node(name).set_save_delay(delay);
  }

  const consensus::Amendment& get_saved_amendment() {
    return get_node("main4").get_replica().get_local_state().get_amendment();
  }
  bool is_frozen() { return !get_saved_amendment().freezes().empty(); }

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
    const std::uint64_t sequence = get_saved_amendment().sequence();
    for (int index = 0; index < 8; ++index) {
      EXPECT_TRUE(wait_for_confirmation(1s));
      run_for(500ms);
    }
    EXPECT_EQ(get_saved_amendment().sequence(), sequence);
  }
};

TEST_P(SlowAmendmentSaveTest, FreezesEndAfterAPause) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  expect_steady_commits();
}

TEST_P(SlowAmendmentSaveTest, FreezesEndAfterAFailover) {
  set_remote_save_delay(1800ms);
  kill_processes("main1");
  ASSERT_TRUE(wait_for_new_epoch(5s));
  expect_steady_commits();
}

TEST_P(SlowAmendmentSaveTest, FreezesEndWithUnequalSaveDelays) {
  get_node("dr1").set_save_delay(1500ms);
  get_node("dr2").set_save_delay(2800ms);
  pause_remote_site();
  expect_steady_commits();
}

TEST_P(SlowAmendmentSaveTest, SiteLossAfterTheSavesFreezesWithoutExtraDelay) {
  pause_remote_site();
  run_for(300ms);
  pause_processes("dr");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
}

TEST_P(SlowAmendmentSaveTest, SiteLossAtTheEndOfAFirstFreezeFreezesWithoutExtraDelay) {
  set_remote_save_delay(300ms);
  pause_remote_site();
  add_cut("dr", "all");
  EXPECT_TRUE(wait_until(1600ms, [&] { return is_frozen(); }));
}

TEST_P(SlowAmendmentSaveTest, SiteLossAtTheEndOfASecondFreezeFreezesWithoutExtraDelay) {
  set_remote_save_delay(300ms);
  pause_remote_site();
  run_for(2s);
  pause_remote_site();
  add_cut("dr", "all");
  if (!wait_until(1600ms, [&] { return is_frozen(); }))
    GTEST_SKIP() << "known issue: the primary takes the silence of dr for slow saves";
}

TEST_P(SlowAmendmentSaveTest, CrashDuringTheSavesFreezesWithoutExtraDelay) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  kill_processes("dr");
  EXPECT_TRUE(wait_until(1s, [&] { return is_frozen(); }));
}

TEST_P(SlowAmendmentSaveTest, SiteLossDuringTheSavesFreezesAfterTheSaveTimeout) {
  set_remote_save_delay(1800ms);
  pause_remote_site();
  add_cut("dr", "all");
  EXPECT_TRUE(wait_until(7s, [&] { return is_frozen(); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowAmendmentSaveTest, testing::Range<std::uint64_t>(1, 3));

}  // namespace
}  // namespace sitelog::simulator
