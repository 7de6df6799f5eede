// Unreadable blocks during recovery, and damage before a truncation's cut.
#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

using testing::ElementsAre;

class DamageToleranceTest : public LogFixture {
 protected:
  DamageToleranceTest() {
    options_.can_repair = true;
    options_.probe_name = "owner";
    get_or_throw(open_file("log/owner", env::OpenMode::kCreate)->write(0, "owner"));
    reopen_log();
    write_frames(30, 1000);
  }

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

TEST_F(DamageToleranceTest, LaterUnreadableBlockIsDamageAndItsFileIsKept) {
  for (const std::uint64_t offset : {29'000, 10'000}) {  // The first is in the block with the last marker.
    file_system_.make_block_unreadable(path_, offset);
    const std::uint64_t end_offset = offset / env::kBlockBytes * env::kBlockBytes / 1000 * 1000;
    EXPECT_EQ(reopen_log().condition, LogCondition::kDamaged);
    expect_log_range(0, end_offset);
    const auto kept_file = open_file(fmt::format("{}.damaged-at-{}", path_, end_offset));
    EXPECT_FALSE(kept_file->read(offset, 1));
    EXPECT_EQ(get_or_throw(kept_file->read(0, 1000)).get_view(), appended_bytes_.substr(0, 1000));
    get_or_throw(log_->acknowledge_data_loss());
    EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  }
}

TEST_F(DamageToleranceTest, UnreadableSpareIsDamage) {
  get_or_throw(open_file("log/spare-9", env::OpenMode::kCreate)->allocate(32 * kKiB));
  file_system_.make_block_unreadable("log/spare-9", 0);
  EXPECT_EQ(reopen_log().condition, LogCondition::kDamaged);
  expect_log_range(0, 30'000);
}

TEST_F(DamageToleranceTest, UnreadableDiskFailsTheOpenAndCutsNothing) {
  file_system_.make_block_unreadable(path_, 10'000);
  file_system_.make_block_unreadable("log/owner", 0);
  log_.reset();
  const std::uint64_t written_bytes = file_system_.get_written_byte_count();
  EXPECT_THAT(get_error_message(Log::open(file_system_, "log", options_, Lsn{})),
              HasSubstr("Input/output error"));
  EXPECT_EQ(file_system_.get_written_byte_count(), written_bytes);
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

TEST_F(DamageToleranceTest, OpenCutsNothingWithoutTheApprovalAndSkipsWithoutAsking) {
  int call_count = 0;
  const LossApproval approval = [&](const std::string& /*error*/, const std::function<bool()>& can_read) {
    EXPECT_FALSE(can_read());
    // The write stands for the end of the read error.
    if (++call_count == 5) get_or_throw(open_file(path_)->write(0, appended_bytes_.substr(0, 12'288)));
    return false;
  };
  options_.loss_approval = &approval;
  file_system_.make_block_unreadable(path_, 10'000);
  EXPECT_EQ(reopen_log(Lsn{20'000}).condition, LogCondition::kClean);
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(reopen_log(Lsn{5'000}).condition, LogCondition::kClean);
  EXPECT_EQ(call_count, 5);
  expect_log_range(0, 30'000);
}

TEST_F(DamageToleranceTest, BlockThatIsReadableAtTheApprovalIsNotCut) {
  const LossApproval approval = [&](const std::string& /*error*/, const std::function<bool()>& /*can_read*/) {
    get_or_throw(open_file(path_)->write(0, appended_bytes_.substr(0, 12'288)));
    return true;
  };
  options_.loss_approval = &approval;
  file_system_.make_block_unreadable(path_, 10'000);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, 30'000);
}

TEST_F(DamageToleranceTest, LastBlockThatFailsAfterTheScanIsNotOverwritten) {
  log_.reset();
  options_.can_repair = false;
  // A log that ends below scan_from_lsn saves its loss record between the scan and the rewrite of the block.
  file_system_.intercept_next_write([this] { file_system_.make_block_unreadable(path_, 29'500); });
  EXPECT_THAT(get_error_message(Log::open(file_system_, "log", options_, Lsn{31'000})),
              HasSubstr("Input/output error"));
  EXPECT_FALSE(open_file(path_)->read(29'500, 1));  // A write would have made it readable.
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
