#include "node/storage/payload_clock.h"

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
      clock.emplace(file_system, "/data/clock", now, applied_lsn);
    }
    const Lsn expected_lsn{applied_lsn - Lsn{kRetentionMs}};
    clock.value().advance_time(now, applied_lsn);
    const Lsn expiry_lsn = clock->find_expiry_lsn(kRetention);
    ASSERT_LE(expiry_lsn, expected_lsn) << "time_ms=" << time_ms;
    ASSERT_LE(expected_lsn - expiry_lsn, 1000U) << "time_ms=" << time_ms;
  }
}

TEST(PayloadClockTest, ForgetsSamplesOfAReplacedStore) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock(file_system, "/data/clock", {}, Lsn{}).advance_time({}, Lsn{500});
  PayloadClock clock(file_system, "/data/clock", {}, Lsn{});
  clock.advance_time(TimePoint(2 * kRetention), Lsn{900});
  EXPECT_EQ(clock.find_expiry_lsn(kRetention), Lsn{});
}

TEST(PayloadClockTest, KeepsTheAgeOfCommittedLogOnly) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock(file_system, "/data/clock", {}, Lsn{}).advance_time({}, Lsn{500});
  PayloadClock clock(file_system, "/data/clock", {}, /*commit_lsn=*/Lsn{400});
  clock.advance_time(TimePoint(2 * kRetention), Lsn{900});
  EXPECT_EQ(clock.find_expiry_lsn(kRetention), Lsn{400});
}

TEST(PayloadClockTest, AnswersForAnyRetentionFromASmallFile) {
  constexpr std::uint64_t kSecondCount = 20'000;
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock clock(file_system, "/data/clock", {}, Lsn{});
  for (std::uint64_t second = 0; second <= kSecondCount; ++second)
    clock.advance_time(TimePoint(std::chrono::seconds(second)), Lsn{second});
  for (std::uint64_t retention_s = 1; retention_s < kSecondCount; ++retention_s) {
    const Lsn expected_lsn{kSecondCount - retention_s};
    const Lsn expiry_lsn = clock.find_expiry_lsn(std::chrono::seconds(retention_s));
    ASSERT_LE(expiry_lsn, expected_lsn) << "retention_s=" << retention_s;
    ASSERT_LE(expected_lsn - expiry_lsn, retention_s / 64) << "retention_s=" << retention_s;
  }
  EXPECT_LT(get_or_throw(env::read_checksummed_file(file_system, "/data/clock", 2)).value().size(),
            16 * kKiB);
}

TEST(PayloadClockTest, CountsOnlyRunningTimeAndKeepsItThroughAPowerLoss) {
  using std::chrono::minutes;
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock first(file_system, "/data/clock", {}, Lsn{500});
  for (int minute = 0; minute <= 60; ++minute) first.advance_time(TimePoint(minutes(minute)), Lsn{500});
  test_support::SimulatedFileSystem image = file_system;
  image.lose_power();

  const TimePoint start_time(std::chrono::years(10));
  PayloadClock second(image, "/data/clock", start_time, Lsn{500});
  second.advance_time(start_time + minutes(39), Lsn{500});
  EXPECT_EQ(second.find_expiry_lsn(minutes(100)), Lsn{});
  second.advance_time(start_time + minutes(40), Lsn{500});
  EXPECT_EQ(second.find_expiry_lsn(minutes(100)), Lsn{500});
}

}  // namespace
}  // namespace sitelog::node
