// Log directories as the releases before 0.4.0 left them.
#include "log/format/padding.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class LegacyLogTest : public LogFixture {
 protected:
  LegacyLogTest() {
    log_.reset();
    get_or_throw(file_system_.remove_directory("log"));
    get_or_throw(file_system_.create_directory("log"));
    for (Lsn lsn; lsn < Lsn{40'000}; lsn = lsn + 1000)
      appended_bytes_ += join_frames({make_legacy_frame(make_frame(lsn, 1000))});
  }

  void write_file(const std::filesystem::path& path, const std::string& bytes) {
    const auto file = open_file(path, env::OpenMode::kCreate);
    get_or_throw(file->write(0, bytes));
    file->sync_or_abort();
    get_or_throw(file_system_.sync_directory("log"));
  }

  // Zeros and a marker without a salt follow the frames.
  void write_segment(std::uint64_t start_offset, std::uint64_t end_offset, const std::string& suffix = "") {
    std::string bytes = appended_bytes_.substr(start_offset, end_offset - start_offset);
    const std::size_t offset =
        align_up(bytes.size() + WriteMarker::kBytes, env::kBlockBytes) - WriteMarker::kBytes;
    bytes.resize(options_.segment_bytes);
    WriteMarker{Lsn{end_offset - 1000}, Lsn{end_offset}}.store(&bytes[offset], Lsn{start_offset + offset},
                                                               Salt::kNone);
    write_file(get_path(start_offset).string() + suffix, bytes);
  }

  // The state after that release has cut the log at a damaged frame.
  void write_quarantined_log() {
    write_segment(0, 5000);
    write_segment(0, 32'000, ".damaged-at-5000");
    write_segment(32'000, 40'000, ".damaged-at-5000");
    file_system_.flip_bit(get_path().string() + ".damaged-at-5000", 5500);
  }
};

TEST_F(LegacyLogTest, PowerLossAtEveryStepOfTheFirstFlushLeavesACleanLog) {
  write_segment(0, 32'000);
  write_segment(32'000, 40'000);
  const SimulatedFileSystem original = file_system_;
  bool is_complete = false;
  for (std::uint64_t operation_count = 0; !is_complete; ++operation_count) {
    log_.reset();
    file_system_ = original;
    reopen_log();
    file_system_.schedule_power_loss(operation_count);
    try {
      is_complete = log_->flush().has_value();
    } catch (const SimulatedCrash&) {
      is_complete = false;
    }
    file_system_.lose_power();
    EXPECT_EQ(reopen_log().condition, LogCondition::kClean) << "operation_count=" << operation_count;
    expect_log_range(0, 40'000);
  }
  write_frames(1, 1000);
  reopen_log();
  expect_log_range(0, 41'000);
}

TEST_F(LegacyLogTest, DamageIsBoundedByTheOldMarker) {
  write_segment(0, 20'000);
  appended_bytes_.resize(20'000);
  zero_range(19'456, 512);
  EXPECT_EQ(reopen_log().end_position.lsn, Lsn{19'000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{20'000});
  EXPECT_EQ(repair_faulty_range(), 1);
  expect_log_range(0, 20'000);
}

TEST_F(LegacyLogTest, QuarantinedFramesAreTheFaultyRange) {
  write_quarantined_log();
  EXPECT_EQ(reopen_log().end_position.lsn, Lsn{5000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{40'000});
  EXPECT_EQ(get_or_throw(log_->read_stored_range(Lsn{6000}, 9000)).get_view(),
            appended_bytes_.substr(6000, 9000));
  log_->append(get_appended_frame(Lsn{5000}));
  get_or_throw(log_->flush());
  reopen_log();
  EXPECT_EQ(repair_faulty_range(), 0);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 40'000);
}

TEST_F(LegacyLogTest, QuarantinedFramesThatAHistoryVoidsDoNotReturn) {
  write_quarantined_log();
  reopen_log();
  get_or_throw(log_->truncate(Lsn{5000}));
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  EXPECT_EQ(file_system_.has_file(get_path().string() + ".damaged-at-5000"), true);
}

TEST_F(LegacyLogTest, FetchedTailIsTheFaultyRange) {
  write_segment(0, 5000);
  write_file("log/fetched-tail", appended_bytes_.substr(4000));
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{40'000});
  EXPECT_EQ(repair_faulty_range(), 0);
  reopen_log();
  expect_log_range(0, 40'000);
}

// Catches: remove_damaged_spare
TEST_F(LegacyLogTest, WrittenSpareWithoutAHeaderContinuesACleanLog) {
  write_segment(0, 32'000);
  write_segment(32'000, 40'000);
  zero_range(0, 4096, /*segment_offset=*/32'000);
  get_or_throw(file_system_.rename_file(get_path(32'000), "log/spare-7"));
  EXPECT_EQ(reopen_log().end_position.lsn, Lsn{32'000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn{40'000});
  EXPECT_EQ(repair_faulty_range(), 5);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 40'000);
}

TEST_F(LegacyLogTest, WrittenSpareWithoutAHeaderRemovesTheBoundOfADamagedLog) {
  write_segment(0, 32'000);
  write_segment(32'000, 40'000);
  file_system_.flip_bit(get_path(), 5500);
  file_system_.make_block_unreadable(get_path(32'000), 0);
  get_or_throw(file_system_.rename_file(get_path(32'000), "log/spare-0"));
  reopen_log();
  get_or_throw(log_->prepare_segment());
  EXPECT_EQ(reopen_log().end_position.lsn, Lsn{5000});
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn::max());
  log_->lower_max_end_lsn(Lsn{5000});
  write_frames(1, 1000, Epoch{9});
  file_system_.lose_power();
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 6000);
}

TEST_F(LegacyLogTest, UnreportedLossHasNoBound) {
  write_segment(0, 5000);
  write_file("log/data-loss", "damaged");
  reopen_log();
  EXPECT_EQ(log_->get_max_end_lsn(), Lsn::max());
}

}  // namespace
}  // namespace sitelog::log
