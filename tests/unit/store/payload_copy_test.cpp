// When payloads move from the log to the storage, without DatabaseOptions::keep_payloads_in_log.
#include <gmock/gmock.h>

#include "support/temporary_directory.h"
#include "test_replica.h"

namespace sitelog::store {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

constexpr DatabaseOptions kOptions{.tail_bytes = kMiB, .apply_batch_bytes = 64 * kKiB};
constexpr int kPayloadCount = 1000;  // Several steps of replay.
constexpr std::size_t kPayloadBytes = 4 * kKiB;

std::string make_payload_bytes(int index) { return fmt::format("{:{}}", index, kPayloadBytes); }

class PayloadCopyTest : public testing::Test {
 protected:
  void reopen_database(const DatabaseOptions& options = kOptions) {
    replica_.close_database();
    replica_.open_database(*storage_, options);
    commit_log();
  }

  void commit_log() {
    replica_.flush_log();
    replica_.database->set_commit_lsn(replica_.log->get_end_lsn());
  }

  void write_payloads(int count = kPayloadCount) {
    replica_.start_executing();
    for (int index = 0; index < count; ++index, ++payload_count_) {
      if (index % 3 == 2) {
        replica_.seal_frame();
        replica_.flush_log();
      }
      replica_.put(std::to_string(payload_count_), "", make_payload_bytes(payload_count_));
    }
    replica_.seal_frame();
    replica_.database->stop_executing();
    commit_log();
  }

  bool apply_step(bool force) const { return get_or_throw(replica_.database->apply_step(force)); }

  int count_copied_payloads() const {
    int copied_count = 0;
    for (int index = 0; index < payload_count_; ++index) {
      const PayloadReference payload = replica_.read(std::to_string(index)).get_version(0).payload;
      copied_count += get_or_throw(storage_->read_payload(payload.address)) == make_payload_bytes(index);
    }
    return copied_count;
  }

  void expect_readable_payloads() const {
    for (int index = 0; index < payload_count_; ++index)
      ASSERT_EQ(get_or_throw(replica_.read_payload(std::to_string(index))), make_payload_bytes(index));
  }

  test_support::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "store";
  std::unique_ptr<Storage> storage_ = open_small_rocksdb(path_);
  TestReplica replica_{*storage_, kOptions};
  int payload_count_ = 0;
};

TEST_F(PayloadCopyTest, WaitsUntilReplayIsCurrentAndThenNeedsNoNewLog) {
  write_payloads();
  reopen_database();
  ASSERT_TRUE(get_or_throw(replica_.database->replay_step()));
  ASSERT_TRUE(apply_step(/*force=*/true));
  EXPECT_FALSE(apply_step(/*force=*/true));
  EXPECT_EQ(replica_.database->get_applied_position().lsn, replica_.database->get_replayed_lsn());
  EXPECT_EQ(count_copied_payloads(), 0);

  replica_.replay_all();
  ASSERT_TRUE(apply_step(/*force=*/false));
  EXPECT_EQ(replica_.database->get_applied_position().lsn, replica_.log->get_end_lsn());
  EXPECT_EQ(count_copied_payloads(), kOptions.apply_batch_bytes / kPayloadBytes);
  while (apply_step(/*force=*/false)) {
  }
  EXPECT_EQ(count_copied_payloads(), kPayloadCount);
  EXPECT_THAT(storage_->get_applied_state().log_payload_ranges, IsEmpty());
}

TEST_F(PayloadCopyTest, TakesNoPayloadOfAVoidFrame) {
  write_payloads(30);
  replica_.log->set_void_check({}, /*is_complete=*/false);
  replica_.commit_and_apply_all();
  EXPECT_EQ(count_copied_payloads(), 0);

  // The log is restored, with other payloads at the same addresses.
  const auto other_storage = open_small_rocksdb(directory_.get_path() / "other");
  TestReplica other{*other_storage, kOptions};
  other.epoch = Epoch{8};
  other.start_executing();
  other.put("0", "", make_payload_bytes(-1));
  other.put("1", "", make_payload_bytes(-2));
  get_or_throw(replica_.log->repair_frames(std::vector{other.seal_frame()}));
  replica_.log->set_void_check([](const log::Frame& frame) { return frame.get_epoch() == Epoch{9}; },
                               /*is_complete=*/true);
  replica_.commit_and_apply_all();
  const PayloadReference payload = replica_.read("0").get_version(0).payload;
  EXPECT_EQ(get_or_throw(storage_->read_payload(payload.address)), std::nullopt);
  EXPECT_THAT(replica_.log->take_damage_reports(), SizeIs(1));
}

TEST_F(PayloadCopyTest, WaitsForFullBatchesOfRows) {
  reopen_database({.tail_bytes = 256 * kKiB, .apply_batch_bytes = kGiB});
  write_payloads();
  ASSERT_TRUE(apply_step(/*force=*/false));
  EXPECT_EQ(count_copied_payloads(), 0);
  replica_.commit_and_apply_all();
  EXPECT_EQ(count_copied_payloads(), kPayloadCount);
}

TEST_F(PayloadCopyTest, SurvivesTrimmingAndACrashAfterEveryStep) {
  write_payloads(100);
  for (int step_index = 0; apply_step(/*force=*/true); ++step_index) {
    if (step_index % 2 == 0) get_or_throw(storage_->flush());
    replica_.trim_log();
    const auto image_path = directory_.get_path() / std::to_string(step_index);
    copy_crash_image(std::exchange(path_, image_path), image_path);
    replica_.close_database();
    storage_ = open_small_rocksdb(path_);
    reopen_database();
    replica_.replay_all();
    expect_readable_payloads();
    // A node discards its data at the start if this does not hold.
    for (const LsnRange range : storage_->get_applied_state().log_payload_ranges)
      EXPECT_TRUE(replica_.log->find_segment(range.begin));
  }
  EXPECT_EQ(count_copied_payloads(), 100);
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(1));
}

TEST_F(PayloadCopyTest, RangesExcludeTrimmedSegments) {
  reopen_database({.tail_bytes = kMiB, .keep_payloads_in_log = true});
  write_payloads(1);
  replica_.start_executing();
  for (int index = 0; index < 4; ++index) {
    replica_.put("filler", std::string(64 * kKiB, 'f'));
    replica_.commit_and_apply_all();
  }
  replica_.database->stop_executing();
  get_or_throw(storage_->flush());
  replica_.trim_log();
  ASSERT_GT(replica_.log->get_start_lsn(), Lsn{});
  write_payloads(1);
  replica_.commit_and_apply_all();
  ASSERT_THAT(storage_->get_applied_state().log_payload_ranges, SizeIs(2));

  reopen_database();
  replica_.commit_and_apply_all();
  EXPECT_EQ(count_copied_payloads(), 2);
}

TEST_F(PayloadCopyTest, OneBatchOfSparsePayloadsSpansLittleLog) {
  constexpr int kSparseCount = 12;  // Their bytes fit in one batch.
  reopen_database({.tail_bytes = kMiB, .keep_payloads_in_log = true});
  for (int index = 0; index < kSparseCount; ++index) {
    write_payloads(1);
    replica_.start_executing();
    replica_.put("filler", std::string(kOptions.apply_batch_bytes - 2 * kPayloadBytes, 'f'));
    replica_.commit_and_apply_all();
    replica_.database->stop_executing();
  }
  reopen_database();
  ASSERT_TRUE(apply_step(/*force=*/true));
  EXPECT_THAT(count_copied_payloads(), testing::AllOf(testing::Gt(0), testing::Le(5)));
  replica_.commit_and_apply_all();
  EXPECT_EQ(count_copied_payloads(), kSparseCount);
}

class DamagedPayloadCopyTest : public PayloadCopyTest {
 protected:
  static constexpr int kIdleStepCount = 200;  // Enough for several retries.

  // Leaves 100 payloads in the log. The fifth is followed by a record without one.
  DamagedPayloadCopyTest() {
    reopen_database({.tail_bytes = kMiB, .keep_payloads_in_log = true});
    write_payloads(5);
    replica_.start_executing();
    value_lsn_ = Lsn{replica_.put("plain", std::string(1000, 'v')).lsn - Lsn{500}};
    replica_.commit_and_apply_all();
    replica_.database->stop_executing();
    write_payloads(95);
    replica_.commit_and_apply_all();
    reopen_database();
  }

  Lsn get_payload_address(int index) const {
    return replica_.read(std::to_string(index)).get_version(0).payload.address;
  }

  std::shared_ptr<env::File> open_segment(Lsn lsn) {
    return get_or_throw(replica_.file_system.open_file(replica_.log->find_segment(lsn).value().path,
                                                       env::OpenMode::kReadWrite, env::Caching::kBuffered));
  }

  // A second call repairs the byte.
  void flip_bit(Lsn lsn) {
    const log::SegmentInfo segment = replica_.log->find_segment(lsn).value();
    replica_.file_system.flip_bit(segment.path, lsn - segment.start_lsn);
  }

  void apply_and_trim() {
    replica_.commit_and_apply_all();
    for (int index = 0; index < kIdleStepCount; ++index) apply_step(/*force=*/true);
    get_or_throw(storage_->flush());
    replica_.trim_log();
    EXPECT_EQ(replica_.database->get_applied_position().lsn, replica_.log->get_end_lsn());
  }

  Lsn value_lsn_;
};

TEST_F(DamagedPayloadCopyTest, CopiesIntactPayloadsOfADamagedSegmentAndTrimsIt) {
  flip_bit(value_lsn_);
  write_payloads(50);
  apply_and_trim();
  EXPECT_EQ(count_copied_payloads(), 150);
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(1));
}

TEST_F(DamagedPayloadCopyTest, KeepsOnlyTheSegmentOfADamagedPayloadUntilItsRepair) {
  const Lsn damaged_lsn = get_payload_address(7);
  flip_bit(damaged_lsn);
  for (int restart_index = 0; restart_index < 2; ++restart_index) {
    reopen_database();
    write_payloads(25);
    apply_and_trim();
    ASSERT_TRUE(replica_.log->find_segment(damaged_lsn));
    EXPECT_THAT(replica_.log->list_segments(), SizeIs(2));
    for (int index = 0; index < payload_count_; ++index)
      EXPECT_EQ(replica_.read_payload(std::to_string(index)).has_value(), index != 7) << index;
  }
  flip_bit(damaged_lsn);
  apply_and_trim();
  EXPECT_EQ(count_copied_payloads(), 150);
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(1));
}

TEST_F(DamagedPayloadCopyTest, ReleasesTheSegmentOnceItsDamagedPayloadExpires) {
  flip_bit(get_payload_address(7));
  apply_and_trim();
  replica_.start_executing();
  ASSERT_TRUE(
      replica_.transaction->expire_payloads(replica_.prefetch(kPayloadExpiryKey), 0, get_payload_address(8)));
  get_or_throw(replica_.commit_transaction());
  apply_and_trim();
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(1));
  for (int index = 8; index < payload_count_; ++index)
    EXPECT_EQ(get_or_throw(replica_.read_payload(std::to_string(index))), make_payload_bytes(index));
}

TEST_F(DamagedPayloadCopyTest, LosesNoPayloadToTrimmingAndARestartAfterAnyStep) {
  flip_bit(value_lsn_);
  for (int step_count = 1; !storage_->get_applied_state().log_payload_ranges.empty(); ++step_count) {
    ASSERT_LT(step_count, 20);
    reopen_database();
    for (int index = 0; index < step_count; ++index) apply_step(/*force=*/true);
    get_or_throw(storage_->flush());
    replica_.trim_log();
    expect_readable_payloads();
  }
  EXPECT_EQ(count_copied_payloads(), 100);
}

TEST_F(DamagedPayloadCopyTest, ScansRowsInSeveralSteps) {
  reopen_database({.tail_bytes = kMiB, .apply_batch_bytes = kKiB});
  flip_bit(value_lsn_);
  apply_and_trim();
  EXPECT_EQ(count_copied_payloads(), 100);
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(1));
}

TEST_F(DamagedPayloadCopyTest, KeepsAnUnreadableSegmentAndReportsIt) {
  const log::SegmentInfo segment = replica_.log->find_segment(get_payload_address(50)).value();
  get_or_throw(open_segment(segment.start_lsn)->truncate(0));
  apply_and_trim();
  EXPECT_THAT(storage_->get_applied_state().log_payload_ranges,
              testing::ElementsAre(LsnRange{segment.start_lsn, segment.end_lsn}));
  EXPECT_THAT(replica_.log->list_segments(), SizeIs(2));
  EXPECT_THAT(replica_.log->take_damage_reports(), testing::ElementsAre(segment.start_lsn));
}

}  // namespace
}  // namespace sitelog::store
