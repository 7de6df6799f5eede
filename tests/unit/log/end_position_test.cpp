#include "log/end_position.h"

#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class EndPositionTest : public LogFixture {
 protected:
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

}  // namespace
}  // namespace sitelog::log
