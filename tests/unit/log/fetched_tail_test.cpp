#include "log/fetched_tail.h"

#include "log/end_position.h"
#include "log/segment_file.h"
#include "log_fixture.h"

namespace sitelog::log {
namespace {

class FetchedTailTest : public LogFixture {
 protected:
  static constexpr std::uint64_t kFrameBytes = 1000;
  static constexpr std::uint64_t kEndOffset = 40 * kFrameBytes;  // In the second segment.

  FetchedTailTest() {
    options_.can_repair = true;
    options_.probe_name = "owner";
    get_or_throw(env::write_checksummed_file(file_system_, "log/owner", 1, "owner"));
    reopen_log();
    write_frames(kEndOffset / kFrameBytes, kFrameBytes);
    log_.reset();
  }

  void write_tail(std::uint64_t start_offset, std::uint64_t end_offset, Epoch epoch = Epoch{1}) {
    FetchedTailWriter writer(file_system_, "log");
    for (Lsn lsn{start_offset}; lsn < Lsn{end_offset}; lsn = lsn + kFrameBytes)
      get_or_throw(writer.append_frames(make_frame(lsn, kFrameBytes, epoch).get_bytes().get_view()));
    get_or_throw(writer.commit_file());
  }

  void fetch_tail_from_unreadable_block() {
    file_system_.make_block_unreadable(first_path_, env::kBlockBytes);
    write_tail(read_intact_end_position(file_system_, "log", Lsn{}).lsn.get_offset(), kEndOffset);
  }

  const std::string first_path_ = "log/" + format_segment_name({});
};

TEST_F(FetchedTailTest, NoCrashDuringTheCutShortensTheLog) {
  fetch_tail_from_unreadable_block();
  const SimulatedFileSystem initial_disk = file_system_;
  for (const bool is_power_loss : {false, true}) {
    bool has_crashed = true;
    for (std::uint64_t operation_count = 0; has_crashed; ++operation_count) {
      log_.reset();
      file_system_ = initial_disk;
      is_power_loss ? file_system_.schedule_power_loss(operation_count)
                    : file_system_.schedule_process_crash(operation_count);
      try {
        reopen_log();
        has_crashed = false;
      } catch (const SimulatedCrash&) {
        has_crashed = true;
      }
      file_system_.cancel_scheduled_faults();
      const OpenReport& report = reopen_log();
      ASSERT_EQ(report.condition, LogCondition::kDamaged) << operation_count;
      ASSERT_EQ(report.end_position, (Position{Epoch{1}, Lsn{kEndOffset}})) << operation_count;
      expect_log_range(0, kEndOffset);
      EXPECT_FALSE(may_have_fetched_tail(file_system_, "log"));
    }
  }
}

TEST_F(FetchedTailTest, FullDiskKeepsTheTailForTheNextOpen) {
  fetch_tail_from_unreadable_block();
  file_system_.set_disk_full(true);
  EXPECT_FALSE(Log::open(file_system_, "log", options_, Lsn{}));
  file_system_.set_disk_full(false);
  reopen_log();
  expect_log_range(0, kEndOffset);
}

TEST_F(FetchedTailTest, TailRestoresTheAppliedLogOfAnUnreadableLastBlock) {
  const SegmentName name = get_or_throw(list_segment_names(file_system_, "log")).back();
  file_system_.make_block_unreadable("log/" + format_segment_name(name), Lsn{kEndOffset} - name.start_lsn);
  const Lsn retained_lsn = read_intact_end_position(file_system_, "log", Lsn{kEndOffset}).lsn;
  ASSERT_LT(retained_lsn, Lsn{kEndOffset});
  write_tail(retained_lsn.get_offset(), kEndOffset);
  for (int open_count = 0; open_count < 2; ++open_count)
    EXPECT_EQ(reopen_log(Lsn{kEndOffset}).condition, LogCondition::kDamaged);
  expect_log_range(0, kEndOffset);
}

TEST_F(FetchedTailTest, ShorterTailLeavesALogThatIsReadableAgain) {
  write_tail(kFrameBytes, 2 * kFrameBytes);
  EXPECT_EQ(reopen_log().condition, LogCondition::kClean);
  expect_log_range(0, kEndOffset);
  EXPECT_FALSE(may_have_fetched_tail(file_system_, "log"));
}

TEST_F(FetchedTailTest, TailIsNotAppendedAfterAGapOrAFrameOfAnotherEpoch) {
  for (const std::uint64_t start_offset : {kEndOffset - kFrameBytes, kEndOffset + kFrameBytes}) {
    log_.reset();
    write_tail(start_offset, kEndOffset + 2 * kFrameBytes, Epoch{2});
    reopen_log();
    expect_log_range(0, kEndOffset);
    EXPECT_EQ(file_system_.has_file(fmt::format("log/fetched-tail.damaged-at-{}", kEndOffset)), true);
  }
}

}  // namespace
}  // namespace sitelog::log
