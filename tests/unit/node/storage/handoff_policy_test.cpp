#include "node/storage/handoff_policy.h"

#include <gtest/gtest.h>

namespace sitelog::node {
namespace {

class HandoffPolicyTest : public testing::Test {
 protected:
  HandoffPolicyTest() { policy_.record_sample(now_, run_time_, end_lsn_); }

  // Returns whether the handoff is active afterwards.
  bool run_load(double utilization, double megabytes_per_second,
                Duration duration = HandoffPolicy::kSampleInterval) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kTickInterval;
      run_time_ += from_seconds(to_seconds(kTickInterval) * utilization);
      end_lsn_ =
          end_lsn_ + static_cast<std::uint64_t>(megabytes_per_second * 1e6 * to_seconds(kTickInterval));
      policy_.record_sample(now_, run_time_, end_lsn_);
    }
    return policy_.is_handoff_active();
  }

  HandoffPolicy policy_;
  TimePoint now_;
  Duration run_time_ = 5s;
  Lsn end_lsn_{1'000'000};
};

TEST_F(HandoffPolicyTest, LightLoadAndOneBusyTickStayInline) {
  EXPECT_FALSE(run_load(0.4, 90, 1s));
  EXPECT_FALSE(run_load(1.0, 900, kTickInterval));
  EXPECT_FALSE(run_load(0.4, 90, HandoffPolicy::kSampleInterval - kTickInterval));
}

TEST_F(HandoffPolicyTest, HandoffLastsUntilTheRateFalls) {
  EXPECT_TRUE(run_load(0.8, 800));
  EXPECT_TRUE(run_load(0.2, 800, 10s));
  EXPECT_TRUE(run_load(0.1, 570));
  EXPECT_FALSE(run_load(0.1, 550));
}

TEST_F(HandoffPolicyTest, HigherRateDuringHandoffDoesNotRaiseItsThreshold) {
  EXPECT_TRUE(run_load(0.8, 800));
  EXPECT_TRUE(run_load(0.9, 3000));
  EXPECT_TRUE(run_load(0.3, 800));
}

TEST_F(HandoffPolicyTest, TruncationEndsHandoff) {
  EXPECT_TRUE(run_load(0.8, 800));
  end_lsn_ = Lsn{0};
  EXPECT_FALSE(run_load(0.1, 0));
}

// For example, the node has served another's catch-up, or has been the primary.
TEST_F(HandoffPolicyTest, HandoffEndsWithLoadThatDidNotDependOnTheLog) {
  for (const double megabytes_per_second : {0, 90}) {
    EXPECT_TRUE(run_load(0.9, megabytes_per_second, 1s));
    EXPECT_FALSE(run_load(0.05, megabytes_per_second));
  }
}

}  // namespace
}  // namespace sitelog::node
