#include "consensus/health/outage_meter.h"

#include <gtest/gtest.h>

namespace sitelog::consensus {
namespace {

constexpr OutageMeter::PrimaryState kWritable{.is_writable = true, .is_epoch_current = true};
constexpr OutageMeter::PrimaryState kRefusing{.is_writable = false, .is_epoch_current = true};
constexpr OutageMeter::PrimaryState kIsolated{.is_writable = false, .is_epoch_current = false};

class OutageMeterTest : public testing::Test {
 protected:
  OutageMeterTest() { run_ticks(primary, kWritable, 1s); }

  void run_ticks(OutageMeter& meter, std::optional<OutageMeter::PrimaryState> state, Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;)
      meter.update(state, now += kTickInterval);
  }

  void send_keepalive(const OutageMeter& source, OutageMeter& target) {
    Keepalive keepalive;
    source.fill_keepalive(keepalive, now);
    target.record_keepalive(keepalive, now);
  }

  TimePoint now;
  OutageMeter primary;
  OutageMeter successor;
};

TEST_F(OutageMeterTest, PrimaryCountsItsRefusalsAndPauses) {
  EXPECT_EQ(primary.get_total(), 0s);
  run_ticks(primary, kRefusing, 4s);
  EXPECT_EQ(primary.get_total(), 4s);
  now += 13s;
  run_ticks(primary, kWritable, 1s);
  EXPECT_EQ(primary.get_total(), 17s + kTickInterval);
}

TEST_F(OutageMeterTest, IsolatedPrimaryCountsOnlyIfItsEpochSurvives) {
  run_ticks(primary, kIsolated, 30s);
  EXPECT_EQ(primary.get_total(), 0s);
  run_ticks(primary, kWritable, 1s);
  EXPECT_EQ(primary.get_total(), 30s);
}

TEST_F(OutageMeterTest, PrimaryThatWasReplacedDuringAPauseCountsNothing) {
  now += 60s;
  run_ticks(primary, kWritable, 100ms);
  run_ticks(primary, std::nullopt, 1s);
  EXPECT_EQ(primary.get_total(), 0s);
}

TEST_F(OutageMeterTest, SuccessorCountsFromTheLastCountOfItsPredecessor) {
  run_ticks(primary, kRefusing, 4s);
  send_keepalive(primary, successor);
  run_ticks(successor, std::nullopt, 18s);
  EXPECT_EQ(successor.get_total(), 0s);
  run_ticks(successor, kWritable, 1s);
  EXPECT_EQ(successor.get_total(), 18s + kTickInterval);
}

TEST_F(OutageMeterTest, FailoverIsCountedIfTheFirstPrimaryFailsAtOnce) {
  OutageMeter first_primary;
  run_ticks(first_primary, kWritable, kTickInterval);
  send_keepalive(first_primary, successor);
  now += 2s;
  run_ticks(successor, kWritable, 1s);
  EXPECT_EQ(successor.get_total(), 2s + kTickInterval);
}

TEST_F(OutageMeterTest, SuccessorDoesNotCountItsOwnIsolation) {
  OutageMeter standby;
  send_keepalive(primary, successor);
  run_ticks(primary, kWritable, 60s);
  send_keepalive(primary, standby);
  now += 2s;
  send_keepalive(standby, successor);
  run_ticks(successor, kWritable, 1s);
  EXPECT_EQ(successor.get_total(), 2s + kTickInterval);
}

}  // namespace
}  // namespace sitelog::consensus
