#include "consensus/replica/silence_meter.h"

#include <gmock/gmock.h>

#include <vector>

#include "base/timing.h"

namespace sitelog::consensus {
namespace {

class SilenceMeterTest : public testing::Test {
 protected:
  SilenceMeterTest() {
    config_.monitors = {{.name = "monitor1"}};
    meter_.start_epoch("main1");
  }

  // Returns the silence in each vote that became due.
  std::vector<std::uint64_t> run_for(Duration duration) {
    std::vector<std::uint64_t> silences_ms;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      meter_.advance_time(now_ += kTickInterval);
      if (meter_.take_due_vote()) silences_ms.push_back(get_silence_ms());
    }
    return silences_ms;
  }
  std::uint64_t get_silence_ms() const { return meter_.make_vote({}).silence_ms(); }

  config::Config config_;
  TimePoint now_{1000s};
  SilenceMeter meter_{config_, now_};
};

TEST_F(SilenceMeterTest, VotesOnceAtEachTimeoutThatAMonitorCanUse) {
  EXPECT_THAT(run_for(3s), testing::ElementsAre(300, 600, 1200, 2400));
  meter_.record_message("main1", {});
  EXPECT_EQ(meter_.get_vote_time(), now_ + 300ms);
}

TEST_F(SilenceMeterTest, NeverVotesWithoutFastFailovers) {
  config_.timeouts.silence_timeout = config_.timeouts.failure_timeout;
  EXPECT_THAT(run_for(6s), testing::IsEmpty());
}

TEST_F(SilenceMeterTest, OnlyBytesFromThePrimaryEndASilence) {
  run_for(200ms);
  meter_.record_message("main2", {});
  EXPECT_EQ(get_silence_ms(), 200);
  EXPECT_EQ(meter_.make_vote(/*chunk_time=*/now_ - 10ms).silence_ms(), 10);
  meter_.record_contact(now_ - 10ms);
  EXPECT_EQ(meter_.get_vote_time(), now_ + 290ms);
}

// Catches: vote_with_own_pause
TEST_F(SilenceMeterTest, OwnPauseCountsAsTwoTicks) {
  run_for(100ms);
  meter_.advance_time(now_ += 450ms);
  EXPECT_EQ(get_silence_ms(), 140);
}

TEST_F(SilenceMeterTest, RelaysAPingForOneTimeoutWithinItsEpoch) {
  PeerMessage message;
  message.mutable_ping()->set_is_blocked(true);
  meter_.record_message("main1", message);
  run_for(280ms);
  EXPECT_TRUE(meter_.make_vote({}).ping().is_blocked());
  run_for(20ms);
  EXPECT_FALSE(meter_.make_vote({}).has_ping());
  meter_.record_message("main1", message);
  meter_.start_epoch("main2");
  EXPECT_FALSE(meter_.make_vote({}).has_ping());
}

TEST_F(SilenceMeterTest, DatesEachVoteByTheMonitorsClock) {
  PeerMessage message;
  message.mutable_monitor_status()->set_clock_us(5'000'000);
  meter_.record_message("monitor1", message);
  meter_.record_message("main2", message);
  run_for(60ms);
  const Vote vote = meter_.make_vote({});
  ASSERT_EQ(vote.monitor_clocks_size(), 1);
  EXPECT_EQ(vote.monitor_clocks(0).clock_us(), 5'060'000);
}

}  // namespace
}  // namespace sitelog::consensus
