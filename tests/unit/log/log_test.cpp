#include "log_fixture.h"

namespace sitelog::log {
namespace {

// With kSmallOptions, a segment holds 32 frames of 1000 bytes.
using LogTest = LogFixture;

TEST_F(LogTest, AppendTouchesNoFileAndUnflushedFramesAreReadable) {
  const std::uint64_t operation_count = file_system_.get_operation_count();
  for (int index = 0; index < 50; ++index) append_frame(1000);
  EXPECT_EQ(file_system_.get_operation_count(), operation_count);
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{});
  expect_log_range(0, 50'000);
  EXPECT_EQ(get_or_throw(log_->flush()).flushed_lsn, Lsn{50'000});
  expect_log_range(0, 50'000);
}

TEST_F(LogTest, CacheIsBoundedAndHonorsMaxBytes) {
  options_.cache_bytes = 3000;
  reopen_log();
  write_frames(10, 1000);
  EXPECT_TRUE(log_->read_cached_frames(Lsn{6000}, kMiB).empty());
  EXPECT_TRUE(log_->read_cached_frames(Lsn{7001}, kMiB).empty());
  EXPECT_EQ(log_->read_cached_frames(Lsn{7000}, kMiB).size(), 3);
  for (const Lsn lsn : {Lsn{0}, Lsn{7000}}) {
    EXPECT_EQ(get_or_throw(log_->read_frames(lsn, 2999)).size(), 2);
    EXPECT_EQ(get_or_throw(log_->read_frames(lsn, 1)).size(), 1);
  }
}

TEST_F(LogTest, StoresFrameLargerThanSegmentAndWrite) {
  write_frames(1, 100);
  write_frames(2, 100'000);
  write_frames(1, 100);
  file_system_.lose_power();
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 200'200);
}

TEST_F(LogTest, SegmentChangeWithPreparedSegmentAddsOnlyADurableRename) {
  write_frames(32, 1000);
  get_or_throw(log_->prepare_segment());
  const std::uint64_t operation_count = file_system_.get_operation_count();
  write_frames(1, 1000);
  EXPECT_EQ(log_->list_segments().size(), 2);
  EXPECT_EQ(file_system_.get_operation_count() - operation_count, 4);  // Rename, write and two syncs.
}

TEST_F(LogTest, PrewritesZerosOnlyWhileWritesAreSmall) {
  options_ = {.segment_bytes = 32 * kMiB};
  reopen_log();
  const auto measure_write_amplification = [&](std::size_t frame_bytes) {
    write_frames(20, frame_bytes);  // Lets the moving average settle.
    const std::uint64_t byte_count = file_system_.get_written_byte_count();
    write_frames(64, frame_bytes);
    return static_cast<double>(file_system_.get_written_byte_count() - byte_count) /
           (64.0 * static_cast<double>(frame_bytes));
  };
  EXPECT_LT(measure_write_amplification(128 * kKiB), 1.1);
  EXPECT_NEAR(measure_write_amplification(16 * kKiB), 2.2, 0.3);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, appended_bytes_.size());
}

TEST_F(LogTest, PrewritesNothingUnlessTheFlushPermitsIt) {
  options_ = {.segment_bytes = 16 * kMiB};
  reopen_log();
  ASSERT_TRUE(log_->flush(/*may_prewrite=*/false));
  const std::uint64_t byte_count = file_system_.get_written_byte_count();
  FrameBuilder builder;
  builder.start_frame(Lsn{}, 0);
  builder.append_record(std::string(512 * kKiB, 'x'));
  log_->append(builder.seal({.epoch = Epoch{1}}));
  ASSERT_TRUE(log_->flush(/*may_prewrite=*/false));
  EXPECT_EQ(file_system_.get_written_byte_count() - byte_count, 512 * kKiB + env::kBlockBytes);
}

TEST_F(LogTest, FindsFrameAroundAnyLsn) {
  options_.segment_bytes = kMiB;
  reopen_log();
  write_frames(2500, 1000);
  reopen_log(Lsn{2'500'000});
  for (std::uint64_t offset = 2'499'999; offset > 7919; offset -= 7919) {
    EXPECT_EQ(get_or_throw(log_->find_frame(Lsn{offset})).get_lsn(), Lsn{offset / 1000 * 1000});
  }
  const std::uint64_t read_byte_count = file_system_.get_read_byte_count();
  EXPECT_TRUE(log_->find_frame(Lsn{1'000'000}));
  EXPECT_LT(file_system_.get_read_byte_count() - read_byte_count, 256 * kKiB);
  EXPECT_FALSE(log_->find_frame(Lsn{2'500'000}));
  EXPECT_FALSE(log_->find_frame(Lsn::max()));
  EXPECT_FALSE(log_->read_frames(Lsn{1}, kMiB));
  EXPECT_FALSE(log_->read_bytes(Lsn{2'499'999}, 2));
  EXPECT_FALSE(log_->read_bytes(Lsn{5}, ~std::size_t{0}));
}

TEST_F(LogTest, IgnoresFrameEmbeddedInPayload) {
  const Frame forged_frame = make_frame(Lsn{kMinFrameBytes}, 200);
  log_->append(make_frame_with_record(Lsn{}, forged_frame.get_bytes().get_view()));
  get_or_throw(log_->flush());
  EXPECT_EQ(get_or_throw(log_->find_frame(forged_frame.get_lsn())).get_lsn(), Lsn{});
}

TEST_F(LogTest, ReadReportsDamageBelowScanStart) {
  write_frames(100, 1000);
  file_system_.flip_bit(log_->list_segments().front().path, 2500);
  EXPECT_EQ(reopen_log(Lsn{100'000}).condition, LogCondition::kClean);
  EXPECT_EQ(get_or_throw(log_->read_frames(Lsn{}, kMiB)).size(), 2);
  EXPECT_THAT(get_error_message(log_->read_frames(Lsn{2000}, kMiB)), HasSubstr("checksum"));
  EXPECT_FALSE(log_->compute_digest(Lsn{}, Lsn{100'000}));
}

TEST_F(LogTest, TruncateIsDurableAndLowersTheFlushedLsn) {
  write_frames(100, 1000);
  const FlushCompletion completion = get_or_throw(log_->flush());
  get_or_throw(log_->truncate(Lsn{100'000}));
  EXPECT_THAT(get_error_message(log_->truncate(Lsn{1500})), HasSubstr("inside the frame"));
  EXPECT_EQ(log_->get_flushed_lsn(), completion.flushed_lsn);

  get_or_throw(log_->truncate(Lsn{10'000}));
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{10'000});
  write_frames(1, 1000, Epoch{2});  // The old frame at 11,000 would fit after this one.
  file_system_.lose_power();
  EXPECT_EQ(reopen_log().end_position, (Position{Epoch{2}, Lsn{11'000}}));
  expect_log_range(0, 11'000);
}

TEST_F(LogTest, TruncateForgetsFrameBoundaries) {
  options_.segment_bytes = kMiB;
  reopen_log();
  write_frames(300, 1000);
  get_or_throw(log_->truncate(Lsn{1000}));
  write_frames(300, 999, Epoch{2});
  EXPECT_EQ(get_or_throw(log_->find_frame(Lsn{1000 + 280 * 999 + 5})).get_lsn(), Lsn{1000 + 280 * 999});
}

TEST_F(LogTest, FullDiskIsRetryableAndAllowsRestart) {
  write_frames(32, 1000);
  file_system_.set_disk_full(true);
  append_frame(1000);
  EXPECT_THAT(get_error_message(log_->flush()), HasSubstr("No space"));
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{32'000});
  file_system_.set_disk_full(false);
  EXPECT_EQ(get_or_throw(log_->flush()).flushed_lsn, Lsn{33'000});

  file_system_.set_disk_full(true);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 33'000);
}

TEST_F(LogTest, FailedSyncEndsProcessWithoutAdvancing) {
  append_frame(1000);
  file_system_.fail_next_sync();
  EXPECT_THROW((void)log_->flush(), SimulatedCrash);
  EXPECT_EQ(log_->get_flushed_lsn(), Lsn{});
}

TEST_F(LogTest, TrimKeepsSelectedSegmentsReadableAcrossRestart) {
  write_frames(150, 1000);
  get_or_throw(
      log_->trim(Lsn{100'000}, [](Lsn start_lsn, Lsn /*end_lsn*/) { return start_lsn == Lsn{32'000}; }));
  for (int run = 0; run < 2; ++run) {
    expect_log_range(96'000, 150'000);
    EXPECT_EQ(log_->list_segments().front().end_lsn, Lsn{64'000});
    EXPECT_EQ(get_or_throw(log_->read_bytes(Lsn{63'100}, 900)).get_view(),
              appended_bytes_.substr(63'100, 900));
    EXPECT_THAT(get_error_message(log_->read_bytes(Lsn{64'000}, 1)), HasSubstr("trimmed"));
    EXPECT_THAT(get_error_message(log_->truncate(Lsn{33'000})), HasSubstr("below start_lsn"));
    file_system_.lose_power();
    EXPECT_EQ(reopen_log(Lsn{100'000}).condition, LogCondition::kClean);
  }
  get_or_throw(log_->trim(Lsn::max()));
  EXPECT_EQ(log_->list_segments().size(), 1);
  expect_log_range(128'000, 150'000);
}

TEST_F(LogTest, TrimContinuesAfterAKeptSegmentWhoseFileIsLost) {
  write_frames(150, 1000);
  get_or_throw(file_system_.remove_file(log_->find_segment(Lsn{32'000}).value().path));
  get_or_throw(
      log_->trim(Lsn{100'000}, [](Lsn start_lsn, Lsn /*end_lsn*/) { return start_lsn == Lsn{32'000}; }));
  reopen_log(Lsn{100'000});
  expect_log_range(96'000, 150'000);
  EXPECT_EQ(log_->list_segments().front().end_lsn, Lsn{64'000});
  EXPECT_FALSE(log_->verify_frames(Lsn{32'000}, 1));
}

TEST_F(LogTest, ListsTheEmptySegmentOfALogTruncatedAtItsStart) {
  write_frames(100, 1000);
  get_or_throw(log_->trim(Lsn{64'000}));
  get_or_throw(log_->truncate(Lsn{64'000}));
  const std::vector<SegmentInfo> segments = log_->list_segments();
  ASSERT_EQ(segments.size(), 1);
  EXPECT_EQ(segments.front().start_lsn, Lsn{64'000});
  EXPECT_EQ(segments.front().end_lsn, Lsn{64'000});
}

TEST_F(LogTest, PinBlocksTrim) {
  write_frames(100, 1000);
  Log::Pin pin = log_->pin_segments();
  get_or_throw(log_->trim(Lsn{64'000}));
  expect_log_range(0, 100'000);
  pin.reset();
  get_or_throw(log_->trim(Lsn{64'000}));
  expect_log_range(64'000, 100'000);
}

TEST_F(LogTest, OpensCopiedSegmentsCutAtFrameBoundary) {
  write_frames(150, 1000);
  get_or_throw(log_->trim(Lsn{64'000}, [](Lsn start_lsn, Lsn /*end_lsn*/) { return start_lsn == Lsn{}; }));
  constexpr Lsn kCutLsn{101'000};
  get_or_throw(file_system_.create_directory("copy"));
  for (const SegmentInfo& segment : log_->list_segments()) {
    if (segment.start_lsn >= kCutLsn) break;
    const auto bytes =
        open_file(segment.path)->read(0, std::min(segment.end_lsn, kCutLsn) - segment.start_lsn);
    get_or_throw(
        open_file("copy" / segment.path.filename(), env::OpenMode::kCreate)->write(0, bytes->get_view()));
  }
  log_ = get_or_throw(Log::open(file_system_, "copy", options_, kCutLsn));
  EXPECT_EQ(log_->get_open_report().condition, LogCondition::kClean);
  EXPECT_EQ(log_->get_open_report().end_position, (Position{Epoch{1}, kCutLsn}));
  EXPECT_TRUE(log_->read_bytes(Lsn{100}, 100));
  write_frames(40, 1000, Epoch{2});
  expect_log_range(64'000, 141'000);
}

TEST_F(LogTest, DigestDependsOnContentAndNotOnSegments) {
  write_frames(100, 1000);
  const auto replica = get_or_throw(Log::open(file_system_, "replica", {.segment_bytes = 5000}, Lsn{}));
  for (Lsn lsn; lsn < Lsn{100'000}; lsn = lsn + 1000) {
    replica->append(make_frame(lsn, 1000, lsn == Lsn{90'000} ? Epoch{2} : Epoch{1}));
    if (lsn < Lsn{50'000}) get_or_throw(replica->flush());
  }
  const auto compute_digest = [](const Log& log, std::uint64_t to_offset) {
    return get_or_throw(log.compute_digest(Lsn{1500}, Lsn{to_offset}));
  };
  EXPECT_EQ(compute_digest(*log_, 90'000), compute_digest(*replica, 90'000));
  EXPECT_NE(compute_digest(*log_, 90'000), compute_digest(*log_, 89'999));
  EXPECT_NE(compute_digest(*log_, 100'000), compute_digest(*replica, 100'000));
  EXPECT_FALSE(log_->compute_digest(Lsn{}, Lsn{100'001}));
}

TEST_F(LogTest, ManySegmentsNeedFewDescriptorsAndLittleReadingAtOpen) {
  constexpr std::size_t kSegmentCount = 20'000;
  options_.segment_bytes = 100;
  reopen_log();
  write_frames(kSegmentCount, 100);
  const std::uint64_t read_byte_count = file_system_.get_read_byte_count();
  reopen_log(log_->get_end_lsn());
  EXPECT_LT(file_system_.get_read_byte_count() - read_byte_count, 4 * env::kBlockBytes);
  EXPECT_EQ(log_->list_segments().size(), kSegmentCount);
  expect_log_range(0, kSegmentCount * 100);
  EXPECT_LE(file_system_.get_open_file_count(), options_.max_open_segment_count + 1);
}

TEST_F(LogTest, BacklogFillsASmallSegmentWithOneWrite) {
  options_.max_write_bytes = 2 * options_.segment_bytes;
  reopen_log();
  get_or_throw(log_->flush());
  for (int index = 0; index < 320; ++index) append_frame(1000);
  std::size_t write_count = 0;
  const std::function<void()> count_write = [&] {
    ++write_count;
    file_system_.intercept_next_write(count_write);
  };
  file_system_.intercept_next_write(count_write);
  get_or_throw(log_->flush());
  file_system_.intercept_next_write({});
  EXPECT_EQ(log_->list_segments().size(), 10);
  EXPECT_EQ(write_count, 10);
  expect_log_range(0, 320'000);
}

TEST_F(LogTest, RefusesInvalidOptions) {
  EXPECT_THAT(get_error_message(Log::open(file_system_, "other", {.max_write_bytes = 1000}, Lsn{})),
              HasSubstr("max_write_bytes=1000"));
}

}  // namespace
}  // namespace sitelog::log
