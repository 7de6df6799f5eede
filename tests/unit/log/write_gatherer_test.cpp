#include "log/writer/write_gatherer.h"

#include "env/buffer_pool.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

TEST(WriteGathererTest, PartsAreAlignedAndHoldTheAppendedBytes) {
  constexpr std::size_t kBufferBytes = 1 * kMiB;
  std::mt19937_64 random(1);
  const std::shared_ptr<char> source = env::allocate_aligned(kBufferBytes);
  const std::shared_ptr<char> buffer = env::allocate_aligned(kBufferBytes);
  std::generate_n(source.get(), kBufferBytes, [&] { return static_cast<char>(random()); });
  std::size_t unstaged_part_count = 0;
  for (int index = 0; index < 300; ++index) {
    const std::size_t alignment = index % 2 == 0 ? env::kBlockBytes : 1;
    std::string expected(buffer.get(), index == 0 ? 0 : random() % env::kBlockBytes);
    WriteGatherer gatherer(buffer.get(), expected.size(), alignment);
    for (std::size_t offset = 0, count = 1 + random() % 8; count > 0; --count) {
      if (random() % 2 == 0) offset = align_up(offset, env::kBlockBytes) + expected.size() % env::kBlockBytes;
      if (random() % 4 == 0) offset += random() % 100;
      const std::string_view bytes(source.get() + offset, 1 + random() % (40 * kKiB));
      gatherer.append_bytes(bytes);
      expected += bytes;
      offset += bytes.size();
    }
    std::string written;
    for (const std::string_view part : gatherer.finish(align_up(expected.size(), env::kBlockBytes))) {
      ASSERT_EQ(reinterpret_cast<std::uintptr_t>(part.data()) % alignment, 0);
      ASSERT_EQ(part.size() % env::kBlockBytes, 0);
      unstaged_part_count += part.data() != buffer.get() + written.size() ? 1 : 0;
      written += part;
    }
    ASSERT_EQ(written.size(), align_up(expected.size(), env::kBlockBytes));
    ASSERT_TRUE(written.starts_with(expected)) << "index=" << index;
    const std::size_t last_offset = align_down(expected.size(), env::kBlockBytes);
    ASSERT_TRUE(
        expected.ends_with(std::string_view(buffer.get() + last_offset, expected.size() - last_offset)));
  }
  EXPECT_GT(unstaged_part_count, 300);
}

// The fixture's disk refuses unaligned writes, as a real one does.
using UnstagedWriteTest = LogFixture;

TEST_F(UnstagedWriteTest, FramesAtThePredictedOffsetSurviveSegmentChangesAndAReopen) {
  options_.segment_bytes = 256 * kKiB;
  options_.max_write_bytes = 64 * kKiB;
  reopen_log();
  std::mt19937_64 random(1);
  for (int index = 0; index < 100; ++index) {
    const Frame frame = make_frame(log_->get_end_lsn(), kMinFrameBytes + random() % (100 * kKiB));
    const std::string_view bytes = frame.get_bytes().get_view();
    const std::shared_ptr<char> memory = env::allocate_aligned(env::kBlockBytes + bytes.size());
    char* const address = memory.get() + log_->predict_block_offset(frame.get_lsn());
    std::ranges::copy(bytes, address);
    appended_bytes_ += bytes;
    log_->append(get_or_throw(parse_first_frame(SharedBytes(memory, {address, bytes.size()}))));
    if (random() % 2 == 0) get_or_throw(log_->flush());
  }
  get_or_throw(log_->flush());
  const Lsn end_lsn = log_->get_end_lsn();
  EXPECT_EQ(log_->predict_block_offset(end_lsn),
            (end_lsn - log_->list_segments().back().start_lsn) % env::kBlockBytes);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, appended_bytes_.size());
}

}  // namespace
}  // namespace sitelog::log
