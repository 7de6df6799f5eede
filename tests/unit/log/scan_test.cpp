// One test for each row of the decision table in docs/log-format.md.
#include <map>

#include "log/format/padding.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

constexpr std::uint64_t kNoBound = Lsn::max().get_offset();

class ScanTest : public LogFixture {
 protected:
  void disable_prewrite() {
    options_.prewrite_bytes = 0;
    log_.reset();
    get_or_throw(file_system_.remove_directory("log"));
    reopen_log();
  }

  std::string read_range(std::uint64_t offset, std::size_t byte_count) {
    return std::string(get_or_throw(open_file(get_path())->read(offset, byte_count)).get_view());
  }

  // Flushes `frame_count` frames in one write, of which the sectors at `offsets` keep their old content.
  void tear_write(std::size_t frame_count, const std::vector<std::uint64_t>& offsets) {
    std::map<std::uint64_t, std::string> old_sectors;
    for (const std::uint64_t offset : offsets) old_sectors[offset] = read_range(offset, env::kSectorBytes);
    for (std::size_t index = 0; index < frame_count; ++index) append_frame(1000);
    get_or_throw(log_->flush());
    for (const auto& [offset, bytes] : old_sectors) get_or_throw(open_file(get_path())->write(offset, bytes));
  }

  // Also checks that the open writes nothing, and that the log is clean once a history has ended it.
  void expect_scan(LogCondition condition, std::uint64_t end_offset, std::uint64_t max_end_offset,
                   Lsn scan_from_lsn = {}) {
    const std::uint64_t written_bytes = file_system_.get_written_byte_count();
    const OpenReport report = reopen_log(scan_from_lsn);
    EXPECT_EQ(file_system_.get_written_byte_count(), written_bytes);
    EXPECT_EQ(report.condition, condition) << report.detail;
    EXPECT_EQ(report.end_position.lsn.get_offset(), end_offset);
    EXPECT_EQ(log_->get_max_end_lsn().get_offset(), max_end_offset);
    log_->lower_max_end_lsn(log_->get_end_lsn());
    write_frames(1, 1000, Epoch{9});
    file_system_.lose_power();
    EXPECT_EQ(reopen_log(scan_from_lsn).condition, LogCondition::kClean);
    EXPECT_EQ(log_->get_max_end_lsn().get_offset(), end_offset + 1000);
    if (scan_from_lsn == Lsn{}) expect_log_range(0, end_offset + 1000);
  }
};

TEST_F(ScanTest, MarkerAfterLastFrameIsClean) {
  write_frames(40, 1000);
  write_frames(2, 1000, Epoch{3});
  const OpenReport report = reopen_log(Lsn{42'000});
  EXPECT_EQ(report.end_position, (Position{Epoch{3}, Lsn{42'000}}));
  EXPECT_EQ(report.max_commit_lsn, Lsn{41'000});
  expect_scan(LogCondition::kClean, 42'000, 42'000);
}

TEST_F(ScanTest, MarkerBoundsDamageInAnEarlierWrite) {
  write_frames(3, 1000);
  zero_range(1024, 512);
  expect_scan(LogCondition::kDamaged, 1000, 3000);
}

// Catches: take_zeros_for_pattern
TEST_F(ScanTest, ZeroedSectorInTheLastWriteIsDamage) {
  write_frames(1, 1000);
  tear_write(4, {});
  zero_range(2048, 512);
  expect_scan(LogCondition::kDamaged, 2000, 5000);
}

TEST_F(ScanTest, AnyFlippedBitInLastWriteIsDamage) {
  write_frames(2, 1000);
  log_.reset();
  for (std::uint64_t offset = 1000; offset < 2000; ++offset) {
    SimulatedFileSystem copy = file_system_;
    copy.flip_bit(get_path(), offset, offset % 8);
    const auto log = get_or_throw(Log::open(copy, "log", options_, Lsn{}));
    EXPECT_EQ(log->get_end_lsn(), Lsn{1000}) << "offset=" << offset;
    EXPECT_EQ(log->get_max_end_lsn(), Lsn{2000}) << "offset=" << offset;
  }
}

TEST_F(ScanTest, LastSegmentBoundsDamageInAnEarlierOne) {
  write_frames(40, 1000);
  zero_range(31'232, 512);
  expect_scan(LogCondition::kDamaged, 31'000, 40'000);
}

TEST_F(ScanTest, LastSegmentBoundsAMissingOne) {
  write_frames(70, 1000);
  get_or_throw(file_system_.remove_file(get_path(32'000)));
  expect_scan(LogCondition::kDamaged, 32'000, 70'000);
}

TEST_F(ScanTest, SurvivingMarkerDiscardsTheValidFramesOfATornWrite) {
  write_frames(1, 1000);
  tear_write(4, {3584});
  expect_scan(LogCondition::kTornTail, 1000, 1000);
}

TEST_F(ScanTest, PatternInTheFirstInvalidFrameIsATornWrite) {
  write_frames(1, 1000);
  tear_write(4, {2048});
  expect_scan(LogCondition::kTornTail, 2000, 2000);
}

TEST_F(ScanTest, PatternInALaterFrameBoundsDamage) {
  write_frames(1, 1000);
  tear_write(4, {4096});
  file_system_.flip_bit(get_path(), 1500);
  expect_scan(LogCondition::kDamaged, 1000, 4096 + 8);
}

// Catches: trust_stale_padding
TEST_F(ScanTest, PatternBelowAMarkersFlushedLsnIsALostWrite) {
  write_frames(1, 1000);
  tear_write(4, {2048, 3584});
  write_frames(1, 1000);
  expect_scan(LogCondition::kDamaged, 2000, 6000);
}

TEST_F(ScanTest, PatternOfAnotherAddressOrSaltIsDamage) {
  write_frames(3, 1000);
  std::string sector = read_range(3072, 512);
  get_or_throw(open_file(get_path())->write(2048, sector));
  fill_pattern(sector, Lsn{2560}, Salt{options_.salt + 1});
  get_or_throw(open_file(get_path())->write(2560 - 512, sector));
  get_or_throw(open_file(get_path())->write(2560, read_range(3072, 440)));
  expect_scan(LogCondition::kDamaged, 2000, 3000);
}

TEST_F(ScanTest, PrewriteBoundsAZeroedLastBlockAndMarker) {
  write_frames(6, 1000);
  zero_range(4096, 4096);
  expect_scan(LogCondition::kDamaged, 4000, 8192 + 8);
}

TEST_F(ScanTest, UnwrittenSpaceBoundsAWhollyZeroedEnd) {
  disable_prewrite();
  write_frames(10, 1000);
  zero_range(3000, 12'288 - 3000);
  expect_scan(LogCondition::kDamaged, 3000, 12'288);
}

TEST_F(ScanTest, FrameThatReachesIntoUnwrittenSpaceIsATornWrite) {
  disable_prewrite();
  write_frames(1, 1000);
  tear_write(5, {});
  get_or_throw(open_file(get_path())->truncate(4096));
  get_or_throw(open_file(get_path())->allocate(options_.segment_bytes));
  expect_scan(LogCondition::kTornTail, 4000, 4000);
}

TEST_F(ScanTest, PreallocatedSizeBoundsAFileWithoutUnwrittenSpace) {
  write_frames(3, 1000);
  zero_range(1000, options_.segment_bytes - 1000);
  expect_scan(LogCondition::kDamaged, 1000, options_.segment_bytes);
}

// Catches: trust_cut_segment
TEST_F(ScanTest, FileThatWasCutHasNoBound) {
  write_frames(3, 1000);
  get_or_throw(open_file(get_path())->truncate(2000));
  expect_scan(LogCondition::kDamaged, 2000, kNoBound);
}

TEST_F(ScanTest, CopyThatEndsWithAWholeFrameIsClean) {
  write_frames(3, 1000);
  get_or_throw(open_file(get_path())->truncate(2000));
  get_or_throw(file_system_.remove_file("log/salt"));
  expect_scan(LogCondition::kClean, 2000, 2000);
}

// Catches: take_damaged_salt_for_none
TEST_F(ScanTest, FileThatWasCutHasNoBoundIfTheSaltIsDamaged) {
  write_frames(3, 1000);
  get_or_throw(open_file(get_path())->truncate(2000));
  file_system_.flip_bit("log/salt", 20);
  expect_scan(LogCondition::kDamaged, 2000, kNoBound);
}

// Catches: take_deleted_salt_for_none
TEST_F(ScanTest, FramesWithClaimIdsAreAWholeCopyOnlyWithItsMark) {
  for (int count = 0; count < 3; ++count)
    log_->append(make_frame_with_record(log_->get_end_lsn(), std::string(1000 - kMinFrameBytes, 'x'),
                                        Epoch{1}, /*claim_id=*/5));
  get_or_throw(log_->flush());
  get_or_throw(open_file(get_path())->truncate(2000));
  get_or_throw(file_system_.remove_file("log/salt"));
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn::max());
  get_or_throw(mark_as_copy(file_system_, "log"));
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  get_or_throw(log_->flush());
  EXPECT_EQ(file_system_.has_file("log/whole-copy"), false);
}

TEST_F(ScanTest, LogWithoutSegmentsHasNoBoundIfTheSaltIsDamaged) {
  write_frames(3, 1000);
  get_or_throw(file_system_.remove_file(get_path()));
  file_system_.flip_bit("log/salt", 20);
  EXPECT_EQ(reopen_log().condition, LogCondition::kDamaged);
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn::max());
}

TEST_F(ScanTest, DamagedSaltLeavesOnlyUnwrittenSpaceAsEvidence) {
  disable_prewrite();
  write_frames(3, 1000);
  file_system_.flip_bit("log/salt", 20);
  expect_scan(LogCondition::kDamaged, 3000, 4096);
}

TEST_F(ScanTest, UnreadableBlockIsDamage) {
  write_frames(30, 1000);
  file_system_.make_block_unreadable(get_path(), 10'000);
  expect_scan(LogCondition::kDamaged, 8000, 30'000);
}

TEST_F(ScanTest, MisreadIsRetried) {
  write_frames(30, 1000);
  file_system_.schedule_misreads(get_path(), 10'500, /*read_count=*/3);
  expect_scan(LogCondition::kClean, 30'000, 30'000);
}

TEST_F(ScanTest, FramesUnderSpareNameAreRecovered) {
  write_frames(40, 1000);
  get_or_throw(file_system_.rename_file(get_path(32'000), "log/spare-7"));
  expect_scan(LogCondition::kClean, 40'000, 40'000);
}

// Catches: flush_into_spare
TEST_F(ScanTest, ZeroedSegmentIsDamageAfterAnyPowerLoss) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    log_.reset();
    file_system_ = SimulatedFileSystem(seed);
    reopen_log();
    write_frames(40, 1000);
    zero_range(0, options_.segment_bytes, /*segment_offset=*/32'000);
    if (seed % 2 == 0) file_system_.flip_bit("log/salt", 20);
    if (seed % 3 == 0) zero_range(options_.segment_bytes - 512, 512);
    file_system_.lose_power();
    expect_scan(LogCondition::kDamaged, 32'000, 32'000 + options_.segment_bytes);
  }
}

TEST_F(ScanTest, DamagedSparesDoNotChangeTheBound) {
  write_frames(3, 1000);
  for (const char* path : {"log/spare-7", "log/spare-8"})
    get_or_throw(open_file(path, env::OpenMode::kCreate)->write(0, "damage"));
  expect_scan(LogCondition::kClean, 3000, 3000);
}

TEST_F(ScanTest, CopyThatFilledAllUnwrittenSpaceIsClean) {
  write_frames(3, 1000);
  get_or_throw(log_->prepare_segment());
  for (const std::string& name : get_or_throw(file_system_.list_directory("log"))) {
    const auto file = open_file("log/" + name);
    get_or_throw(file->write(0, get_or_throw(file->read(0, kMiB)).get_view()));
  }
  expect_scan(LogCondition::kClean, 3000, 3000);
}

// Catches: trust_pattern_beyond_log_end
TEST_F(ScanTest, LogThatEndsBelowScanStartHasNoBoundEvenWithThePatternThere) {
  write_frames(3, 1000);
  expect_scan(LogCondition::kEndsBelowScanStart, 5000, kNoBound, Lsn{5000});
  EXPECT_THAT(log_->take_damage_reports(), testing::ElementsAre(Lsn{}));
}

TEST_F(ScanTest, KeptSegmentBecomesLastWhenLaterOnesAreMissing) {
  write_frames(70, 1000);
  get_or_throw(log_->trim(Lsn{64'000}, [](Lsn start_lsn, Lsn /*end_lsn*/) { return start_lsn == Lsn{}; }));
  get_or_throw(file_system_.remove_file(get_path(64'000)));
  expect_scan(LogCondition::kEndsBelowScanStart, 70'000, kNoBound, Lsn{70'000});
  EXPECT_EQ(get_or_throw(log_->read_bytes(Lsn{}, 1000)).get_view(), appended_bytes_.substr(0, 1000));
}

TEST_F(ScanTest, LogWithoutSegmentsHasNoBoundAtEveryOpen) {
  for (const Lsn scan_from_lsn : {Lsn{}, Lsn{5000}}) {
    SimulatedFileSystem copy = file_system_;
    get_or_throw(copy.remove_file(get_path()));
    for (int open_count = 0; open_count < 2; ++open_count) {
      const auto log = get_or_throw(Log::open(copy, "log", options_, scan_from_lsn));
      EXPECT_EQ(log->get_start_lsn(), scan_from_lsn);
      EXPECT_EQ(log->get_max_end_lsn(), Lsn::max());
    }
  }
}

TEST_F(ScanTest, SavedBoundReplacesTheEvidence) {
  write_frames(3, 1000);
  get_or_throw(save_max_end_lsn(file_system_, "log", Lsn{9000}));
  expect_scan(LogCondition::kDamaged, 3000, 9000);
}

TEST_F(ScanTest, DamagedSavedBoundIsNoBound) {
  write_frames(3, 1000);
  get_or_throw(save_max_end_lsn(file_system_, "log", Lsn{9000}));
  file_system_.flip_bit("log/max-end-lsn", 17);
  expect_scan(LogCondition::kDamaged, 3000, kNoBound);
}

TEST_F(ScanTest, InterruptedTruncationLeavesNoFaultyRange) {
  write_frames(20, 1000);
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFileSystem copy = file_system_;
    auto log = get_or_throw(Log::open(copy, "log", options_, Lsn{}));
    const Lsn cut_lsn{seed % 19 * 1000};
    copy.schedule_power_loss(seed % 10);
    EXPECT_THROW(get_or_throw(log->truncate(cut_lsn)), SimulatedCrash);
    log.reset();
    log = get_or_throw(Log::open(copy, "log", options_, Lsn{}));
    EXPECT_THAT(log->get_max_end_lsn(), testing::AnyOf(cut_lsn, Lsn{20'000})) << "seed=" << seed;
    EXPECT_FALSE(log->has_faulty_range()) << "seed=" << seed;
  }
}

TEST_F(ScanTest, FrameOfALaterReleaseFailsTheOpen) {
  write_frames(3, 1000);
  std::string header = read_range(1000, 52);
  header[2] = 3;
  header += view_bytes(static_cast<std::uint32_t>(compute_checksum(header)));
  get_or_throw(open_file(get_path())->write(1000, header));
  EXPECT_THAT(get_error_message(Log::open(file_system_, "log", options_, Lsn{})),
              HasSubstr("unsupported version=3"));
}

}  // namespace
}  // namespace sitelog::log
