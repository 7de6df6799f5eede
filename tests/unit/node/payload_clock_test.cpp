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
    if (time_ms % 10'000 == 0) clock.emplace(file_system, "/data/clock", kRetention, applied_lsn);
    const Lsn expected_lsn{applied_lsn - Lsn{kRetentionMs}};
    const Lsn expiry_lsn = clock.value().advance(time_ms, applied_lsn);
    ASSERT_LE(expiry_lsn, expected_lsn) << "time_ms=" << time_ms;
    ASSERT_LE(expected_lsn - expiry_lsn, 1000U) << "time_ms=" << time_ms;
  }
}

TEST(PayloadClockTest, ForgetsSamplesOfAReplacedStore) {
  test_support::SimulatedFileSystem file_system;
  get_or_throw(file_system.create_directory("/data"));
  PayloadClock(file_system, "/data/clock", kRetention, Lsn{}).advance(0, Lsn{500});
  EXPECT_EQ(PayloadClock(file_system, "/data/clock", kRetention, Lsn{}).advance(2 * kRetentionMs, Lsn{900}),
            Lsn{});
}

}  // namespace
}  // namespace sitelog::node
