#include "node/client/thread_scaler.h"

#include <gtest/gtest.h>

namespace sitelog::node {
namespace {

using namespace std::chrono_literals;

class ThreadScalerTest : public testing::Test {
 protected:
  // Returns the thread count afterwards.
  unsigned run_passes(Duration total_duration, Duration pass_duration, Duration idle_duration) {
    for (const TimePoint end_time = now_ + total_duration; now_ < end_time;
         now_ += pass_duration + idle_duration) {
      if (const auto delay = meter_.record_pass(now_, now_ + pass_duration))
        scaler_.record_delay(*delay, 64, now_);
    }
    return scaler_.get_used_count(64);
  }

  ThreadScaler scaler_{1, 4};
  PassDelayMeter meter_;
  TimePoint now_ = TimePoint{} + 1h;
};

TEST_F(ThreadScalerTest, FollowsSustainedLoadButNotOneLongPass) {
  EXPECT_EQ(run_passes(1s, 50us, 20us), 1U);
  run_passes(1ms, 8ms, 0us);
  EXPECT_EQ(run_passes(20ms, 50us, 20us), 1U);
  EXPECT_EQ(run_passes(150ms, 600us, 0us), 4U);
  EXPECT_EQ(run_passes(10s, 300us, 0us), 4U);
  EXPECT_EQ(run_passes(10s, 50us, 20us), 1U);
}

TEST_F(ThreadScalerTest, KeepsAThreadWhoseLoadWouldSaturateTheOthers) {
  scaler_.expect_backlog(now_);
  EXPECT_EQ(run_passes(10s, 120us, 10us), 4U);
  EXPECT_EQ(run_passes(10s, 60us, 0us), 2U);
}

TEST_F(ThreadScalerTest, ReleasesAllThreadsAfterOneBackoff) {
  // A load that needs all four threads makes each decrease fail, which raises the backoff to 6.4 s.
  for (const TimePoint end_time = now_ + 30s; now_ < end_time;)
    run_passes(20ms, scaler_.get_used_count(64) < 4 ? 600us : 100us, 0us);
  EXPECT_EQ(run_passes(7500ms, 50us, 20us), 1U);
}

TEST_F(ThreadScalerTest, LongPassesOfASaturatedThreadCountAsLoad) {
  for (const Duration pass_duration : {3ms, 8ms, 25ms}) {
    EXPECT_EQ(run_passes(300ms, pass_duration, 0us), 4U);
    EXPECT_EQ(run_passes(10s, 50us, 20us), 1U);
  }
}

TEST_F(ThreadScalerTest, NewPrimaryKeepsAllThreadsWhileItsClientsReconnect) {
  scaler_.expect_backlog(now_);
  EXPECT_EQ(run_passes(1s, 50us, 20us), 4U);
  EXPECT_EQ(run_passes(1s, 50us, 20us), 1U);
}

TEST_F(ThreadScalerTest, ManySessionsUseAllThreadsBeforeAnyLoad) {
  EXPECT_EQ(scaler_.get_used_count(10'000), 4U);
}

}  // namespace
}  // namespace sitelog::node
