#include "log/end_position.h"

#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class EndPositionTest : public LogFixture {
 protected:
  Position read_position(const std::filesystem::path& directory = "log") {
    const std::uint64_t written_bytes = file_system_.get_written_byte_count();
    const Position position = get_or_throw(read_end_position(file_system_, directory, directory / "owner"));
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

TEST_F(EndPositionTest, StopsAtAnUnreadableBlockButFailsInAnOutage) {
  get_or_throw(open_file("log/owner", env::OpenMode::kCreate)->write(0, "owner"));
  write_frames(40, 1000);
  const SegmentInfo last_segment = log_->list_segments().back();
  file_system_.make_block_unreadable(last_segment.path, 0);
  EXPECT_EQ(read_position(), (Position{Epoch{1}, last_segment.start_lsn}));
  file_system_.make_block_unreadable("log/owner", 0);
  EXPECT_FALSE(read_end_position(file_system_, "log", "log/owner"));
}

}  // namespace
}  // namespace sitelog::log
