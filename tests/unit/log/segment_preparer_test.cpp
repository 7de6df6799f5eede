#include "log/segment_preparer.h"

#include "base/timing.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

TEST(SpareCountTest, CoversOneSecondOfLog) {
  EXPECT_EQ(compute_spare_count(0, 1s, 64 * kMiB), 1);
  EXPECT_EQ(compute_spare_count(8'000'000, 100ms, 64 * kMiB), 2);
  EXPECT_EQ(compute_spare_count(24'000'000, 100ms, 64 * kMiB), 4);
  EXPECT_EQ(compute_spare_count(24'000'000, 100ms, 1 * kGiB), 1);
  EXPECT_EQ(compute_spare_count(24'000'000, 0s, 64 * kMiB), SegmentPreparer::kMaxSpareCount);
}

using SegmentPreparerTest = LogFixture;

TEST_F(SegmentPreparerTest, FastLogChangesSeveralSegmentsWithoutAllocatingAndSurvivesPowerLoss) {
  {
    SegmentPreparer preparer(*log_, /*max_jitter_bytes=*/0);
    write_frames(32, 1000);
    preparer.handle_flush(TimePoint{} + 1ms);
    while (log_->get_spare_segment_count() < SegmentPreparer::kMaxSpareCount)
      std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(log_->get_spare_segment_count(), SegmentPreparer::kMaxSpareCount);
  const std::uint64_t operation_count = file_system_.get_operation_count();
  constexpr int kFrameCount = 32 * SegmentPreparer::kMaxSpareCount;
  for (int index = 0; index < kFrameCount; ++index) write_frames(1, 1000);
  // A write and a sync for each frame, and a rename and a sync of the directory for each segment.
  EXPECT_EQ(file_system_.get_operation_count() - operation_count,
            2 * kFrameCount + 2 * SegmentPreparer::kMaxSpareCount);

  file_system_.lose_power();
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, (32 + kFrameCount) * 1000);
}

TEST_F(SegmentPreparerTest, FailedPreparationsLeaveOneFile) {
  file_system_.set_disk_full(true);
  EXPECT_FALSE(log_->prepare_segment(3));
  const std::size_t file_count = get_or_throw(file_system_.list_directory("log")).size();
  for (int index = 0; index < 5; ++index) EXPECT_FALSE(log_->prepare_segment(3));
  EXPECT_EQ(get_or_throw(file_system_.list_directory("log")).size(), file_count);
  EXPECT_EQ(log_->get_spare_segment_count(), 0);
}

}  // namespace
}  // namespace sitelog::log
