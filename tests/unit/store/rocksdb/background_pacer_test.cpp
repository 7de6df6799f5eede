#include "store/rocksdb/background_pacer.h"

#include <gtest/gtest.h>

namespace sitelog::store {
namespace {

using namespace std::chrono_literals;

class BackgroundPacerTest : public testing::Test {
 protected:
  // Returns the rate, in MiB/s, of a job that takes no time except to sleep.
  double measure_job_rate(KeySpace space) {
    BackgroundPacer::Job job(pacer_, space, now_);
    return 1 / to_seconds(job.add_progress(kMiB, now_));
  }

  const std::shared_ptr<BackgroundPacer> pacer_ = std::make_shared<BackgroundPacer>();
  TimePoint now_ = TimePoint{} + 1h;
};

TEST_F(BackgroundPacerTest, JobRateFollowsTheWriteRateOfItsSpace) {
  for (int index = 0; index < 600; ++index) pacer_->record_write(KeySpace::kAccount, kMiB, now_ += 100ms);
  EXPECT_NEAR(measure_job_rate(KeySpace::kAccount), 40, 1);
  EXPECT_NEAR(measure_job_rate(KeySpace::kTransfer), 16, 0.1);
  now_ += 1min;
  EXPECT_NEAR(measure_job_rate(KeySpace::kAccount), 16, 0.1);
}

TEST_F(BackgroundPacerTest, WorkTimeShortensTheSleepButAStallAllowsNoLongBurst) {
  BackgroundPacer::Job job(pacer_, KeySpace::kAccount, now_);
  EXPECT_EQ(job.add_progress(16 * kMiB, now_ + 20ms), 980ms);
  EXPECT_EQ(job.add_progress(16 * kMiB, now_ + 1min), 950ms);
}

TEST_F(BackgroundPacerTest, RunningJobStopsSleepingOnceItsSpaceIsUnpaced) {
  BackgroundPacer::Job job(pacer_, KeySpace::kAccount, now_);
  now_ += job.add_progress(kMiB, now_);
  pacer_->set_paced(KeySpace::kAccount, false);
  EXPECT_EQ(job.add_progress(kGiB, now_), 0s);
  pacer_->set_paced(KeySpace::kAccount, true);
  EXPECT_EQ(job.add_progress(16 * kMiB, now_), 1s);
}

TEST_F(BackgroundPacerTest, LongJobEndsAtFullSpeed) {
  BackgroundPacer::Job job(pacer_, KeySpace::kTransfer, now_);
  EXPECT_EQ(job.add_progress(kGiB, now_ + BackgroundPacer::kMaxPacedDuration), 0s);
}

}  // namespace
}  // namespace sitelog::store
