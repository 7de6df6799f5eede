#include "node/payload_clock.h"

#include <gtest/gtest.h>

#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

constexpr std::int64_t kRetentionMs = 64'000;
constexpr Duration kRetention = std::chrono::milliseconds(kRetentionMs);

// The log grows by one byte a millisecond, so an LSN is also the time at which it was written.
TEST(PayloadClockTest, ExpiresNothingEarlyAndLittleLateAcrossRestarts) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  std::optional<PayloadClock> clock;
  for (std::int64_t time_ms = 0; time_ms < 5 * kRetentionMs; time_ms += 500) {
    const Lsn applied_lsn{static_cast<std::uint64_t>(time_ms)};
    const TimePoint now{std::chrono::milliseconds(time_ms)};
    if (time_ms % 10'000 == 0) {
      if (clock) clock->advance_time(now, applied_lsn);
      clock.emplace(file_system, "/data/clock", kRetention, now, applied_lsn);
    }
    const Lsn expected_lsn{applied_lsn - Lsn{kRetentionMs}};
    const Lsn expiry_lsn = clock.value().advance_time(now, applied_lsn);
    ASSERT_LE(expiry_lsn, expected_lsn) << "time_ms=" << time_ms;
    ASSERT_LE(expected_lsn - expiry_lsn, 1000U) << "time_ms=" << time_ms;
  }
}

TEST(PayloadClockTest, ForgetsSamplesOfAReplacedStore) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock(file_system, "/data/clock", kRetention, {}, Lsn{}).advance_time({}, Lsn{500});
  EXPECT_EQ(PayloadClock(file_system, "/data/clock", kRetention, {}, Lsn{})
                .advance_time(TimePoint(2 * kRetention), Lsn{900}),
            Lsn{});
}

TEST(PayloadClockTest, CountsOnlyRunningTimeAndKeepsItThroughAPowerLoss) {
  using std::chrono::minutes;
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock first(file_system, "/data/clock", minutes(100), {}, Lsn{500});
  for (int minute = 0; minute <= 60; ++minute) first.advance_time(TimePoint(minutes(minute)), Lsn{500});
  test_support::SimulatedFileSystem image = file_system;
  image.lose_power();

  const TimePoint start_time(std::chrono::years(10));
  PayloadClock second(image, "/data/clock", minutes(100), start_time, Lsn{500});
  EXPECT_EQ(second.advance_time(start_time + minutes(39), Lsn{500}), Lsn{});
  EXPECT_EQ(second.advance_time(start_time + minutes(40), Lsn{500}), Lsn{500});
}

}  // namespace
}  // namespace sitelog::node
