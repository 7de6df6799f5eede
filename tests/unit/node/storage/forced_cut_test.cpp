// What a node keeps when a forced promotion voids the end of its log.
#include <gmock/gmock.h>

#include "consensus/record/record.h"
#include "node/storage/node_storage.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

// A node with two committed frames of epoch 1.
class ForcedCutTest : public testing::Test {
 protected:
  ForcedCutTest() : storage_(std::get<0>(open_storage())), state_(storage_->get_initial_state()) {
    state_.clear_loss();
    state_.mutable_owner()->set_cluster_id(7);
    state_.mutable_record()->set_format_version(consensus::kRecordFormatVersion);
    state_.mutable_record()->set_cluster_id(7);
    save_epoch(Lsn{}, /*is_forced=*/false);
    first_frame_end_lsn_ = append_committed_frame();
    apply_log();
    end_lsn_ = append_committed_frame();
  }

  NodeStorage::OpenResult open_storage() {
    return get_or_throw(
        NodeStorage::open(file_system_, store_result_,
                          {.directory = "/data", .node_name = "dr2", .log = {.segment_bytes = 64 * kKiB}}));
  }

  void save_epoch(Lsn start_lsn, bool is_forced) {
    consensus::ClusterRecord& record = *state_.mutable_record();
    record.set_version(record.version() + 1);
    record.set_epoch(record.epoch() + 1);
    consensus::EpochEntry& entry = *record.add_history();
    entry.set_epoch(record.epoch());
    entry.set_start_lsn(start_lsn.get_offset());
    entry.set_is_forced(is_forced);
    state_.set_commit_epoch(1);
    state_.set_commit_lsn(storage_->get_commit_lsn().get_offset());
    state_.set_end_lsn(storage_->get_end_lsn().get_offset());
    get_or_throw(storage_->save_state(state_));
  }

  Lsn append_committed_frame(Epoch epoch = Epoch{1}) {
    log::FrameBuilder builder;
    builder.start_frame(storage_->get_end_lsn(), 0);
    storage_->append_frame(builder.seal({.epoch = epoch, .lsn = storage_->get_end_lsn()}));
    get_or_throw(storage_->get_log().flush());
    storage_->update_flushed_lsn();
    storage_->set_commit_lsn(storage_->get_end_lsn());
    return storage_->get_end_lsn();
  }

  void apply_log() {
    get_or_throw(storage_->get_database().replay_step());
    get_or_throw(storage_->get_database().apply_step(/*force=*/true));
    EXPECT_EQ(storage_->get_applied_lsn(), storage_->get_end_lsn());
  }

  // Trims the first segment, and makes the store fail to open.
  void trim_log_and_corrupt_store(Epoch epoch = Epoch{1}) {
    while (storage_->get_log().list_segments().size() < 2) append_committed_frame(epoch);
    append_committed_frame(epoch);
    get_or_throw(storage_->get_log().trim(storage_->get_end_lsn()));
    EXPECT_GT(storage_->get_start_lsn(), end_lsn_);
    store_result_ = make_error(ErrorCode::kCorruption, "injected damage");
  }

  void damage_first_frame() { file_system_.flip_bit(storage_->get_log().list_segments().front().path, 20); }

  NodeStorage::OpenResult reopen_after_forced_cut() {
    save_epoch(first_frame_end_lsn_, /*is_forced=*/true);
    storage_.reset();
    return open_storage();
  }

  test_support::SimulatedFileSystem file_system_;
  test_support::MemoryStorage store_;
  NodeStorage::StoreResult store_result_ = std::ref<store::Storage>(store_);
  std::unique_ptr<NodeStorage> storage_;
  consensus::DurableState state_;
  Lsn first_frame_end_lsn_;
  Lsn end_lsn_;
};

TEST_F(ForcedCutTest, TruncatesUnappliedTailAndKeepsStoreAndCopyOfTail) {
  const NodeStorage::OpenResult result = reopen_after_forced_cut();
  ASSERT_FALSE(std::holds_alternative<NodeStorage::NeedsReset>(result));
  const NodeStorage& storage = *std::get<0>(result);
  EXPECT_EQ(storage.get_end_lsn(), first_frame_end_lsn_);
  EXPECT_EQ(storage.get_commit_lsn(), first_frame_end_lsn_);
  EXPECT_EQ(storage.get_applied_lsn(), first_frame_end_lsn_);
  EXPECT_FALSE(storage.get_initial_state().has_loss());
  const auto void_log =
      get_or_throw(log::Log::open(file_system_, "/data/void-log-1", {.segment_bytes = 64 * kKiB}, Lsn{}));
  EXPECT_EQ(void_log->get_end_lsn(), end_lsn_);
}

TEST_F(ForcedCutTest, ResetsStoreThatAppliedVoidLog) {
  apply_log();
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(reopen_after_forced_cut()));
}

// Catches: truncate_trimmed_log
TEST_F(ForcedCutTest, ResetsNodeWithCorruptStoreThatTrimmedVoidLog) {
  trim_log_and_corrupt_store();
  NodeStorage::OpenResult result;
  ASSERT_NO_THROW(result = reopen_after_forced_cut());
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(result));
}

// Catches: guess_epoch_of_void_log
TEST_F(ForcedCutTest, ResetsTrimmedVoidLogWhoseFirstFrameIsDamaged) {
  trim_log_and_corrupt_store();
  damage_first_frame();
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(reopen_after_forced_cut()));
}

TEST_F(ForcedCutTest, KeepsTrimmedLogOfTheForcedEpochWhoseFirstFrameIsDamaged) {
  save_epoch(end_lsn_, /*is_forced=*/true);
  trim_log_and_corrupt_store(Epoch{2});
  damage_first_frame();
  const Position expected_position{Epoch{2}, storage_->get_start_lsn()};
  storage_.reset();
  const NodeStorage::OpenResult result = open_storage();
  ASSERT_FALSE(std::holds_alternative<NodeStorage::NeedsReset>(result));
  EXPECT_EQ(std::get<0>(result)->get_end_position(), expected_position);
}

TEST_F(ForcedCutTest, KeepsUntrimmedLogOfNodeWithCorruptStore) {
  store_result_ = make_error(ErrorCode::kCorruption, "injected damage");
  const NodeStorage::OpenResult result = reopen_after_forced_cut();
  ASSERT_FALSE(std::holds_alternative<NodeStorage::NeedsReset>(result));
  EXPECT_EQ(std::get<0>(result)->get_end_lsn(), first_frame_end_lsn_);
}

}  // namespace
}  // namespace sitelog::node
