// Damage in verified log: below the scan start, and before a truncation's cut.
#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

using testing::ElementsAre;

class DamageToleranceTest : public LogFixture {
 protected:
  DamageToleranceTest() { write_frames(30, 1000); }

  void repair_log(std::uint64_t end_offset) {
    EXPECT_THAT(log_->take_damage_reports(), ElementsAre(Lsn{}));
    std::vector<Frame> frames;
    for (Lsn lsn; lsn < Lsn{end_offset}; lsn = lsn + 1000) frames.push_back(make_frame(lsn, 1000));
    get_or_throw(log_->repair_frames(frames));
  }

  const std::string path_ = "log/" + format_segment_name({Lsn{}});
};

TEST_F(DamageToleranceTest, UnreadableBlockBelowTheScanStartIsSkippedAndRepaired) {
  file_system_.make_block_unreadable(path_, 10'000);
  const OpenReport report = reopen_log(Lsn{20'000});
  EXPECT_EQ(report.condition, LogCondition::kClean);
  EXPECT_EQ(report.end_position.lsn, Lsn{30'000});
  repair_log(20'000);
  expect_log_range(0, 30'000);
}

TEST_F(DamageToleranceTest, TruncationReportsAnUnreadableBlockAndDoesNotOverwriteIt) {
  options_.cache_bytes = 64 * kKiB;  // So that nothing but the rewrite reads the block.
  reopen_log();
  write_frames(2, 1000);
  file_system_.make_block_unreadable(path_, 30'500);
  get_or_throw(log_->truncate(Lsn{31'000}));
  write_frames(1, 1000, Epoch{2});
  EXPECT_FALSE(open_file(path_)->read(30'500, 1));  // A write would have made it readable.
  repair_log(31'000);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 32'000);
}

TEST_F(DamageToleranceTest, TruncationAtAnUnreadableBlockIsDurable) {
  file_system_.make_block_unreadable(path_, 25'000);
  get_or_throw(log_->truncate(Lsn{25'000}));
  log_.reset();
  file_system_.lose_power();
  EXPECT_EQ(reopen_log(Lsn{25'000}).condition, LogCondition::kClean);
  repair_log(25'000);
  expect_log_range(0, 25'000);
}

TEST_F(DamageToleranceTest, RepairOverwritesOnlyTheUnreadableBlocksThatItsFramesFill) {
  for (const std::uint64_t offset : {5'000, 10'000, 14'000})
    file_system_.make_block_unreadable(path_, offset);
  std::vector<Frame> frames;
  for (Lsn lsn{5'000}; lsn < Lsn{14'000}; lsn = lsn + 1000) frames.push_back(make_frame(lsn, 1000));
  get_or_throw(log_->repair_frames(frames));
  EXPECT_FALSE(open_file(path_)->read(5'000, 1));
  EXPECT_EQ(get_or_throw(open_file(path_)->read(8'192, 4'096)).get_view(),
            appended_bytes_.substr(8'192, 4'096));
  EXPECT_FALSE(open_file(path_)->read(14'000, 1));
}

TEST_F(DamageToleranceTest, LastBlockThatFailsAfterTheScanIsNotOverwritten) {
  reopen_log();
  file_system_.make_block_unreadable(path_, 29'500);
  write_frames(1, 1000);
  EXPECT_FALSE(open_file(path_)->read(29'500, 1));  // A write would have made it readable.
  file_system_.end_read_errors();
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 31'000);
}

TEST_F(DamageToleranceTest, RepairIsRefusedAfterATruncation) {
  const std::uint64_t truncation_count = log_->get_truncation_count();
  const std::vector<Frame> frames{make_frame(Lsn{25'000}, 1000)};
  get_or_throw(log_->truncate(Lsn{25'000}));
  write_frames(2, 1000, Epoch{2});
  EXPECT_THAT(get_error_message(log_->repair_frames(frames, truncation_count)), HasSubstr("truncated"));
  expect_log_range(0, 27'000);
}

TEST_F(DamageToleranceTest, TruncationPassesDamageBeforeTheCut) {
  file_system_.flip_bit(path_, 10'500);
  for (const Lsn cut_lsn : {Lsn{25'000}, Lsn{20'000}}) {
    EXPECT_EQ(reopen_log(Lsn{20'000}).condition, LogCondition::kClean);
    get_or_throw(log_->truncate(cut_lsn));
    EXPECT_EQ(reopen_log(Lsn{20'000}).end_position.lsn, cut_lsn);
  }
  write_frames(1, 1000, Epoch{2});
  repair_log(20'000);
  expect_log_range(0, 21'000);
}

}  // namespace
}  // namespace sitelog::log
