#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tools/bench/confirmed_sample.h"
#include "tools/bench/schedule.h"
#include "tools/bench/statistics.h"
#include "tools/bench/workload.h"

namespace sitelog::bench {
namespace {

using namespace std::chrono_literals;

TEST(HistogramTest, PercentilesRoundUpByAtMostOneThousandth) {
  EXPECT_TRUE(rc::check([](std::vector<std::uint32_t> samples) {
    RC_PRE(!samples.empty());
    std::array<Histogram, 2> halves;
    for (const std::uint32_t sample : samples) halves.at(sample % 2).record_duration(sample * 1us);
    halves[0].add_histogram(halves[1]);
    std::ranges::sort(samples);
    for (const double fraction : {0.5, 0.99, 1.0}) {
      const double exact = samples[static_cast<std::size_t>(std::ceil(fraction * samples.size())) - 1];
      const double reported = halves[0].compute_percentile(fraction) / 1.0us;
      RC_ASSERT(reported >= exact);
      RC_ASSERT(reported <= exact * 1.001);
    }
  }));
}

TEST(ZipfDistributionTest, MatchesTheExactProbabilities) {
  constexpr int kDrawCount = 200'000;
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    std::array<double, 20> counts{};
    const ZipfDistribution distribution(counts.size(), exponent);
    for (int draw = 0; draw < kDrawCount; ++draw) {
      Random random(1, draw);
      ++counts.at(distribution.draw_index(random));
    }
    double weight_sum = 0;
    for (std::size_t rank = 1; rank <= counts.size(); ++rank) weight_sum += std::pow(rank, -exponent);
    for (std::size_t rank = 1; rank <= counts.size(); ++rank) {
      const double expected_count = kDrawCount * std::pow(rank, -exponent) / weight_sum;
      EXPECT_NEAR(counts[rank - 1], expected_count, 5 * std::sqrt(expected_count)) << exponent << " " << rank;
    }
  }
}

TEST(ScheduleTest, ThreadsInterleaveEvenly) {
  const TimePoint start_time{1s};
  std::vector<TimePoint> times;
  for (unsigned thread_index = 0; thread_index < 3; ++thread_index) {
    Schedule schedule(1000, thread_index, 3, start_time, start_time + 1s, std::nullopt);
    const std::size_t expected_size = times.size() + schedule.count_remaining_requests();
    for (; !schedule.is_finished(); schedule.advance_time()) times.push_back(schedule.get_next_time());
    EXPECT_EQ(times.size(), expected_size);
  }
  std::ranges::sort(times);
  ASSERT_EQ(times.size(), 1000U);
  for (int index = 0; index < 1000; ++index) EXPECT_EQ(times[index], start_time + index * 1ms);
}

TEST(ScheduleTest, PoissonArrivalsHaveTheRequestedRate) {
  int count = 0;
  for (Schedule schedule(10'000, 0, 1, {}, TimePoint{1s}, Random(1)); !schedule.is_finished();
       schedule.advance_time())
    ++count;
  EXPECT_NEAR(count, 10'000, 500);
}

TEST(GapTrackerTest, IgnoresTheWarmUpAndReorderedTimes) {
  GapTracker tracker;
  tracker.reset_start_time(TimePoint{100ms});
  for (const auto time : {1ms, 90ms, 102ms, 109ms, 103ms, 112ms}) tracker.record_time(TimePoint{time});
  EXPECT_EQ(tracker.take_recent_max_gap(), 7ms);
  tracker.record_time(TimePoint{114ms});
  EXPECT_EQ(tracker.take_recent_max_gap(), 2ms);
  EXPECT_EQ(tracker.get_max_gap(), 7ms);
}

TEST(ConfirmedSampleTest, IsBoundedAndRetainsTheWritesAroundAFailover) {
  constexpr std::uint64_t kFailoverNumber = 100'000;
  constexpr std::uint64_t kWindow = ConfirmedSample::kRecentCount;
  constexpr std::size_t kUniformCount = 4096;
  ConfirmedSample sample(1, kUniformCount);
  for (std::uint64_t number = 0; number < 2 * kFailoverNumber; ++number) {
    if (number == kFailoverNumber) sample.mark_failover();
    sample.add_write({number});
  }
  const std::vector<ConfirmedWrite> writes = sample.get_distinct_writes();
  EXPECT_LE(writes.size(), kUniformCount + 3 * kWindow);
  EXPECT_EQ(std::ranges::count_if(writes,
                                  [&](ConfirmedWrite write) {
                                    return write.number >= kFailoverNumber - kWindow &&
                                           write.number < kFailoverNumber + kWindow;
                                  }),
            2 * kWindow);
}

TEST(WorkloadTest, SeedFixesEverythingExceptTheIds) {
  const Options options = complete_options({.seed = 7}, 1, 1).value();
  Workload first_run(options, 1);
  Workload second_run(options, 2);
  EXPECT_NE(first_run.make_id(5), second_run.make_id(5));
  EXPECT_EQ(first_run.make_payload(5), second_run.make_payload(5));
  EXPECT_NE(first_run.make_payload(5), second_run.make_payload(6));
  EXPECT_EQ(first_run.make_legs(5)[0].amount, second_run.make_legs(5)[0].amount);
}

TEST(WorkloadTest, TimeOrderedIdsAreVersion7UuidsWithTheTimeOfTheirNumber) {
  Workload workload(complete_options({.id_kind = IdKind::kTimeOrdered, .thread_count = 2}, 1, 1).value(), 1);
  constexpr std::uint64_t kNumber = 0x0123'4567'89ab * 2'000;
  const std::string first_id(workload.make_id(kNumber));
  EXPECT_THAT(first_id, testing::MatchesRegex("01234567-89ab-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}"));
  EXPECT_NE(workload.make_id(kNumber + 1), first_id);
  EXPECT_TRUE(workload.make_id(kNumber + 2'000).starts_with("01234567-89ac-7"));
}

TEST(WorkloadTest, XmlPayloadsHaveTheRequestedSizeAndASignature) {
  for (const std::size_t byte_count : {1U, 600U, 1850U, 20'000U}) {
    Workload workload(
        complete_options({.payload_bytes = byte_count, .payload_kind = PayloadKind::kXml}, 1, 1).value(), 1);
    const std::string payload(workload.make_payload(5));
    EXPECT_EQ(payload.size(), byte_count);
    if (byte_count == 1) continue;
    EXPECT_TRUE(payload.ends_with("==</SignatureValue></Sgntr></Document>")) << payload;
    EXPECT_NE(workload.make_payload(6), payload);
    EXPECT_EQ(workload.make_payload(5), payload);
  }
}

TEST(WorkloadTest, RepeatedIdPayloadsHaveTheRequestedSize) {
  for (const std::size_t byte_count : {1U, 32U, 33U, 64'000U}) {
    Workload workload(
        complete_options({.payload_bytes = byte_count, .payload_kind = PayloadKind::kRepeatedId}, 1, 1)
            .value(),
        1);
    std::string expected;
    while (expected.size() < byte_count) expected += workload.make_id(5);
    EXPECT_EQ(workload.make_payload(5), expected.substr(0, byte_count));
  }
}

TEST(OptionsTest, ErrorNamesTheOption) {
  EXPECT_EQ(complete_options({.account_count = 1}, 0, 1).error().message,
            "--accounts must be from 2 to 1000000000000, got 1");
  EXPECT_FALSE(complete_options({.rate = std::nan("")}, 0, 1));
  EXPECT_FALSE(complete_options({.workload = WorkloadKind::kSet, .read_rate = 1}, 0, 1));
}

}  // namespace
}  // namespace sitelog::bench
