#include "log/end_position.h"

#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class EndPositionTest : public LogFixture {
 protected:
  void write_probe_file() {
    get_or_throw(env::write_checksummed_file(file_system_, "log/owner", 1, "owner"));
  }

  Position read_position(const std::filesystem::path& directory = "log") {
    const std::uint64_t written_bytes = file_system_.get_written_byte_count();
    const Position position = get_or_throw(read_end_position(file_system_, directory));
    EXPECT_EQ(file_system_.get_written_byte_count(), written_bytes);
    return position;
  }
};

TEST_F(EndPositionTest, EmptyOrMissingLogEndsAtZero) {
  EXPECT_EQ(read_position(), Position{});
  EXPECT_EQ(read_position("missing"), Position{});
}

TEST_F(EndPositionTest, FindsTheLastFrameInASegmentOrASpare) {
  write_frames(40, 1000);
  write_frames(1, 1000, Epoch{2});
  const Position expected_position{Epoch{2}, Lsn{41'000}};
  EXPECT_EQ(read_position(), expected_position);
  get_or_throw(file_system_.rename_file(log_->list_segments().back().path, "log/spare-9"));
  EXPECT_EQ(read_position(), expected_position);
}

TEST_F(EndPositionTest, FailsAtAnUnreadableBlockInsteadOfReturningALowerEnd) {
  write_frames(40, 1000);
  file_system_.make_block_unreadable(log_->list_segments().back().path, 0);
  EXPECT_FALSE(read_end_position(file_system_, "log"));
}

TEST_F(EndPositionTest, WriteMarkerBoundsTheEndUnlessItIsUnreadable) {
  write_probe_file();
  write_frames(40, 1000);
  const auto segment = log_->list_segments().back();
  ASSERT_GT(Lsn{40'000} - segment.start_lsn, env::kBlockBytes);
  file_system_.make_block_unreadable(segment.path, 0);
  EXPECT_EQ(read_max_end_lsn(file_system_, "log"), Lsn{40'000});
  file_system_.make_block_unreadable(segment.path, Lsn{40'000} - segment.start_lsn);
  EXPECT_EQ(read_max_end_lsn(file_system_, "log"), std::nullopt);
}

TEST_F(EndPositionTest, UnreadableSpareLeavesTheEndWithoutAnUpperBound) {
  write_probe_file();
  write_frames(40, 1000);
  get_or_throw(file_system_.rename_file(log_->list_segments().back().path, "log/spare-9"));
  EXPECT_EQ(read_max_end_lsn(file_system_, "log"), Lsn{40'000});
  file_system_.make_block_unreadable("log/spare-9", 0);
  EXPECT_EQ(read_max_end_lsn(file_system_, "log"), std::nullopt);
}

TEST_F(EndPositionTest, IntactLogEndsAtTheFirstUnreadableBlockFromTheAppliedSegmentOn) {
  write_probe_file();
  write_frames(40, 1000);
  const auto segments = log_->list_segments();
  ASSERT_GT(segments.size(), 1);
  EXPECT_EQ(read_intact_end_position(file_system_, "log", Lsn{}).lsn, Lsn{40'000});
  file_system_.make_block_unreadable(segments.front().path, env::kBlockBytes);
  EXPECT_EQ(read_intact_end_position(file_system_, "log", Lsn{}).lsn, Lsn{4000});
  EXPECT_EQ(read_intact_end_position(file_system_, "log", segments[1].start_lsn).lsn, Lsn{40'000});
}

}  // namespace
}  // namespace sitelog::log
