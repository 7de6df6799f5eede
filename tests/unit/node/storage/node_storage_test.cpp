#include "node/storage/node_storage.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"
#include "log/segment_file.h"
#include "node/storage/log_id.h"
#include "node/storage/state_file.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

using testing::HasSubstr;

const std::string kSegmentPath = "/data/log/" + log::format_segment_name({});

// The directory of node main1 in cluster 7, with one frame of epoch 1.
class NodeStorageTest : public testing::Test {
 protected:
  NodeStorageTest() {
    const auto storage = open_storage();
    state_ = storage->get_initial_state();
    state_.clear_loss();
    state_.set_directory_id(5);
    state_.mutable_owner()->set_cluster_id(7);
    state_.mutable_record()->set_format_version(consensus::kRecordFormatVersion);
    state_.mutable_record()->set_cluster_id(7);
    add_epoch();
    get_or_throw(storage->save_state(state_));
    storage->append_frame(make_first_frame());
    get_or_throw(storage->get_log().flush());
    end_lsn_ = storage->get_end_lsn();
  }

  static log::Frame make_first_frame() {
    log::FrameBuilder builder;
    builder.start_frame(Lsn{}, 0);
    return builder.seal({.epoch = Epoch{1}});
  }

  // Flushes each frame, and returns the new end LSN.
  Lsn append_frames(Epoch epoch, int frame_count, std::uint64_t claim_id = 0) {
    const auto storage = open_storage();
    for (int count = 0; count < frame_count; ++count) {
      log::FrameBuilder builder;
      builder.start_frame(storage->get_end_lsn(), 0);
      builder.append_record(std::string(1200, 'x'));
      storage->append_frame(
          builder.seal({.epoch = epoch, .lsn = storage->get_end_lsn(), .claim_id = claim_id}));
      get_or_throw(storage->get_log().flush());
    }
    return storage->get_end_lsn();
  }

  void add_epoch(Lsn start_lsn = {}) {
    consensus::ClusterRecord& record = *state_.mutable_record();
    record.set_version(record.version() + 1);
    record.set_epoch(record.epoch() + 1);
    consensus::EpochEntry& entry = *record.add_history();
    entry.set_epoch(record.epoch());
    entry.set_start_lsn(start_lsn.get_offset());
  }

  Result<NodeStorage::OpenResult> try_open(const std::string& name = "main1") {
    return NodeStorage::open(file_system_, store_,
                             {.directory = "/data", .node_name = name, .log = {.segment_bytes = 64 * kKiB}});
  }
  std::unique_ptr<NodeStorage> open_storage() { return std::get<0>(get_or_throw(try_open())); }

  Error expect_refusal(const std::string& name = "main1") {
    const std::uint64_t written_byte_count = file_system_.get_written_byte_count();
    const auto result = try_open(name);
    EXPECT_EQ(file_system_.get_written_byte_count(), written_byte_count);
    return result ? Error{"it opened"} : result.error();
  }

  test_support::SimulatedFileSystem file_system_;
  test_support::MemoryStorage store_;
  consensus::DurableState state_;
  Lsn end_lsn_;
};

TEST_F(NodeStorageTest, ZeroedBlockAndMarkerAreAFaultyRangeAndNoLoss) {
  const Lsn flushed_lsn = append_frames(Epoch{1}, 3);
  const auto file =
      get_or_throw(file_system_.open_file(kSegmentPath, env::OpenMode::kReadWrite, env::Caching::kBuffered));
  for (const std::uint64_t offset : {env::kSectorBytes, env::kBlockBytes - env::kSectorBytes})
    get_or_throw(file->write(offset, std::string(env::kSectorBytes, '\0')));
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_verified_lsn(), end_lsn_);
  EXPECT_GE(storage->get_max_end_lsn(), flushed_lsn);
  EXPECT_EQ(storage->get_initial_state().directory_id(), state_.directory_id());
}

TEST_F(NodeStorageTest, RepairIsPendingUntilTheOwnDiskHasFailedAtTheEnd) {
  append_frames(Epoch{1}, 3);
  file_system_.flip_bit(kSegmentPath, 20);
  const auto storage = open_storage();
  EXPECT_TRUE(storage->is_repair_pending());
  storage->set_damage(std::nullopt, /*hole_lsn=*/Lsn{});
  EXPECT_FALSE(storage->is_repair_pending());
  storage->append_frame(make_first_frame());
  get_or_throw(storage->get_log().flush());
  EXPECT_TRUE(storage->is_repair_pending());
}

// Catches: bound_by_last_intact_epoch
TEST_F(NodeStorageTest, NewEpochLowersTheBoundOnlyToItsOwnStart) {
  add_epoch(end_lsn_);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  const Lsn cut_lsn = append_frames(Epoch{2}, 2);
  append_frames(Epoch{2}, 1);
  file_system_.flip_bit(kSegmentPath, end_lsn_.get_offset() + 20);  // It hides all of epoch 2.
  const auto storage = open_storage();
  add_epoch(cut_lsn);
  get_or_throw(storage->truncate_to_history(state_.record()));
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
  EXPECT_EQ(storage->get_max_end_lsn(), cut_lsn);
}

TEST_F(NodeStorageTest, ForcedEpochKeepsACopyOfTheFaultyRange) {
  const Lsn flushed_lsn = append_frames(Epoch{1}, 3);
  file_system_.flip_bit(kSegmentPath, end_lsn_.get_offset() + 20);
  const auto storage = open_storage();
  add_epoch(end_lsn_);
  state_.mutable_record()->mutable_history()->rbegin()->set_is_forced(true);
  get_or_throw(storage->truncate_to_history(state_.record()));
  EXPECT_EQ(storage->get_max_end_lsn(), end_lsn_);
  file_system_.flip_bit("/data/void-log-1/" + log::format_segment_name({}), end_lsn_.get_offset() + 20);
  EXPECT_EQ(get_or_throw(log::Log::open(file_system_, "/data/void-log-1", {}, Lsn{}))->get_end_lsn(),
            flushed_lsn);
}

TEST_F(NodeStorageTest, StoreThatDoesNotOpenLeavesTheLogUsable) {
  const auto storage = std::get<0>(
      get_or_throw(NodeStorage::open(file_system_, make_error(ErrorCode::kCorruption, "bad MANIFEST"),
                                     {.directory = "/data", .node_name = "main1"})));
  EXPECT_FALSE(storage->has_store());
  EXPECT_EQ(storage->get_store_error().value().message, "bad MANIFEST");
  EXPECT_EQ(storage->get_verified_lsn(), end_lsn_);
  EXPECT_EQ(storage->get_max_end_lsn(), end_lsn_);
  EXPECT_FALSE(storage->get_initial_state().has_loss());
  EXPECT_FALSE(storage->get_store().create_snapshot()->scan({}, [](const store::Row&) { return true; }));
}

TEST_F(NodeStorageTest, StoreThatIsOlderThanTheLogIsNotUsed) {
  const Lsn flushed_lsn = append_frames(Epoch{1}, 100);
  get_or_throw(open_storage()->get_log().trim(flushed_lsn));
  const auto storage = open_storage();
  EXPECT_FALSE(storage->has_store());
  EXPECT_EQ(storage->get_store_error().value().code, ErrorCode::kCorruption);
  EXPECT_EQ(storage->get_end_position(), (Position{Epoch{1}, flushed_lsn}));
}

TEST_F(NodeStorageTest, MissingStateFileKeepsTheLogAndCountsAsALoss) {
  get_or_throw(file_system_.remove_file("/data/state"));
  const auto storage = open_storage();
  EXPECT_TRUE(storage->get_initial_state().has_loss());
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

// Catches: trust_any_directory
TEST_F(NodeStorageTest, RefusesOtherName) {
  EXPECT_THAT(expect_refusal("dr1").message,
              HasSubstr("node main1 of cluster 0000000000000007, not to node dr1"));
}

TEST_F(NodeStorageTest, RefusesLogOfOtherCluster) {
  state_.mutable_owner()->set_cluster_id(8);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_THAT(expect_refusal().message, HasSubstr("0000000000000007, but /data to cluster 0000000000000008"));
}

TEST_F(NodeStorageTest, KeepsStateFileOfNewerFormat) {
  get_or_throw(env::write_checksummed_file(file_system_, "/data/state", 99, state_.SerializeAsString()));
  EXPECT_EQ(expect_refusal().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(NodeStorageTest, DamagedStateFileKeepsOwnerAndLog) {
  file_system_.flip_bit("/data/state", 20);
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_initial_state().owner().cluster_id(), 7U);
  EXPECT_THAT(storage->get_initial_state().loss().detail(), HasSubstr("damaged"));
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, LogOfUnknownClusterIsNotUsed) {
  for (const char* path : {"/data/state", "/data/log/owner", "/data/store/owner"})
    file_system_.flip_bit(path, 20);
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(get_or_throw(try_open())));
}

// Catches: trust_missing_log
TEST_F(NodeStorageTest, UnmountedLogVolumeHasNoBoundAndLeavesNoLoss) {
  for (const Position applied_position : {Position{}, Position{Epoch{1}, end_lsn_}}) {
    get_or_throw(store_.write({.state = {.position = applied_position}}));
    get_or_throw(file_system_.rename_directory("/data/log", "/volume"));
    for (int start_count = 0; start_count < 2; ++start_count)
      EXPECT_EQ(open_storage()->get_max_end_lsn(), Lsn::max());
    get_or_throw(file_system_.remove_directory("/data/log"));
    get_or_throw(file_system_.rename_directory("/volume", "/data/log"));
    const auto storage = open_storage();
    EXPECT_EQ(storage->get_initial_state().loss().detail(), "");
    EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
    EXPECT_EQ(storage->get_max_end_lsn(), end_lsn_);
  }
}

// Catches: trust_other_log
TEST_F(NodeStorageTest, EachChangeOfTheLogVolumeAfterAnAppendIsALoss) {
  get_or_throw(file_system_.rename_directory("/data/log", "/volume"));
  {
    const auto storage = open_storage();
    EXPECT_FALSE(storage->get_initial_state().has_loss());
    get_or_throw(storage->limit_max_end_lsn(end_lsn_));
    storage->append_frame(make_first_frame());
    get_or_throw(storage->get_log().flush());
  }
  EXPECT_FALSE(open_storage()->get_initial_state().has_loss());
  for (const auto& [hidden_path, mounted_path] :
       {std::pair("/mount-point", "/volume"), {"/volume", "/mount-point"}}) {
    get_or_throw(write_state_file(file_system_, "/data", state_));
    get_or_throw(file_system_.rename_directory("/data/log", hidden_path));
    get_or_throw(file_system_.rename_directory(mounted_path, "/data/log"));
    EXPECT_EQ(open_storage()->get_initial_state().directory_id(), 0U) << mounted_path;
  }
}

TEST_F(NodeStorageTest, ReadErrorDoesNotHideThatTheLogIsAnotherOne) {
  get_or_throw(save_log_id(file_system_, "/data", format_log_id(1)));
  file_system_.make_block_unreadable(kSegmentPath, 0);
  EXPECT_TRUE(open_storage()->get_initial_state().has_loss());
}

// Catches: keep_restored_void_log
TEST_F(NodeStorageTest, VoidFramesBelowTheAppliedLsnAreDroppedFromARestoredLog) {
  const Lsn void_end_lsn = append_frames(Epoch{1}, 2);
  add_epoch(end_lsn_);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  const test_support::SimulatedFileSystem snapshot = file_system_;
  for (const Lsn applied_lsn : {end_lsn_ + 100, void_end_lsn, void_end_lsn + 5000}) {
    file_system_ = snapshot;
    get_or_throw(store_.write({.state = {.position = {Epoch{2}, applied_lsn}}}));
    const auto storage = open_storage();
    EXPECT_EQ(storage->get_end_position(), (Position{Epoch{2}, applied_lsn}));
    EXPECT_EQ(storage->get_max_end_lsn(), Lsn::max());
    EXPECT_FALSE(storage->get_log().read_frames(end_lsn_, kMiB)) << applied_lsn.get_offset();
  }
}

TEST_F(NodeStorageTest, VoidEndOfARestoredLogIsNoConflictIfEarlierLogIsDamaged) {
  const Lsn cut_lsn = append_frames(Epoch{1}, 2);
  const Lsn applied_lsn = append_frames(Epoch{1}, 1);
  append_frames(Epoch{1}, 2);
  add_epoch(cut_lsn);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  get_or_throw(store_.write({.state = {.position = {Epoch{2}, applied_lsn}}}));
  file_system_.flip_bit(kSegmentPath, cut_lsn.get_offset() - 1);
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_end_position(), (Position{Epoch{2}, applied_lsn}));
  EXPECT_EQ(storage->get_max_end_lsn(), Lsn::max());
  EXPECT_EQ(consensus::describe_log_conflict(state_.record(), state_.record(), storage->get_end_position(),
                                             storage->get_commit_lsn()),
            "");
  EXPECT_FALSE(storage->get_log().read_frames(cut_lsn, kMiB));
}

// Catches: trust_unproven_store
TEST_F(NodeStorageTest, StoreOfAnEarlierEpochNeedsProofThatItIsNotVoid) {
  const Lsn applied_lsn = append_frames(Epoch{2}, 1);
  append_frames(Epoch{2}, 1);
  get_or_throw(store_.write({.state = {.position = {Epoch{1}, applied_lsn}}}));
  EXPECT_FALSE(open_storage()->has_store());
  file_system_.flip_bit(kSegmentPath, applied_lsn.get_offset() - 1);
  EXPECT_FALSE(open_storage()->has_store());

  add_epoch(applied_lsn);  // The damaged frame was of epoch 1 after all.
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_TRUE(open_storage()->has_store());
}

TEST_F(NodeStorageTest, LaterFrameOfItsEpochProvesThatTheStoreIsNotVoid) {
  const Lsn applied_lsn = append_frames(Epoch{1}, 1);
  append_frames(Epoch{1}, 1);
  append_frames(Epoch{2}, 1);
  get_or_throw(store_.write({.state = {.position = {Epoch{1}, applied_lsn}}}));
  file_system_.flip_bit(kSegmentPath, applied_lsn.get_offset() - 1);
  const auto storage = open_storage();
  EXPECT_TRUE(storage->has_store());
}

TEST_F(NodeStorageTest, AppliedFrameOfAnotherClaimIsDamage) {
  const Lsn void_end_lsn = append_frames(Epoch{1}, 1, /*claim_id=*/8);
  get_or_throw(store_.write({.state = {.position = {Epoch{1}, append_frames(Epoch{1}, 1, /*claim_id=*/9)}}}));
  state_.mutable_record()->mutable_history(0)->set_claim_id(9);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  const auto storage = open_storage();
  EXPECT_FALSE(storage->get_log().find_frame(end_lsn_));
  EXPECT_TRUE(storage->get_log().find_frame(void_end_lsn));
}

// Catches: trust_log_of_other_claim
TEST_F(NodeStorageTest, LogThatEndsWithAnotherClaimIsNotUsed) {
  append_frames(Epoch{1}, 1, /*claim_id=*/8);
  state_.mutable_record()->mutable_history(0)->set_claim_id(9);
  EXPECT_EQ(open_storage()->truncate_to_history(state_.record()), NodeStorage::Truncation::kNeedsRestart);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(get_or_throw(try_open())));
}

// Catches: trust_store_of_other_claim
TEST_F(NodeStorageTest, StoreOfAnotherClaimIsNotUsed) {
  log::FrameBuilder builder;
  builder.start_frame(end_lsn_, 0);
  const log::Frame frame = builder.seal({.epoch = Epoch{1}, .lsn = end_lsn_, .claim_id = 9});
  const Lsn applied_lsn = frame.get_end_lsn();
  {
    const auto storage = open_storage();
    storage->append_frame(frame);
    get_or_throw(storage->get_log().flush());
    storage->update_flushed_lsn();
    storage->set_commit_lsn(applied_lsn);
    get_or_throw(storage->get_database().replay_step());
    get_or_throw(storage->get_database().apply_step(/*force=*/true));
  }
  store::StorageState store_state = store_.get_applied_state();
  EXPECT_EQ(store_state.claim_id, 9);
  EXPECT_TRUE(open_storage()->has_store());

  store_state.claim_id = 8;
  get_or_throw(store_.write({.state = store_state}));
  EXPECT_FALSE(open_storage()->has_store());

  // The log now ends in a later epoch, so only the record has the claim.
  append_frames(Epoch{2}, 1, /*claim_id=*/10);
  add_epoch(applied_lsn);
  state_.mutable_record()->mutable_history(0)->set_claim_id(9);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_FALSE(open_storage()->has_store());
}

// Catches: open_log_at_store_of_other_claim
TEST_F(NodeStorageTest, StoreOfAnotherClaimBeyondTheLogDoesNotRaiseTheVerifiedLsn) {
  const Lsn flushed_lsn = append_frames(Epoch{1}, 2, /*claim_id=*/9);
  state_.mutable_record()->mutable_history(0)->set_claim_id(9);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  for (const std::uint64_t gap_bytes : {5 * kKiB, 500 * kKiB}) {  // Within and beyond the last segment.
    get_or_throw(store_.write({.state = {.position = {Epoch{1}, flushed_lsn + gap_bytes}, .claim_id = 8}}));
    const auto storage = open_storage();
    EXPECT_FALSE(storage->has_store());
    EXPECT_EQ(storage->get_verified_lsn(), flushed_lsn);
    EXPECT_EQ(storage->get_max_end_lsn(), flushed_lsn);
  }
}

// Catches: keep_store_of_other_claim
TEST_F(NodeStorageTest, StoreBeyondTheLogIsRejectedOnceARecordShowsAnotherClaim) {
  const Lsn flushed_lsn = append_frames(Epoch{1}, 2, /*claim_id=*/9);
  get_or_throw(store_.write({.state = {.position = {Epoch{1}, flushed_lsn + 5 * kKiB}, .claim_id = 8}}));
  state_.mutable_record()->mutable_history(0)->set_claim_id(9);
  EXPECT_EQ(open_storage()->truncate_to_history(state_.record()), NodeStorage::Truncation::kNeedsRestart);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  const auto storage = open_storage();
  EXPECT_FALSE(storage->has_store());
  EXPECT_EQ(storage->get_verified_lsn(), flushed_lsn);
  EXPECT_EQ(storage->truncate_to_history(state_.record()), NodeStorage::Truncation::kDone);
}

TEST_F(NodeStorageTest, VoidCheckIsIncompleteUntilTheHistoryHasTheEpochOfTheStore) {
  const Lsn applied_lsn = append_frames(Epoch{2}, 1);
  get_or_throw(store_.write({.state = {.position = {Epoch{2}, applied_lsn}}}));
  const auto storage = open_storage();
  EXPECT_FALSE(storage->get_log().is_void_check_complete());
  EXPECT_TRUE(storage->get_log().find_frame(end_lsn_));
  add_epoch(end_lsn_);
  get_or_throw(storage->truncate_to_history(state_.record()));
  EXPECT_TRUE(storage->get_log().is_void_check_complete());
}

TEST_F(NodeStorageTest, DamagedLogIsNotCutWhileTheStoreVolumeIsUnmounted) {
  get_or_throw(file_system_.rename_directory("/data/store", "/volume"));
  file_system_.flip_bit(kSegmentPath, 20);
  for (int start_count = 0; start_count < 2; ++start_count) {
    const auto storage = open_storage();
    get_or_throw(storage->get_log().flush());
    EXPECT_EQ(storage->get_max_end_lsn(), end_lsn_);
  }

  file_system_.flip_bit(kSegmentPath, 20);
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_initial_state().loss().detail(), "");
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, UnreadableOwnerFileIsRewrittenAndCountsAsALoss) {
  file_system_.make_block_unreadable("/data/log/owner", 0);
  file_system_.make_block_unreadable("/data/log/second-owner", 0);
  EXPECT_FALSE(NodeStorage::repair_owner_files(file_system_, "/data", "dr1", /*is_log_a_volume=*/true));
  get_or_throw(NodeStorage::repair_owner_files(file_system_, "/data", "main1", /*is_log_a_volume=*/true));
  EXPECT_EQ(find_owner_file_damage(file_system_, "/data"), std::nullopt);
  const auto storage = open_storage();
  EXPECT_THAT(storage->get_initial_state().loss().detail(), HasSubstr("Input/output error"));
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, DamagedOwnerFileIsNoLossUnlessTheLogMayBeAnotherNodes) {
  const auto repair_and_get_loss = [&](bool is_log_a_volume) {
    EXPECT_NE(find_owner_file_damage(file_system_, "/data"), std::nullopt);
    get_or_throw(NodeStorage::repair_owner_files(file_system_, "/data", "main1", is_log_a_volume));
    EXPECT_EQ(find_owner_file_damage(file_system_, "/data"), std::nullopt);
    return open_storage()->get_initial_state().loss().detail();
  };
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_EQ(repair_and_get_loss(true), "");
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/store/owner", offset);
  EXPECT_EQ(repair_and_get_loss(true), "");
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/log/owner", offset);
  EXPECT_EQ(repair_and_get_loss(true), "");

  // Each repair restores `second-owner`, which earlier releases did not write.
  get_or_throw(file_system_.remove_file("/data/log/second-owner"));
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_EQ(repair_and_get_loss(true), "");
  get_or_throw(file_system_.remove_file("/data/log/second-owner"));
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/log/owner", offset);
  EXPECT_EQ(repair_and_get_loss(false), "");

  consensus::DataOwner other_owner = state_.owner();
  other_owner.set_node_name("main3");
  for (const char* path : {"/data/log/owner", "/data/log/second-owner"})
    get_or_throw(env::write_checksummed_file(file_system_, path, 1, other_owner.SerializeAsString()));
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_THAT(repair_and_get_loss(true), HasSubstr("damaged"));
}

TEST_F(NodeStorageTest, OutageOfTheLogVolumeChangesNothing) {
  get_or_throw(open_storage()->get_log().prepare_segment(1));  // Its zeros stay readable.
  for (const std::string& name : get_or_throw(file_system_.list_directory("/data/log"))) {
    if (!name.starts_with("spare-")) file_system_.make_block_unreadable("/data/log/" + name, 0);
  }
  const std::uint64_t written_byte_count = file_system_.get_written_byte_count();
  EXPECT_FALSE(NodeStorage::repair_owner_files(file_system_, "/data", "main1", /*is_log_a_volume=*/true));
  EXPECT_EQ(file_system_.get_written_byte_count(), written_byte_count);
}

TEST_F(NodeStorageTest, DropsVoidLogOnlyWithoutEvidenceOfItsCommit) {
  add_epoch();
  state_.set_commit_epoch(1);
  state_.set_commit_lsn(end_lsn_.get_offset());
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_EQ(open_storage()->get_commit_lsn(), end_lsn_);
  state_.clear_commit_lsn();
  get_or_throw(write_state_file(file_system_, "/data", state_));
  EXPECT_EQ(open_storage()->get_end_lsn(), Lsn{});
}

}  // namespace
}  // namespace sitelog::node
