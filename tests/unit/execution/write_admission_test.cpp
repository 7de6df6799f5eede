#include "execution/write_admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <vector>

namespace sitelog::execution {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWriteBytes = 3000;
constexpr std::uint64_t kGuaranteedRate = 50'000 * 2000;
constexpr Duration kServiceTime = 5us;  // 200,000 writes per second.
constexpr std::size_t kSteadyConnectionCount = 64;

// Steady connections, and greedy ones with unlimited input, before one FIFO bottleneck, in simulated time.
class WriteAdmissionTest : public testing::Test {
 protected:
  struct Write {
    std::size_t connection_index = 0;
    TimePoint start_time;
    TimePoint end_time;
  };
  struct Figures {
    Duration steady_p99{};
    std::size_t greedy_count = 0;
  };

  // Simulates one second.
  Figures run_load(std::size_t steady_rate, std::size_t greedy_connection_count) {
    windows_.resize(kSteadyConnectionCount + greedy_connection_count);
    Figures figures;
    std::vector<Duration> latencies{Duration{}};
    const std::size_t step_count = 1s / kServiceTime;
    for (std::size_t step = 0, steady_count = 0; step < step_count; ++step, now_ += kServiceTime) {
      for (; !writes_.empty() && writes_.front().end_time <= now_; writes_.pop_front()) {
        const Write& write = writes_.front();
        windows_[write.connection_index].record_write(kWriteBytes, now_ - write.start_time, now_, sample_);
        windows_[write.connection_index].remove_write(kWriteBytes);
        if (write.connection_index < kSteadyConnectionCount) latencies.push_back(now_ - write.start_time);
        figures.greedy_count += write.connection_index < kSteadyConnectionCount ? 0 : 1;
      }
      admission_.add_sample(sample_, now_);
      if (steady_count * step_count < step * steady_rate) {
        ConnectionWindow& window = start_write(++steady_count % kSteadyConnectionCount);
        window.end_backlog();
        steady_deep_count_ += window.is_deep(now_) ? 1 : 0;
      }
      if (step % 10 == 0) fill_greedy_windows();
    }
    std::ranges::sort(latencies);
    figures.steady_p99 = latencies[latencies.size() * 99 / 100];
    return figures;
  }

  ConnectionWindow& start_write(std::size_t index) {
    idle_time_ = std::max(idle_time_, now_) + kServiceTime;
    writes_.push_back({index, now_, idle_time_ + round_trip_});
    windows_[index].add_write(kWriteBytes, admission_, now_);
    return windows_[index];
  }

  void fill_greedy_windows() {
    for (std::size_t index = kSteadyConnectionCount; index < windows_.size(); ++index) {
      for (int count = 0; count < 16 && !windows_[index].is_full(admission_, now_); ++count)
        start_write(index);
    }
    const auto deep_count = static_cast<int>(std::ranges::count_if(
        windows_, [&](const ConnectionWindow& window) { return window.is_deep(now_); }));
    admission_.add_deep_connections(deep_count - std::exchange(deep_count_, deep_count));
  }

  WriteAdmission admission_{kGuaranteedRate};
  WriteAdmission::Sample sample_;
  std::vector<ConnectionWindow> windows_;
  std::deque<Write> writes_;
  Duration round_trip_ = 4500us;
  TimePoint now_ = TimePoint{} + 1h;
  TimePoint idle_time_;
  int deep_count_ = 0;
  std::size_t steady_deep_count_ = 0;  // Writes that left a steady connection deep.
};

TEST_F(WriteAdmissionTest, GreedyConnectionsGetSpareCapacityWithoutDelayingSteadyOnes) {
  run_load(40'000, 0);
  run_load(40'000, 40);
  for (int second = 0; second < 5; ++second) {
    const Figures figures = run_load(40'000, 40);
    EXPECT_LT(figures.steady_p99, round_trip_ + 1ms);
    EXPECT_GT(figures.greedy_count, 120'000U);
  }
}

TEST_F(WriteAdmissionTest, SteadyConnectionsThatStartBehindLongQueueGetLowLatency) {
  run_load(0, 40);
  run_load(40'000, 40);
  EXPECT_LT(run_load(40'000, 40).steady_p99, round_trip_ + 1ms);
}

TEST_F(WriteAdmissionTest, BacklogOfAFailoverGetsAllSpareCapacity) {
  admission_.expect_backlog(now_);
  for (int count = 0; count < 2; ++count) EXPECT_GT(run_load(40'000, 40).steady_p99, 20ms);
  run_load(40'000, 40);
  run_load(40'000, 40);
  EXPECT_LT(run_load(40'000, 40).steady_p99, 10ms);
}

TEST_F(WriteAdmissionTest, FirstConnectionOfANewPrimaryGetsTheWholeWindowOnlyGradually) {
  admission_.expect_backlog(now_);
  EXPECT_LE(admission_.get_connection_window_bytes(), 2 * WriteAdmission::kMinDeepBytes);
  run_load(40'000, 0);
  EXPECT_EQ(admission_.get_connection_window_bytes(), WriteAdmission::kMaxWindowBytes);
}

TEST_F(WriteAdmissionTest, BacklogOfAStallIsNotHeldBack) {
  run_load(150'000, 0);
  for (int stall_count = 0; stall_count < 5; ++stall_count) {
    idle_time_ = now_ + 50ms;
    EXPECT_GT(run_load(150'000, 0).steady_p99, 50ms);
    EXPECT_EQ(steady_deep_count_, 0U);
  }
}

TEST_F(WriteAdmissionTest, SteadyConnectionThatStartsABulkLoadBecomesDeepAfterItsCredit) {
  run_load(40'000, 0);
  const std::size_t credit_bytes = windows_[0].get_credit_bytes();
  ASSERT_GT(credit_bytes, WriteAdmission::kMinDeepBytes);
  std::size_t sent_bytes = 0;
  for (; !windows_[0].is_deep(now_); sent_bytes += kWriteBytes) start_write(0);
  EXPECT_GT(sent_bytes, credit_bytes);
  EXPECT_LT(sent_bytes, credit_bytes + 2 * WriteAdmission::kMinDeepBytes);
}

TEST_F(WriteAdmissionTest, RepeatedPipelinesEarnNoCredit) {
  ConnectionWindow window;
  for (int round = 0; round < 100; ++round, now_ += round_trip_) {
    window.end_backlog();
    for (int count = 0; count < 64; ++count) window.add_write(kWriteBytes, admission_, now_);
    EXPECT_TRUE(window.is_deep(now_)) << "round " << round;
    window.remove_write(64 * kWriteBytes);
  }
}

TEST_F(WriteAdmissionTest, DeepConnectionsGetMoreThanAShallowOneHoweverManyBecomeDeep) {
  constexpr double kInFlightBytes = 12 * kWriteBytes;
  constexpr double kWriteCount = 1'500;
  for (int count = 0; count < 10; ++count) {
    WriteAdmission::Sample sample{{kWriteCount, kWriteCount * kWriteBytes,
                                   kWriteCount * to_seconds(round_trip_), kWriteCount * kInFlightBytes},
                                  {}};
    admission_.add_sample(sample, now_ += 10ms);
  }
  admission_.add_deep_connections(64);
  EXPECT_GT(static_cast<double>(admission_.get_connection_window_bytes()), 1.3 * kInFlightBytes);
}

TEST_F(WriteAdmissionTest, OccasionalWritesDoNotSlowBulkLoad) {
  run_load(100, 1);
  EXPECT_GT(run_load(100, 1).greedy_count, 199'000U);
}

TEST_F(WriteAdmissionTest, LongerRoundTripDoesNotStarveGreedyConnection) {
  run_load(10'000, 1);
  round_trip_ = 20ms;
  for (int second = 0; second < 4; ++second) run_load(10'000, 1);
  EXPECT_GT(run_load(10'000, 1).greedy_count, 40'000U);
}

TEST_F(WriteAdmissionTest, LargeWritesAreSpacedOnlyBesideSteadyTraffic) {
  const auto schedule_write = [&] { return admission_.schedule_large_write(200'000, 25 * kMiB, now_); };
  for (int count = 0; count < 10; ++count) EXPECT_EQ(schedule_write(), now_);
  run_load(40'000, 0);
  EXPECT_EQ(schedule_write(), now_);
  const TimePoint first_start_time = now_;
  for (int second = 0; second < 4; ++second) {
    EXPECT_EQ(schedule_write(), std::nullopt);
    run_load(40'000, 0);
  }
  now_ += 100ms;
  EXPECT_EQ(schedule_write(), first_start_time + 200'000 * 20us + 25 * kMiB * 20ns);
  EXPECT_EQ(schedule_write(), std::nullopt);
  now_ += 1s;
  EXPECT_EQ(schedule_write(), now_);
}

TEST_F(WriteAdmissionTest, ExtensionOfLargeWriteDelaysTheNextOne) {
  run_load(40'000, 0);
  EXPECT_EQ(admission_.schedule_large_write(1000, 0, now_), now_);
  admission_.extend_large_write(1'000'000, now_);
  EXPECT_EQ(admission_.schedule_large_write(1000, 0, now_), now_ + 40ms);
}

TEST_F(WriteAdmissionTest, LargeWritesThatAreRetriedAfterClientTimeoutAllStart) {
  constexpr Duration kClientTimeout = 1s;
  int pending_count = 12;
  for (int second = 0; second < 30; ++second) {
    run_load(5'000, 0);
    for (int attempt_count = pending_count; attempt_count > 0; --attempt_count) {
      const std::optional<TimePoint> start_time = admission_.schedule_large_write(50'000, kMiB, now_);
      if (start_time && *start_time < now_ + kClientTimeout) --pending_count;
    }
  }
  EXPECT_EQ(pending_count, 0);
}

}  // namespace
}  // namespace sitelog::execution
