// Repairs of the range between the end LSN and the maximum end LSN.
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class FaultyRangeTest : public LogFixture {
 protected:
  FaultyRangeTest() { write_frames(70, 1000); }

  void expect_whole_log() {
    EXPECT_FALSE(log_->has_faulty_range());
    file_system_.lose_power();
    EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
    expect_log_range(0, appended_bytes_.size());
    for (const std::string& name : get_or_throw(file_system_.list_directory("log")))
      EXPECT_TRUE(name == "salt" || parse_segment_name(name)) << name;
  }
};

TEST_F(FaultyRangeTest, PeersSendOnlyTheDamagedFrames) {
  file_system_.flip_bit(get_path(), 5500);
  file_system_.flip_bit(get_path(), 31'999);
  file_system_.flip_bit(get_path(64'000), 5010);
  reopen_log();
  EXPECT_EQ(repair_faulty_range(), 3);
  expect_whole_log();
}

TEST_F(FaultyRangeTest, MissingSegmentIsFetched) {
  get_or_throw(file_system_.remove_file(get_path(32'000)));
  reopen_log();
  EXPECT_EQ(repair_faulty_range(), 32);
  expect_whole_log();
}

// Catches: keep_end_of_last_segment
TEST_F(FaultyRangeTest, RepairContinuesBeyondTheNamedEndOfACopiedLastSegment) {
  log_.reset();
  get_or_throw(file_system_.remove_file(get_path(64'000)));
  zero_range(7500, 32 * kKiB - 7500, /*segment_offset=*/32'000);
  get_or_throw(
      file_system_.rename_file(get_path(32'000), "log/" + format_segment_name({Lsn{32'000}, Lsn{40'000}})));
  get_or_throw(save_max_end_lsn(file_system_, "log", Lsn::max()));
  reopen_log();
  ASSERT_EQ(log_->get_max_end_lsn(), Lsn::max());
  EXPECT_EQ(repair_faulty_range(), 31);
  ASSERT_TRUE(log_->read_frames(Lsn{40'000}, kKiB));
  expect_log_range(0, appended_bytes_.size());
  file_system_.lose_power();
  reopen_log();
  expect_log_range(0, appended_bytes_.size());
}

TEST_F(FaultyRangeTest, FramesAndBytesBeyondDamageAreReadable) {
  file_system_.flip_bit(get_path(), 5500);
  file_system_.make_block_unreadable(get_path(), 9000);
  reopen_log();
  EXPECT_TRUE(log_->read_intact_frames(Lsn{5000}, kMiB, accept_any_frame).empty());
  EXPECT_EQ(join_frames(log_->read_intact_frames(Lsn{6000}, kMiB, accept_any_frame)),
            appended_bytes_.substr(6000, 2000));
  EXPECT_EQ(get_or_throw(log_->read_stored_range(Lsn{6100}, kMiB)).get_view(),
            appended_bytes_.substr(6100, 8192 - 6100));
  EXPECT_EQ(get_or_throw(log_->read_stored_range(Lsn{69'000}, kMiB)).get_view(),
            appended_bytes_.substr(69'000));
  EXPECT_FALSE(log_->read_stored_range(Lsn{8192}, kMiB));
  EXPECT_FALSE(log_->read_frames(Lsn{6000}, kMiB));
}

// Catches: overwrite_unreadable_block
TEST_F(FaultyRangeTest, RepairKeepsTheOtherFramesOfAnUnreadableBlock) {
  for (const std::uint64_t offset : {0, 9000}) {
    file_system_.make_block_unreadable(get_path(), offset);
    reopen_log();
    log_->append(get_appended_frame(log_->get_end_lsn()));
    EXPECT_EQ(get_or_throw(log_->flush()).flushed_lsn, log_->get_end_lsn());
    file_system_.lose_power();
    file_system_.end_read_errors();
    reopen_log();
    const Lsn lsn = log_->get_end_lsn();
    EXPECT_EQ(get_or_throw(log_->read_stored_range(lsn, 3000)).get_view(),
              appended_bytes_.substr(lsn.get_offset(), 3000));
    EXPECT_EQ(repair_faulty_range(), 0);
    expect_whole_log();
  }
}

TEST_F(FaultyRangeTest, RepairPassesABlockThatStaysUnreadable) {
  file_system_.make_block_unreadable(get_path(), 9000);
  file_system_.make_block_unreadable(get_path(), 21'000);
  reopen_log();
  EXPECT_EQ(repair_faulty_range(), 10);
  expect_whole_log();
}

TEST_F(FaultyRangeTest, RepairWritesANewSegmentThatIsUnreadableToo) {
  file_system_.make_block_unreadable(get_path(), 9000);
  reopen_log();
  get_or_throw(log_->prepare_segment(/*max_spare_count=*/1));
  for (const std::string& name : get_or_throw(file_system_.list_directory("log"))) {
    if (name != "salt" && !parse_segment_name(name)) file_system_.make_block_unreadable("log/" + name, 0);
  }
  log_->append(get_appended_frame(log_->get_end_lsn()));
  EXPECT_EQ(get_or_throw(log_->flush()).flushed_lsn, Lsn{9000});
  repair_faulty_range();
  expect_whole_log();
}

// Catches: rewrite_misread_bytes
TEST_F(FaultyRangeTest, RepairDoesNotWriteBackAMisread) {
  file_system_.flip_bit(get_path(), 4500);
  reopen_log();
  file_system_.schedule_misreads(get_path(), 5500, /*read_count=*/1);
  log_->append(get_appended_frame(Lsn{4000}));
  get_or_throw(log_->flush());
  EXPECT_EQ(repair_faulty_range(), 0);
  expect_whole_log();
}

TEST_F(FaultyRangeTest, ReadErrorThatEndsNeedsNoPeerAndSavesNoBound) {
  for (std::uint64_t offset = 0; offset < options_.segment_bytes; offset += env::kBlockBytes)
    file_system_.make_block_unreadable(get_path(64'000), offset);
  file_system_.schedule_misreads(get_path(), 5500, /*read_count=*/100);
  reopen_log();
  get_or_throw(log_->flush());
  EXPECT_EQ(log_->get_end_lsn(), Lsn{5000});
  EXPECT_GT(log_->get_max_end_lsn(), Lsn{70'000});
  EXPECT_EQ(file_system_.has_file("log/max-end-lsn"), false);
  file_system_.end_read_errors();
  EXPECT_EQ(repair_faulty_range(), 0);
  expect_whole_log();
}

TEST_F(FaultyRangeTest, MarkerOfAReplacedSegmentLowersTheBoundOnceItIsReadable) {
  for (std::uint64_t offset = 0; offset < options_.segment_bytes; offset += env::kBlockBytes)
    file_system_.make_block_unreadable(get_path(64'000), offset);
  reopen_log();
  log_->append(get_appended_frame(Lsn{64'000}));
  get_or_throw(log_->flush());
  file_system_.lose_power();
  reopen_log();
  append_local_frames(*log_);
  EXPECT_GT(log_->get_max_end_lsn(), Lsn{70'000});
  file_system_.end_read_errors();
  EXPECT_EQ(repair_faulty_range(), 0);
  expect_whole_log();
}

// Catches: trust_marker_after_repair
TEST_F(FaultyRangeTest, HiddenMarkerDoesNotBoundTheFramesThatARepairHasAdded) {
  for (std::uint64_t offset = 0; offset < options_.segment_bytes; offset += env::kBlockBytes)
    file_system_.make_block_unreadable(get_path(64'000), offset);
  reopen_log();
  write_frames(7, 1000);
  ASSERT_TRUE(log_->has_faulty_range());
  const SegmentInfo segment = log_->find_segment(Lsn{70'500}).value();
  file_system_.lose_power();
  file_system_.end_read_errors();
  file_system_.flip_bit(segment.path, Lsn{70'500} - segment.start_lsn);
  reopen_log();
  append_local_frames(*log_);
  EXPECT_EQ(log_->get_end_lsn(), Lsn{70'000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{71'000});
}

// Catches: repair_without_saving_bound
TEST_F(FaultyRangeTest, BoundSurvivesARepairThatHidesItsEvidence) {
  file_system_.make_block_unreadable(get_path(64'000), 0);
  reopen_log();
  log_->append(get_appended_frame(Lsn{64'000}));
  get_or_throw(log_->flush());
  file_system_.lose_power();
  reopen_log();
  EXPECT_EQ(log_->get_end_lsn(), Lsn{65'000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{70'000});
}

// Catches: verify_void_frame_after_repair
TEST_F(FaultyRangeTest, VoidFramesAfterARepairedOneAreNotVerified) {
  file_system_.flip_bit(get_path(), 5500);
  reopen_log();
  write_frames(1, 1000, Epoch{2});
  append_local_frames(*log_, [](const Frame& frame) { return frame.get_epoch() == Epoch{2}; });
  EXPECT_EQ(log_->get_end_lsn(), Lsn{6000});
  EXPECT_EQ(reopen_log().end_position, (Position{Epoch{2}, Lsn{6000}}));
  // These frames end inside the void ones, and cross their segments' boundaries.
  write_frames(50, 1300, Epoch{2});
  expect_whole_log();
}

TEST_F(FaultyRangeTest, ChangedBoundIsDurableAfterAFlush) {
  reopen_log();
  log_->raise_max_end_lsn(Lsn{80'000});
  get_or_throw(log_->flush());
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{80'000});
  log_->lower_max_end_lsn(Lsn{75'000});
  get_or_throw(log_->flush());
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{75'000});
  log_->lower_max_end_lsn(Lsn{1000});
  get_or_throw(log_->flush());
  expect_whole_log();
}

TEST_F(FaultyRangeTest, TruncationInTheRangeKeepsOnlyItsStart) {
  file_system_.flip_bit(get_path(), 5500);
  reopen_log();
  get_or_throw(log_->truncate(Lsn{40'000}));
  appended_bytes_.resize(40'000);
  file_system_.lose_power();
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{40'000});
  log_->append(get_appended_frame(Lsn{5000}));
  get_or_throw(log_->flush());
  EXPECT_EQ(reopen_log().end_position.lsn, Lsn{40'000});
  get_or_throw(log_->flush());
  expect_whole_log();
}

TEST_F(FaultyRangeTest, RepairOfOlderDamageKeepsTheRange) {
  file_system_.make_block_unreadable(get_path(), 9000);
  EXPECT_EQ(reopen_log(Lsn{10'000}).end_position.lsn, Lsn{10'000});
  get_or_throw(
      log_->repair_frames(std::vector{get_appended_frame(Lsn{8000}), get_appended_frame(Lsn{9000})}));
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{70'000});
  file_system_.end_read_errors();
  EXPECT_EQ(repair_faulty_range(), 0);
  expect_whole_log();
}

TEST_F(FaultyRangeTest, RangeWithoutABoundStillStartsNewSegments) {
  reopen_log();
  log_->raise_max_end_lsn(Lsn::max());
  write_frames(100, 1000);
  for (const SegmentInfo& segment : log_->list_segments())
    EXPECT_LE(segment.end_lsn - segment.start_lsn, options_.segment_bytes + 1000);
  log_->lower_max_end_lsn(log_->get_end_lsn());
  get_or_throw(log_->flush());
  expect_whole_log();
}

// A peer has exactly the frames that the first open finds damaged. So the repair fails if it harms any other.
TEST_F(FaultyRangeTest, PowerLossesDuringARepairLoseNoFrameAndNeverLowerTheBound) {
  const std::vector<SegmentInfo> segments = log_->list_segments();
  log_.reset();
  const SimulatedFileSystem original = file_system_;
  unsigned crash_count = 0;
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    std::mt19937_64 random(seed);
    log_.reset();
    file_system_ = original;
    std::set<std::uint64_t> peer_frame_indexes;
    for (std::uint64_t fault_count = 1 + random() % 4; fault_count > 0; --fault_count) {
      const SegmentInfo& segment = segments[random() % segments.size()];
      const std::uint64_t offset = random() % (segment.end_lsn - segment.start_lsn);
      const std::size_t byte_count = std::array<std::size_t, 3>{512, 4096, 4096}.at(random() % 3);
      const std::uint64_t first_offset = align_down(offset, byte_count);
      if (byte_count == env::kBlockBytes && random() % 2 == 0) {
        file_system_.make_block_unreadable(segment.path, offset);
      } else {
        zero_range(first_offset, byte_count, segment.start_lsn.get_offset());
      }
      for (std::uint64_t index = 0; index < byte_count; ++index)
        peer_frame_indexes.insert((segment.start_lsn + first_offset + index).get_offset() / 1000);
    }
    Lsn flushed_lsn;
    for (bool is_complete = false; !is_complete && !HasFailure();) {
      const std::uint64_t operation_count = random() % 40;
      random() % 3 == 0 ? file_system_.schedule_process_crash(operation_count)
                        : file_system_.schedule_power_loss(operation_count);
      try {
        reopen_log();
        ASSERT_GE(log_->get_end_lsn(), flushed_lsn);
        ASSERT_GE(log_->get_max_end_lsn(), Lsn{70'000});
        for (append_local_frames(*log_); log_->get_end_lsn() < Lsn{70'000}; append_local_frames(*log_)) {
          ASSERT_TRUE(peer_frame_indexes.contains(log_->get_end_lsn().get_offset() / 1000));
          log_->append(get_appended_frame(log_->get_end_lsn()));
          if (random() % 2 == 0) flushed_lsn = get_or_throw(log_->flush()).flushed_lsn;
        }
        log_->lower_max_end_lsn(Lsn{70'000});
        is_complete = log_->flush().has_value();
      } catch (const SimulatedCrash&) {
        ++crash_count;
      }
    }
    file_system_.cancel_scheduled_faults();
    EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
    expect_log_range(0, 70'000);
  }
  EXPECT_GT(crash_count, 500) << "the schedules no longer reach their faults";
}

}  // namespace
}  // namespace sitelog::log
