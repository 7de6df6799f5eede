// A process leaves its own pauses out of its timeouts, but recurring pauses must not hide another fault.
#include "simulator/standard_cluster.h"

namespace sitelog::simulator {
namespace {

class RecurringPauseTest : public StandardClusterTest {
 protected:
  // Returns whether a new epoch started while `name` was paused for 600 ms in every 1.4 s.
  bool pause_until_new_epoch(const std::string& name, int pause_count) {
    const std::uint64_t epoch = get_record().epoch();
    for (int index = 0; index < pause_count && get_record().epoch() == epoch; ++index) {
      pause_processes(name);
      run_for(600ms);
      resume_processes(name);
      run_for(800ms);
    }
    return get_record().epoch() > epoch;
  }
};

TEST_P(RecurringPauseTest, HungDiskIsNoticed) {
  start_cluster();
  get_node("main1").add_flush_stall(1);
  run_for(500ms);
  ASSERT_TRUE(pause_until_new_epoch("main1", 8));
  EXPECT_NE(get_record().primary(), "main1");
}

TEST_P(RecurringPauseTest, SiteLossIsNoticed) {
  config_.site_loss_rule = "ANY 1 OF standbys";
  start_cluster();
  pause_processes("dr");
  // main1 runs for site_loss_timeout within 13 periods.
  ASSERT_TRUE(pause_until_new_epoch("main1", 15));
  EXPECT_TRUE(is_rule_weakened());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RecurringPauseTest, testing::Range<std::uint64_t>(1, 4));

}  // namespace
}  // namespace sitelog::simulator
