#include "replication/catch_up_throttle.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace sitelog::replication {
namespace {

using Demand = CatchUpThrottle::Demand;

constexpr double kMaxRate = 600e6;
constexpr Duration kStep = 1ms;

// The live log and a catch-up share one queue, which adds its waiting time to each commit.
class CatchUpThrottleTest : public testing::Test {
 protected:
  struct Figures {
    double catch_up_rate = 0;
    Duration p99_delay{};
  };

  Figures run_load(Duration duration, Demand demand) {
    std::vector<Duration> delays{Duration{}};
    double copied_bytes = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      if (now_.time_since_epoch() % kTickInterval == Duration{}) throttle_.update(demand, end_lsn_, now_);
      const double rate = demand == Demand::kNone ? 0 : static_cast<double>(throttle_.get_rate());
      copied_bytes += rate * to_seconds(kStep);
      queued_bytes_ = std::max(0.0, queued_bytes_ + (rate + live_rate_ - capacity_) * to_seconds(kStep));
      if (live_rate_ != 0) {
        end_lsn_ = end_lsn_ + static_cast<std::uint64_t>(live_rate_ * to_seconds(kStep));
        throttle_.record_append(end_lsn_, now_);
        const Duration noise = random_() % 100 < outlier_percent_ ? 3ms : Duration{};
        delays.push_back(base_delay_ + noise +
                         Duration(static_cast<std::int64_t>(queued_bytes_ / capacity_ * 1e9)));
        commits_.emplace_back(now_ + delays.back(), end_lsn_);
      }
      for (; !commits_.empty() && commits_.front().first <= now_; commits_.pop_front())
        throttle_.record_commit(commits_.front().second, now_);
    }
    std::ranges::sort(delays);
    return {copied_bytes / to_seconds(duration), delays[delays.size() * 99 / 100]};
  }

  double live_rate_ = 80e6;
  double capacity_ = 2000e6;
  Duration base_delay_ = 5ms;
  unsigned outlier_percent_ = 0;

  CatchUpThrottle throttle_{static_cast<std::uint64_t>(kMaxRate), 1ms};
  std::mt19937 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TimePoint now_{1000s};
  Lsn end_lsn_;
  double queued_bytes_ = 0;
  std::deque<std::pair<TimePoint, Lsn>> commits_;
};

TEST_F(CatchUpThrottleTest, ReachesTheMaximumWithinASecondDespiteOutliers) {
  outlier_percent_ = 5;
  run_load(3s, Demand::kNone);
  run_load(1s, Demand::kPaced);
  EXPECT_NEAR(run_load(20s, Demand::kPaced).catch_up_rate, kMaxRate, 1);
}

TEST_F(CatchUpThrottleTest, ReachesTheMaximumWithoutLoad) {
  live_rate_ = 0;
  run_load(2s, Demand::kPaced);
  EXPECT_NEAR(run_load(1s, Demand::kPaced).catch_up_rate, kMaxRate, 1);
}

TEST_F(CatchUpThrottleTest, TakesWhatTheLiveLogLeavesOfABottleneck) {
  run_load(3s, Demand::kNone);
  for (const double capacity : {500e6, 250e6, 600e6}) {
    capacity_ = capacity;
    run_load(5s, Demand::kPaced);
    const Figures figures = run_load(30s, Demand::kPaced);
    EXPECT_GT(figures.catch_up_rate, 0.8 * (capacity - live_rate_)) << capacity;
    EXPECT_LT(figures.p99_delay, 3 * base_delay_) << capacity;
  }
}

TEST_F(CatchUpThrottleTest, NeedsNoMeasurementBeforeTheCatchUp) {
  capacity_ = 400e6;
  run_load(5s, Demand::kPaced);
  const Figures figures = run_load(30s, Demand::kPaced);
  EXPECT_GT(figures.catch_up_rate, 0.8 * (capacity_ - live_rate_));
  EXPECT_LT(figures.p99_delay, 3 * base_delay_);
}

TEST_F(CatchUpThrottleTest, StillGainsOnTheLogWhileCommitsAreStalled) {
  run_load(3s, Demand::kNone);
  run_load(3s, Demand::kPaced);
  base_delay_ = 1000s;
  run_load(1s, Demand::kPaced);
  const double rate = run_load(10s, Demand::kPaced).catch_up_rate;
  EXPECT_GT(rate, 1.1 * live_rate_);
  EXPECT_LT(rate, 1.5 * live_rate_);
  EXPECT_GT(run_load(10s, Demand::kPacedRebuild).catch_up_rate, 2 * live_rate_);
}

TEST_F(CatchUpThrottleTest, GainsOnALogThatIsFasterThanTheConfiguredRate) {
  capacity_ = 10'000e6;
  for (const double live_rate : {660e6, 1300e6}) {
    live_rate_ = live_rate;
    run_load(3s, Demand::kNone);
    const double rate = run_load(3s, Demand::kPaced).catch_up_rate;
    EXPECT_GT(rate, 1.2 * live_rate);
    EXPECT_LT(rate, 1.3 * live_rate);
  }
  EXPECT_EQ(compute_catch_up_limit(/*configured_rate=*/10 * kMiB, /*min_rate=*/100 * kMiB), 10 * kMiB);
}

TEST_F(CatchUpThrottleTest, StopsYieldingToADelayThatItDoesNotCause) {
  run_load(3s, Demand::kNone);
  base_delay_ = 10ms;
  EXPECT_LT(run_load(2s, Demand::kPaced).catch_up_rate, 1.5 * live_rate_);
  run_load(8s, Demand::kPaced);
  EXPECT_NEAR(run_load(5s, Demand::kPaced).catch_up_rate, kMaxRate, 1);
}

TEST_F(CatchUpThrottleTest, DoesNotStayAtTheMinimumDuringAnOverload) {
  run_load(3s, Demand::kNone);
  constexpr int kIntervalCount = 300;
  double mean_rate = 0;
  for (int index = 0; index < kIntervalCount; ++index) {
    const bool is_load_paused = index % 100 >= 95;
    base_delay_ = is_load_paused ? 5ms : 30ms + 1ms * static_cast<int>(random_() % 100);
    mean_rate += run_load(100ms, Demand::kPaced).catch_up_rate / kIntervalCount;
  }
  EXPECT_GT(mean_rate, 3 * live_rate_);

  base_delay_ = 5ms;
  capacity_ = 400e6;
  run_load(8s, Demand::kPaced);
  EXPECT_LT(run_load(30s, Demand::kPaced).p99_delay, 3 * base_delay_);
}

TEST_F(CatchUpThrottleTest, DoesNotStayAtTheMinimumIfTheUsualDelayVaries) {
  constexpr int kIntervalCount = 600;
  double mean_rate = 0;
  for (int index = 0; index < kIntervalCount; ++index) {
    base_delay_ = 7ms + std::chrono::microseconds(random_() % 10'000);
    mean_rate += run_load(100ms, Demand::kPaced).catch_up_rate / kIntervalCount;
  }
  EXPECT_GT(mean_rate, 2.5 * live_rate_);
}

TEST_F(CatchUpThrottleTest, DoesNotTakeItsOwnQueueForAnOverload) {
  run_load(3s, Demand::kNone);
  capacity_ = 195e6;  // At the minimum rate, the queue drains at under 7 MB/s.
  run_load(5s, Demand::kPaced);
  EXPECT_LT(run_load(60s, Demand::kPaced).p99_delay, 3 * base_delay_);
}

TEST_F(CatchUpThrottleTest, OthersGetTheMinimumWhileCommitsWaitForACatchUp) {
  run_load(3s, Demand::kPaced);
  EXPECT_TRUE(throttle_.update(Demand::kAwaited, end_lsn_, now_));
  EXPECT_LT(run_load(3s, Demand::kAwaited).catch_up_rate, 1.5 * live_rate_);
}

}  // namespace
}  // namespace sitelog::replication
