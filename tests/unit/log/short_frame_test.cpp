// Frames that end in the same sector as a damaged one.
#include "log/end_position.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

using ShortFrameTest = LogFixture;

TEST_F(ShortFrameTest, UpperBoundIncludesAFrameInTheLastSectorOfAZeroedOne) {
  write_frames(1, 1000);
  const Lsn valid_end_lsn = log_->get_end_lsn();
  write_frames(1, 1100);
  write_frames(1, 200);
  const auto file = open_file(log_->list_segments().back().path);
  for (const std::uint64_t offset : {3 * env::kSectorBytes, env::kBlockBytes - env::kSectorBytes})
    get_or_throw(file->write(offset, std::string(env::kSectorBytes, '\0')));
  ASSERT_EQ(get_or_throw(read_end_position(file_system_, "log")).lsn, valid_end_lsn);
  EXPECT_GE(read_max_end_lsn(file_system_, "log", valid_end_lsn).value_or(Lsn::max()), log_->get_end_lsn());
}

}  // namespace
}  // namespace sitelog::log
