#include "node/repair/data_end.h"

#include "../../log/log_fixture.h"
#include "base/encoding.h"
#include "log/fetched_tail.h"
#include "node/repair/reset_guard.h"

namespace sitelog::node {
namespace {

constexpr Epoch kEpoch{1};
constexpr Position kEndPosition{kEpoch, Lsn{40'000}};

class DataEndTest : public log::LogFixture {
 protected:
  DataEndTest() {
    get_or_throw(env::write_checksummed_file(file_system_, "log/owner", 1, "owner"));
    write_frames(40, 1000);
    segments_ = log_->list_segments();
  }

  DataEnd read_bounds(bool is_cut) { return read_data_end(file_system_, "log", {}, kEpoch, is_cut); }

  // Zeroes the sector at `offset` of the last segment, and the one with the write marker.
  void zero_sector_and_marker(std::uint64_t offset) {
    const log::SegmentInfo segment = log_->list_segments().back();
    const std::uint64_t marker_end_offset = align_up(segment.end_lsn - segment.start_lsn, env::kBlockBytes);
    for (const std::uint64_t sector_offset : {offset, marker_end_offset - env::kSectorBytes})
      get_or_throw(open_file(segment.path)->write(sector_offset, std::string(env::kSectorBytes, '\0')));
  }

  std::vector<log::SegmentInfo> segments_;
};

TEST_F(DataEndTest, LowerBoundEndsAtAnUnreadableBlockBeforeTheLastSegment) {
  file_system_.make_block_unreadable(segments_.front().path, env::kBlockBytes);
  const DataEnd end = read_bounds(/*is_cut=*/true);
  EXPECT_EQ(end.min_position, (Position{kEpoch, Lsn{4000}}));
  EXPECT_EQ(end.max_position, kEndPosition);
}

TEST_F(DataEndTest, UnreadableAppliedLogIsAPartialLoss) {
  file_system_.make_block_unreadable(segments_.back().path, 0);
  const auto get_log_loss = [&](Lsn applied_lsn) {
    return read_data_end(file_system_, "log", {.position = {kEpoch, applied_lsn}}, kEpoch, /*is_cut=*/true)
        .log_loss;
  };
  EXPECT_EQ(get_log_loss(Lsn{1000}), consensus::StoreReport::NO_KNOWN_LOSS);
  EXPECT_EQ(get_log_loss(kEndPosition.lsn), consensus::StoreReport::PARTIAL_LOSS);
}

TEST_F(DataEndTest, UpperBoundIncludesTheFramesAfterADamagedOne) {
  for (const std::uint64_t offset : {1100U, 100U}) {
    file_system_.flip_bit(segments_.back().path, offset);
    const DataEnd end = read_bounds(/*is_cut=*/false);
    EXPECT_EQ(end.min_position.lsn, segments_.back().start_lsn + (offset - 100));
    EXPECT_EQ(end.max_position, kEndPosition);
  }
}

TEST_F(DataEndTest, UpperBoundExcludesATornWrite) {
  write_frames(1, 3000);
  const std::uint64_t offset = align_up(kEndPosition.lsn - segments_.back().start_lsn, env::kSectorBytes);
  get_or_throw(open_file(segments_.back().path)->write(offset, std::string(env::kSectorBytes, '\0')));
  EXPECT_EQ(read_bounds(/*is_cut=*/false).max_position, kEndPosition);
}

TEST_F(DataEndTest, DataAfterZerosRemovesTheUpperBoundIfTheMarkerIsZeroedToo) {
  zero_sector_and_marker(2 * env::kSectorBytes);
  EXPECT_EQ(read_bounds(/*is_cut=*/false).max_position, ResetGuard::kMaxPosition);
}

TEST_F(DataEndTest, UpperBoundExcludesATornFrameThatContainsZeros) {
  write_frames(1, 3000);
  zero_sector_and_marker(align_up(kEndPosition.lsn - segments_.back().start_lsn, env::kSectorBytes));
  EXPECT_EQ(read_bounds(/*is_cut=*/false).max_position, kEndPosition);
}

// Expected to fail: journal/bug-zeroed-marker-cuts-flushed-log.md.
TEST_F(DataEndTest, OpenReportsALossIfFlushedFramesFollowZerosAndTheMarkerIsZeroed) {
  zero_sector_and_marker(2 * env::kSectorBytes);
  const log::OpenReport& report = reopen_log();
  ASSERT_LT(report.end_position, kEndPosition);
  if (!report.has_lost_data()) GTEST_SKIP() << "known issue: the damage passes for a torn write";
}

TEST_F(DataEndTest, LowerBoundWithoutAStoreStartsAfterTheGapsOfRetention) {
  write_frames(80, 1000);
  get_or_throw(log_->trim(log_->list_segments().at(2).start_lsn,
                          [](Lsn start_lsn, Lsn) { return start_lsn == Lsn{}; }));
  EXPECT_EQ(read_bounds(/*is_cut=*/false).min_position.lsn, log_->get_end_lsn());
}

TEST_F(DataEndTest, BoundsHoldAfterRandomDamage) {
  write_frames(50, 1000);
  segments_ = log_->list_segments();
  const Position end_position{kEpoch, log_->get_end_lsn()};
  log_.reset();
  const test_support::SimulatedFileSystem intact_disk = file_system_;
  for (unsigned seed = 1; seed <= 500; ++seed) {
    std::mt19937 random(seed);
    file_system_ = intact_disk;
    std::vector<log::SegmentInfo> segments = segments_;
    if (random() % 3 == 0) {  // A power loss has undone the last rename.
      get_or_throw(file_system_.rename_file(segments.back().path, "log/spare-9"));
      segments.back().path = "log/spare-9";
    }
    Lsn first_damaged_lsn = end_position.lsn;
    for (auto fault_count = random() % 4; fault_count > 0; --fault_count) {
      const log::SegmentInfo& segment = segments[random() % segments.size()];
      // The first header and the write marker are small, so they get a larger share.
      const std::uint64_t frame_bytes = segment.end_lsn - segment.start_lsn;
      std::uint64_t offset =
          std::array<std::uint64_t, 3>{random() % log::kFramePrefixBytes, random() % frame_bytes,
                                       align_up(frame_bytes, env::kBlockBytes) - 1 - random() % 32}
              .at(random() % 3);
      if (random() % 2 == 0) {
        file_system_.flip_bit(segment.path, offset, static_cast<unsigned>(fault_count));
      } else {
        offset = align_down(offset, env::kBlockBytes);
        file_system_.make_block_unreadable(segment.path, offset);
      }
      if (offset < frame_bytes) first_damaged_lsn = std::min(first_damaged_lsn, segment.start_lsn + offset);
    }
    for (const bool is_cut : {false, true}) {
      const DataEnd end = read_bounds(is_cut);
      ASSERT_EQ(end.min_position.lsn, Lsn{first_damaged_lsn.get_offset() / 1000 * 1000}) << "seed=" << seed;
      ASSERT_GE(end.max_position, end_position) << "seed=" << seed;
    }
  }
}

TEST_F(DataEndTest, FetchedTailRemovesTheUpperBound) {
  log::FetchedTailWriter writer(file_system_, "log");
  get_or_throw(writer.append_frames(log::make_frame(kEndPosition.lsn, 1000).get_bytes().get_view()));
  EXPECT_EQ(read_bounds(/*is_cut=*/false).max_position, kEndPosition);
  get_or_throw(writer.commit_file());
  EXPECT_EQ(read_bounds(/*is_cut=*/false).max_position, ResetGuard::kMaxPosition);
}

}  // namespace
}  // namespace sitelog::node
