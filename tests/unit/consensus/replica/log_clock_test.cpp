#include "consensus/replica/log_clock.h"

#include <gtest/gtest.h>

namespace sitelog::consensus {
namespace {

using std::chrono::seconds;

constexpr std::int64_t kSecondUs = 1'000'000;
constexpr std::int64_t kYear = 365 * 24 * 3600;

// Skews and results are in seconds, relative to the true time.
class LogClockTest : public testing::Test {
 protected:
  std::int64_t get_true_time_us() const {
    return 1'800'000'000 * kSecondUs + now_.time_since_epoch() / std::chrono::microseconds(1);
  }
  void report_clocks(const std::vector<std::int64_t>& skews) {
    for (std::size_t index = 0; index < skews.size(); ++index)
      clock_.record_standby_clock(index, get_true_time_us() + skews[index] * kSecondUs, now_);
    clock_.update_median(get_true_time_us(), now_);
  }
  std::int64_t advance_time(std::int64_t own_skew) {
    return (clock_.advance_time(get_true_time_us() + own_skew * kSecondUs, now_) - get_true_time_us()) /
           kSecondUs;
  }

  LogClock clock_{6};
  TimePoint now_{seconds(1000)};
};

TEST_F(LogClockTest, IsReadyOnceTwoClocksAgree) {
  report_clocks({});
  EXPECT_FALSE(clock_.is_ready());
  report_clocks({0});
  EXPECT_TRUE(clock_.is_ready());
}

// Catches: trust_two_clocks
TEST_F(LogClockTest, WaitsForAThirdClockIfTwoDisagree) {
  report_clocks({-kYear});
  EXPECT_FALSE(clock_.is_ready());
  report_clocks({-kYear, 0});
  EXPECT_EQ(advance_time(0), 0);

  clock_ = LogClock(6);
  report_clocks({-kYear});
  now_ += LogClock::kThirdClockTimeout;
  report_clocks({});
  EXPECT_TRUE(clock_.is_ready());
}

// Catches: trust_primary_clock
TEST_F(LogClockTest, OneWrongClockMovesLogTimeByAtMostASecond) {
  for (std::size_t standby_count = 2; standby_count <= 5; ++standby_count) {
    for (const std::int64_t skew : {-kYear, kYear}) {
      std::vector<std::int64_t> skews(standby_count);
      clock_ = LogClock(6);
      report_clocks(skews);
      EXPECT_EQ(advance_time(skew), skew / kYear) << "standby_count=" << standby_count;

      skews.front() = skew;
      clock_ = LogClock(6);
      report_clocks(skews);
      EXPECT_EQ(advance_time(0), 0) << "standby_count=" << standby_count << " skew=" << skew;
    }
  }
}

TEST_F(LogClockTest, SingleStandbyCannotAdvanceLogTime) {
  clock_ = LogClock(2);
  report_clocks({kYear});
  EXPECT_EQ(advance_time(0), 0);
}

// Catches: decrease_log_time
TEST_F(LogClockTest, StandsStillUntilTheClockReachesIt) {
  clock_.raise_time(get_true_time_us() + 3 * kSecondUs);
  report_clocks({0, 0, 0});
  for (const std::int64_t expected_lead : {3, 2, 1, 0, 0}) {
    EXPECT_EQ(advance_time(0), expected_lead);
    now_ += seconds(1);
  }
}

TEST_F(LogClockTest, ReportsThatWaitedDuringAPauseDoNotHoldItBack) {
  report_clocks({0, 0, 0});
  now_ += seconds(100);
  report_clocks({-100, -100, -100});
  EXPECT_EQ(advance_time(0), 0);
}

TEST_F(LogClockTest, ForgetsACorrectedClock) {
  report_clocks({kYear});
  for (int count = 0; count < 2; ++count) {
    now_ += LogClock::kSampleWindow;
    report_clocks({0});
  }
  EXPECT_EQ(advance_time(kYear), 1);
}

TEST_F(LogClockTest, ForgetsSilentStandbys) {
  report_clocks({0, -kYear, -kYear});
  now_ += 2 * LogClock::kMaxSampleAge;
  report_clocks({0});
  EXPECT_EQ(advance_time(0), 0);
}

}  // namespace
}  // namespace sitelog::consensus
