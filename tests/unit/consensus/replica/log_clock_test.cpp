#include "consensus/replica/log_clock.h"

#include <gtest/gtest.h>

#include <algorithm>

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
  void report_clocks(const std::vector<std::int64_t>& skews, std::int64_t own_skew = 0,
                     bool can_commit = true) {
    for (std::size_t index = 0; index < skews.size(); ++index)
      clock_.record_standby_clock(index, get_true_time_us() + skews[index] * kSecondUs, now_);
    clock_.update_median(get_true_time_us() + own_skew * kSecondUs, can_commit, now_);
  }
  std::int64_t advance_time(std::int64_t own_skew) {
    return (clock_.advance_time(get_true_time_us() + own_skew * kSecondUs, now_) - get_true_time_us()) /
           kSecondUs;
  }

  LogClock clock_{6};
  TimePoint now_{seconds(1000)};
};

// Catches: trust_two_clocks
TEST_F(LogClockTest, FirstFrameFollowsTheMedianInEveryOrderOfReports) {
  for (std::size_t standby_count = 2; standby_count <= 6; ++standby_count) {
    // Each bit says whether a clock is wrong. The highest is the primary's; the others report in order.
    for (unsigned wrong_bits = 0; wrong_bits < 2U << standby_count; ++wrong_bits) {
      for (const std::int64_t skew : {-kYear, kYear}) {
        const auto get_skew = [&](std::size_t index) { return (wrong_bits >> index & 1U) != 0 ? skew : 0; };
        const std::int64_t own_skew = get_skew(standby_count);
        clock_ = LogClock(standby_count + 1);
        std::vector<std::int64_t> skews;
        while (!clock_.is_ready()) {
          ASSERT_LT(skews.size(), standby_count);
          skews.push_back(get_skew(skews.size()));
          report_clocks(skews, own_skew);
        }
        while (skews.size() < standby_count) skews.push_back(get_skew(skews.size()));
        std::ranges::sort(skews);
        EXPECT_EQ(advance_time(own_skew),
                  std::clamp(own_skew, skews[(standby_count - 1) / 2] - 1, skews[standby_count / 2] + 1))
            << "standby_count=" << standby_count << " wrong_bits=" << wrong_bits << " skew=" << skew;
      }
    }
  }
}

TEST_F(LogClockTest, NoMinorityMovesLogTimeAheadWhileACorrectClockAnswers) {
  for (std::size_t member_count = 3; member_count <= 7; ++member_count) {
    for (std::size_t answer_count = 2; answer_count <= member_count; ++answer_count) {
      const std::size_t wrong_count = std::min((member_count - 1) / 2, answer_count - 1);
      std::vector<std::int64_t> skews(answer_count);
      std::fill_n(skews.rbegin(), wrong_count, kYear);
      do {  // The last clock is the primary's.
        clock_ = LogClock(member_count);
        for (int round = 0; round < 2; ++round) {
          now_ += LogClock::kReportTimeout;
          report_clocks({skews.begin(), skews.end() - 1}, skews.back());
        }
        const std::int64_t lead = advance_time(skews.back());
        EXPECT_TRUE(lead == 0 || lead == 1)
            << "member_count=" << member_count << " skews=" << testing::PrintToString(skews);
      } while (std::ranges::next_permutation(skews).found);
    }
  }
}

TEST_F(LogClockTest, DoesNotWaitForASilentMinorityIfTheClocksAgree) {
  for (std::size_t member_count = 2; member_count <= 9; ++member_count) {
    clock_ = LogClock(member_count);
    report_clocks(std::vector<std::int64_t>(member_count / 2 - 1));
    EXPECT_FALSE(clock_.is_ready()) << "member_count=" << member_count;
    report_clocks(std::vector<std::int64_t>(member_count / 2));
    EXPECT_TRUE(clock_.is_ready()) << "member_count=" << member_count;
  }
}

TEST_F(LogClockTest, WaitsForSilentStandbysUntilTheTimeoutAndUntilAFrameCanCommit) {
  report_clocks({kYear, kYear});
  now_ += LogClock::kReportTimeout;
  report_clocks({kYear, kYear}, 0, /*can_commit=*/false);
  EXPECT_FALSE(clock_.is_ready());
  report_clocks({kYear, kYear, 0});
  EXPECT_FALSE(clock_.is_ready());
  now_ += LogClock::kReportTimeout;
  report_clocks({kYear, kYear, 0});
  ASSERT_TRUE(clock_.is_ready());
  EXPECT_EQ(advance_time(0), 0);  // Two of five standbys are no majority.
}

TEST_F(LogClockTest, WaitsForStandbysThatAreDownOnlyIfTheClocksDisagree) {
  for (const std::size_t index : {2, 3, 4}) {
    report_clocks({0, 0});
    EXPECT_FALSE(clock_.is_ready());
    clock_.set_down(index, true);
  }
  report_clocks({0, 0}, /*own_skew=*/kYear);
  EXPECT_FALSE(clock_.is_ready());
  report_clocks({0, 0});
  EXPECT_TRUE(clock_.is_ready());
}

TEST_F(LogClockTest, KeepsTheClocksOfSilentStandbysThroughAnOutage) {
  report_clocks({kYear, 0, 0, 0, 0}, kYear);
  now_ += 2 * LogClock::kMaxSampleAge;
  report_clocks({kYear}, kYear, /*can_commit=*/false);
  report_clocks({kYear, 0}, kYear);
  EXPECT_EQ(advance_time(kYear), 1);
}

// Catches: trust_primary_clock
TEST_F(LogClockTest, OneWrongClockMovesLogTimeByAtMostASecond) {
  for (std::size_t standby_count = 2; standby_count <= 5; ++standby_count) {
    for (const std::int64_t skew : {-kYear, kYear}) {
      std::vector<std::int64_t> skews(standby_count);
      clock_ = LogClock(standby_count + 1);
      report_clocks(skews);
      EXPECT_EQ(advance_time(skew), skew / kYear) << "standby_count=" << standby_count;

      skews.front() = skew;
      clock_ = LogClock(standby_count + 1);
      report_clocks(skews);
      EXPECT_EQ(advance_time(0), 0) << "standby_count=" << standby_count << " skew=" << skew;
    }
  }
}

TEST_F(LogClockTest, OneWrongClockOfSixMattersOnlyIfItIsSlowAndHalfAreSilent) {
  const auto find_lead = [&](const std::vector<std::int64_t>& skews, std::int64_t own_skew) {
    clock_ = LogClock(6);
    report_clocks(skews, own_skew);
    now_ += LogClock::kReportTimeout;
    report_clocks(skews, own_skew);
    return advance_time(own_skew);
  };
  for (std::size_t standby_count = 2; standby_count <= 5; ++standby_count) {
    for (const std::int64_t skew : {-kYear, kYear}) {
      SCOPED_TRACE(testing::Message() << "standby_count=" << standby_count << " skew=" << skew);
      // One slow clock of three looks like two clocks that are ahead, whose effect would be permanent.
      const bool does_slow_clock_win = standby_count == 2 && skew < 0;
      std::vector<std::int64_t> skews(standby_count);
      EXPECT_EQ(find_lead(skews, skew), does_slow_clock_win ? skew + 1 : skew / kYear);
      skews.front() = skew;
      EXPECT_EQ(find_lead(skews, 0), does_slow_clock_win ? skew + 1 : 0);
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
  clock_ = LogClock(2);
  report_clocks({kYear});
  for (int count = 0; count < 2; ++count) {
    now_ += LogClock::kSampleWindow;
    report_clocks({0});
  }
  EXPECT_EQ(advance_time(kYear), 1);
}

TEST_F(LogClockTest, ForgetsSilentStandbys) {
  clock_ = LogClock(4);
  report_clocks({0, -kYear, -kYear});
  now_ += 2 * LogClock::kMaxSampleAge;
  report_clocks({0});
  EXPECT_EQ(advance_time(0), 0);
}

}  // namespace
}  // namespace sitelog::consensus
