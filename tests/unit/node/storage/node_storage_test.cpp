#include "node/storage/node_storage.h"

#include <gmock/gmock.h>

#include "consensus/record/record.h"
#include "log/segment_file.h"
#include "node/storage/state_file.h"
#include "support/memory_storage.h"
#include "support/simulated_file_system.h"

namespace sitelog::node {
namespace {

using testing::HasSubstr;

// The directory of node main1 in cluster 7, with one frame of epoch 1.
class NodeStorageTest : public testing::Test {
 protected:
  NodeStorageTest() {
    const auto storage = open_storage();
    state_ = storage->get_initial_state();
    state_.clear_suspect_reason();
    state_.mutable_owner()->set_cluster_id(7);
    state_.mutable_record()->set_format_version(consensus::kRecordFormatVersion);
    state_.mutable_record()->set_cluster_id(7);
    add_epoch();
    get_or_throw(storage->save_state(state_));
    log::FrameBuilder builder;
    builder.start_frame(Lsn{}, 0);
    storage->append_frame(builder.seal({.epoch = Epoch{1}}));
    get_or_throw(storage->get_log().flush());
    end_lsn_ = storage->get_end_lsn();
  }

  // The epoch starts at LSN 0.
  void add_epoch() {
    consensus::ClusterRecord& record = *state_.mutable_record();
    record.set_version(record.version() + 1);
    record.set_epoch(record.epoch() + 1);
    record.add_history()->set_epoch(record.epoch());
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

TEST_F(NodeStorageTest, ZerosBelowItsAcknowledgedLsnAreDamageExceptAtLevelReceived) {
  {
    const auto storage = open_storage();
    for (int count = 0; count < 3; ++count) {
      const Lsn lsn = storage->get_end_lsn();
      log::FrameBuilder builder;
      builder.start_frame(lsn, /*member_count=*/2);
      builder.append_record(std::string(1200, 'x'));
      storage->append_frame(builder.seal({.epoch = Epoch{1}, .lsn = lsn, .acked_lsns = {Lsn{}, lsn}}));
      get_or_throw(storage->get_log().flush());
    }
  }
  const auto file = get_or_throw(file_system_.open_file("/data/log/" + log::format_segment_name({}),
                                                        env::OpenMode::kReadWrite, env::Caching::kBuffered));
  for (const std::uint64_t offset : {env::kSectorBytes, env::kBlockBytes - env::kSectorBytes})
    get_or_throw(file->write(offset, std::string(env::kSectorBytes, '\0')));
  const test_support::SimulatedFileSystem damaged_disk = file_system_;
  config::Config config;
  for (const char* name : {"dr1", "main1", "main2"}) {
    config::NodeConfig& node = config.nodes.emplace_back();
    node.name = name;
    node.site = node.name.substr(0, node.name.size() - 1);
  }
  config.preferred_site = "main";
  consensus::Configuration& configuration = *state_.mutable_record()->mutable_configuration();
  configuration = get_or_throw(consensus::make_initial_record(config, 7)).configuration();
  const auto find_suspect_reason = [&](const char* ack_level) {
    file_system_ = damaged_disk;
    configuration.mutable_members(1)->set_ack_level(ack_level);
    get_or_throw(write_state_file(file_system_, "/data", state_));
    return open_storage()->get_initial_state().suspect_reason();
  };
  EXPECT_THAT(find_suspect_reason("flushed"), HasSubstr("this node acknowledged it"));
  EXPECT_THAT(find_suspect_reason("replayed"), HasSubstr("this node acknowledged it"));
  EXPECT_EQ(find_suspect_reason("received"), "");
}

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
  get_or_throw(env::write_checksummed_file(file_system_, "/data/state", 2, state_.SerializeAsString()));
  EXPECT_EQ(expect_refusal().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(NodeStorageTest, DamagedStateFileKeepsOwnerAndLog) {
  file_system_.flip_bit("/data/state", 20);
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_initial_state().owner().cluster_id(), 7U);
  EXPECT_THAT(storage->get_initial_state().suspect_reason(), HasSubstr("damaged"));
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, LogOfUnknownClusterIsNotUsed) {
  for (const char* path : {"/data/state", "/data/log/owner", "/data/store/owner"})
    file_system_.flip_bit(path, 20);
  EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(get_or_throw(try_open())));
}

TEST_F(NodeStorageTest, UnmountedLogVolumeNeedsAResetButLeavesNoSuspicion) {
  state_.set_start_count(1);
  get_or_throw(write_state_file(file_system_, "/data", state_));
  for (const Position applied_position : {Position{}, Position{Epoch{1}, end_lsn_}}) {
    get_or_throw(store_.write({.state = {.position = applied_position}}));
    get_or_throw(file_system_.rename_directory("/data/log", "/volume"));
    for (int start_count = 0; start_count < 2; ++start_count)
      EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(get_or_throw(try_open())));
    get_or_throw(file_system_.remove_directory("/data/log"));
    get_or_throw(file_system_.rename_directory("/volume", "/data/log"));
    const auto storage = open_storage();
    EXPECT_EQ(storage->get_initial_state().suspect_reason(), "");
    EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
  }
}

TEST_F(NodeStorageTest, DamagedLogIsNotCutWhileTheStoreVolumeIsUnmounted) {
  const std::string segment_path = "/data/log/" + log::format_segment_name({});
  get_or_throw(file_system_.rename_directory("/data/store", "/volume"));
  file_system_.flip_bit(segment_path, 20);
  const std::uint64_t written_byte_count = file_system_.get_written_byte_count();
  for (int start_count = 0; start_count < 2; ++start_count)
    EXPECT_TRUE(std::holds_alternative<NodeStorage::NeedsReset>(get_or_throw(try_open())));
  EXPECT_EQ(file_system_.get_written_byte_count(), written_byte_count);

  file_system_.flip_bit(segment_path, 20);  // An intact log opens without a store, and is replayed.
  const auto storage = open_storage();
  EXPECT_EQ(storage->get_initial_state().suspect_reason(), "");
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, UnreadableOwnerFileIsRewrittenAndMakesTheNodeSuspect) {
  file_system_.make_block_unreadable("/data/log/owner", 0);
  file_system_.make_block_unreadable("/data/log/second-owner", 0);
  EXPECT_FALSE(NodeStorage::repair_owner_files(file_system_, "/data", "dr1", /*is_log_a_volume=*/true));
  get_or_throw(NodeStorage::repair_owner_files(file_system_, "/data", "main1", /*is_log_a_volume=*/true));
  EXPECT_EQ(find_owner_file_damage(file_system_, "/data"), std::nullopt);
  const auto storage = open_storage();
  EXPECT_THAT(storage->get_initial_state().suspect_reason(), HasSubstr("Input/output error"));
  EXPECT_EQ(storage->get_end_lsn(), end_lsn_);
}

TEST_F(NodeStorageTest, DamagedOwnerFileLeavesNoSuspicionUnlessTheLogMayBeAnotherNodes) {
  const auto repair_and_get_suspicion = [&](bool is_log_a_volume) {
    EXPECT_NE(find_owner_file_damage(file_system_, "/data"), std::nullopt);
    get_or_throw(NodeStorage::repair_owner_files(file_system_, "/data", "main1", is_log_a_volume));
    EXPECT_EQ(find_owner_file_damage(file_system_, "/data"), std::nullopt);
    return open_storage()->get_initial_state().suspect_reason();
  };
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_EQ(repair_and_get_suspicion(true), "");
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/store/owner", offset);
  EXPECT_EQ(repair_and_get_suspicion(true), "");
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/log/owner", offset);
  EXPECT_EQ(repair_and_get_suspicion(true), "");

  // Each repair restores `second-owner`, which earlier releases did not write.
  get_or_throw(file_system_.remove_file("/data/log/second-owner"));
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_EQ(repair_and_get_suspicion(true), "");
  get_or_throw(file_system_.remove_file("/data/log/second-owner"));
  for (const std::uint64_t offset : {20U, 21U}) file_system_.flip_bit("/data/log/owner", offset);
  EXPECT_EQ(repair_and_get_suspicion(false), "");

  consensus::DataOwner other_owner = state_.owner();
  other_owner.set_node_name("main3");
  for (const char* path : {"/data/log/owner", "/data/log/second-owner"})
    get_or_throw(env::write_checksummed_file(file_system_, path, 1, other_owner.SerializeAsString()));
  file_system_.flip_bit("/data/log/owner", 20);
  EXPECT_THAT(repair_and_get_suspicion(true), HasSubstr("damaged"));
}

TEST_F(NodeStorageTest, OutageOfTheLogVolumeChangesNothing) {
  get_or_throw(open_storage()->get_log().prepare_segment(1));  // Its zeros stay readable.
  file_system_.make_block_unreadable("/data/log/owner", 0);
  file_system_.make_block_unreadable("/data/log/second-owner", 0);
  file_system_.make_block_unreadable("/data/log/" + log::format_segment_name({}), 0);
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
