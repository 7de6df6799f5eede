#include "consensus/replica/flush_pacer.h"

#include <gtest/gtest.h>

#include <chrono>
#include <vector>

namespace sitelog::consensus {
namespace {

using namespace std::chrono_literals;

class FlushPacerTest : public testing::Test {
 protected:
  // Commits one frame every 10 ms for a second. A member with a longer delay flushes after the commit.
  void commit_frames(const std::vector<Duration>& flush_delays, Duration commit_delay) {
    for (int count = 0; count < 100; ++count, now_ += 10ms) {
      const Lsn previous_lsn = end_lsn_;
      end_lsn_ = end_lsn_ + 100;
      pacer_.record_append(end_lsn_, now_);
      for (std::size_t index = 0; index < flush_delays.size(); ++index) {
        pacer_.record_flush(index, previous_lsn, now_);
        if (flush_delays[index] <= commit_delay)
          pacer_.record_flush(index, end_lsn_, now_ + flush_delays[index]);
      }
      pacer_.record_commit(previous_lsn, now_);
      pacer_.record_commit(end_lsn_, now_ + commit_delay);
    }
  }

  FlushPacer pacer_{3, 2ms};
  TimePoint now_;
  Lsn end_lsn_;
};

TEST_F(FlushPacerTest, OnlyAMemberThatFlushesBeforeTheCommitGetsAnInterval) {
  commit_frames({1ms, 4ms, 5ms}, 4ms);
  EXPECT_EQ(pacer_.get_flush_interval(0), 1500us);
  EXPECT_EQ(pacer_.get_flush_interval(1), 0us);
  EXPECT_EQ(pacer_.get_flush_interval(2), 0us);
}

TEST_F(FlushPacerTest, TheIntervalIsLimited) {
  commit_frames({1ms, 9ms, 9ms}, 9ms);
  EXPECT_EQ(pacer_.get_flush_interval(0), 2ms);
}

TEST_F(FlushPacerTest, TheIntervalEndsWhenCommitsWaitForTheMember) {
  commit_frames({1ms, 4ms, 4ms}, 4ms);
  commit_frames({1ms, 4ms, 4ms}, 1ms);
  EXPECT_EQ(pacer_.get_flush_interval(0), 0us);
}

}  // namespace
}  // namespace sitelog::consensus
