// The upload of checkpoints, and the decision that one is due.
#include <gmock/gmock.h>

#include <random>

#include "archive/format/checkpoint_writer.h"
#include "archive/format/object_upload.h"
#include "archive/state/state_changes.h"
#include "archive/upload/checkpoint_planner.h"
#include "archive/upload/upload_jobs.h"
#include "support/faulty_object_store.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::archive {
namespace {

using test_support::FaultyObjectStore;

constexpr std::int64_t kTimeMs = 1'800'000'000'000;
constexpr Duration kInterval = std::chrono::hours(6);

// The log has a payload in each frame. A location gets one object for each frame that is not in a gap.
class CheckpointTest : public testing::Test {
 protected:
  CheckpointTest() {
    record_.set_cluster_id(7);
    record_.set_epoch(1);
    record_.add_history()->set_epoch(1);
    state_ = make_initial_state(record_, {{Lsn{}, Lsn::max()}});
    replica_.start_executing();
    write_frames(4);
  }

  void write_frames(int count) {
    for (; count > 0; --count) {
      std::string payload(60 * kKiB, 'x');
      std::ranges::generate(payload, std::ref(random_));
      replica_.transaction->put({store::KeySpace::kTransfer, std::to_string(frames_.size())}, "",
                                store::make_payload(payload));
      get_or_throw(replica_.commit_transaction());
      frames_.push_back(replica_.seal_frame());
      replica_.commit_and_apply_all();
    }
  }
  LsnRange get_frame_range(std::size_t index) const {
    return {frames_.at(index).get_lsn(), frames_.at(index).get_end_lsn()};
  }
  Lsn get_end_lsn() const { return frames_.back().get_end_lsn(); }

  void upload_log(ObjectStore& store) {
    get_or_throw(upload_history(store, state_, record_));
    Sha256 chain{};
    for (const log::Frame& frame : frames_) {
      if (!contains_range(list_object_ranges(state_), {frame.get_lsn(), frame.get_end_lsn()})) continue;
      EncodedLogObject object(get_last_branch_id(state_), {&frame, 1});
      object.set_previous_chain(chain);
      chain = object.get_header().compute_chain();
      get_or_throw(upload_log_object(store, object));
    }
  }

  Result<CheckpointName> upload(ObjectStore& store, std::int64_t unix_time_ms = kTimeMs,
                                const std::vector<CheckpointName>& earlier_checkpoints = {},
                                const LsnRanges& unrepairable_log = {}) {
    const replication::CopyOrigin origin{
        .directory = directory_.get_path(),
        .log = *replica_.log,
        .create_checkpoint = std::bind_front(&store::Storage::create_checkpoint, storage_.get()),
        .report_store_corruption = [](const std::string& description) { ADD_FAILURE() << description; }};
    return upload_checkpoint(store, replication::get_posix_copy_disk(), origin,
                             {get_last_branch_id(state_), unix_time_ms, list_unarchived_ranges(state_),
                              unrepairable_log, earlier_checkpoints, may_omit_payloads_},
                             {.first_retry_delay = {}});
  }

  CheckpointAssessment assess(const std::shared_ptr<ObjectStore>& store) {
    return get_or_throw(CheckpointPlanner(store, get_last_branch_id(state_))
                            .assess_checkpoints(state_, get_end_lsn(), kTimeMs));
  }
  bool can_improve(const CheckpointName& name, const log::Log& log) {
    return can_improve_checkpoint(
        get_or_throw(read_manifest({store_}, name)), log,
        list_unarchived_payloads(storage_->get_applied_state(), list_unarchived_ranges(state_)));
  }

  std::mt19937 random_{1};
  test_support::TemporaryDirectory directory_;
  std::unique_ptr<store::Storage> storage_ = store::open_small_rocksdb(directory_.get_path() / "store");
  store::TestReplica replica_{*storage_, {.tail_bytes = kMiB, .keep_payloads_in_log = true}};
  std::vector<log::Frame> frames_;
  consensus::ClusterRecord record_;
  ArchiveState state_;
  bool may_omit_payloads_ = false;
  std::shared_ptr<FaultyObjectStore> store_ = std::make_shared<FaultyObjectStore>();
};

TEST_F(CheckpointTest, UploadFinishesAlthoughOneRequestInTwentyFails) {
  write_frames(100);
  add_gaps(state_, {{Lsn{}, frames_.back().get_lsn()}});
  upload_log(*store_);
  int failure_count = 0;
  store_->set_request_hook([&](const std::string&) {
    const bool should_fail = random_() % 20 == 0;
    failure_count += should_fail ? 1 : 0;
    store_->set_fault(should_fail ? FaultyObjectStore::Fault::kOutage : FaultyObjectStore::Fault::kNone);
  });
  const CheckpointName name = get_or_throw(upload(*store_));
  EXPECT_GT(failure_count, 0);
  store_->set_request_hook({});
  store_->set_fault(FaultyObjectStore::Fault::kNone);
  EXPECT_EQ(assess(store_).restorable_lsn, name.lsn);
}

TEST_F(CheckpointTest, LocationThatLosesAChunkDuringTheUploadGetsNoManifest) {
  std::string first_name;
  store_->set_request_hook([&](const std::string& name) {
    if (first_name.empty()) first_name = name;
    if (name != first_name) store_->remove_object(first_name);
  });
  EXPECT_FALSE(upload(*store_));
  EXPECT_THAT(get_or_throw(list_checkpoints({store_}, get_last_branch_id(state_))), testing::IsEmpty());
}

TEST_F(CheckpointTest, CheckpointIsDueIfTheNewestPrecedesTheSkipOfEarlierLog) {
  get_or_throw(upload(*store_));
  add_gaps(state_, {get_frame_range(1)});
  upload_log(*store_);
  EXPECT_TRUE(assess(store_).is_due(kTimeMs, kInterval));
  EXPECT_EQ(assess(store_).restorable_lsn, std::nullopt);
  get_or_throw(upload(*store_, kTimeMs + 1));
  EXPECT_FALSE(assess(store_).is_due(kTimeMs, kInterval));
  EXPECT_EQ(assess(store_).restorable_lsn, get_end_lsn());
}

TEST_F(CheckpointTest, CheckpointIsDueIfTheNewestLacksAChunk) {
  upload_log(*store_);
  const CheckpointName name = get_or_throw(upload(*store_));
  EXPECT_EQ(assess(store_).time_ms, kTimeMs);
  store_->remove_object(get_or_throw(store_->list_after(format_chunk_name(name, ""), "", 1)).at(0));
  EXPECT_EQ(assess(store_).time_ms, 0);
  EXPECT_TRUE(assess(store_).is_due(kTimeMs, kInterval));
}

TEST_F(CheckpointTest, TimeInTheFutureNeitherPostponesNorHidesALaterCheckpoint) {
  upload_log(*store_);
  get_or_throw(upload(*store_, kTimeMs + std::int64_t{60} * 86'400'000));
  EXPECT_TRUE(assess(store_).is_due(kTimeMs, kInterval));
  get_or_throw(upload(*store_));
  EXPECT_EQ(assess(store_).time_ms, kTimeMs);
  EXPECT_FALSE(assess(store_).is_due(kTimeMs, kInterval));
}

TEST_F(CheckpointTest, FilledLocationGetsTheFirstCheckpointAfterEachGap) {
  std::vector<CheckpointName> expected_names;
  for (int count = 0; count < 2; ++count) {
    add_gaps(state_, {get_frame_range(frames_.size() - 3)});
    expected_names.push_back(get_or_throw(upload(*store_)));
    write_frames(1);
    get_or_throw(upload(*store_));
    write_frames(4);
  }
  const auto filled_store = std::make_shared<FaultyObjectStore>();
  for (const auto& store : {store_, filled_store}) upload_log(*store);
  get_or_throw(upload(*filled_store));

  CheckpointPlanner planner(filled_store, get_last_branch_id(state_));
  for (const CheckpointName& name : expected_names) {
    ASSERT_EQ(get_or_throw(planner.find_missing_checkpoint(state_, get_end_lsn(), store_)), name);
    get_or_throw(copy_checkpoint({store_}, name, *filled_store));
    RestorabilityScanner scanner({filled_store}, name.branch);
    EXPECT_NE(get_or_throw(scanner.find_restorable_ranges({.cut_lsn = name.lsn})).find_range(name.lsn),
              nullptr);
  }
  EXPECT_EQ(get_or_throw(planner.find_missing_checkpoint(state_, get_end_lsn(), store_)), std::nullopt);
}

TEST_F(CheckpointTest, CheckpointCanBeImprovedOnceItsDamagedFrameIsRepaired) {
  add_gaps(state_, {{Lsn{}, get_frame_range(3).begin}});
  const CheckpointName intact_name = get_or_throw(upload(*store_));
  const std::filesystem::path segment_path = replica_.log->find_segment(Lsn{}).value().path;
  replica_.file_system.flip_bit(segment_path, 10 * kKiB);
  const CheckpointName damaged_name = get_or_throw(upload(*store_, kTimeMs + 1, {}, {get_frame_range(0)}));
  const CheckpointName name = get_or_throw(upload(*store_, kTimeMs + 2, {intact_name}, {get_frame_range(0)}));
  EXPECT_FALSE(can_improve(damaged_name, *replica_.log));
  replica_.file_system.flip_bit(segment_path, 10 * kKiB);
  EXPECT_TRUE(can_improve(damaged_name, *replica_.log));
  EXPECT_FALSE(can_improve(name, *replica_.log)) << "it has the intact frame of the previous checkpoint";
}

TEST_F(CheckpointTest, CheckpointCarriesWhatTheNodeStillHasOfALostObject) {
  state_.set_archived_lsn(get_end_lsn().get_offset());
  std::string coverage;
  store::append_archive_coverage(coverage, make_coverage(state_));
  replica_.transaction->put(store::kArchiveCoverageKey, coverage);
  get_or_throw(replica_.commit_transaction());
  replica_.commit_and_apply_all();
  ASSERT_THAT(storage_->get_applied_state().log_payload_ranges, testing::IsEmpty());
  const CheckpointName old_name = get_or_throw(upload(*store_));

  ArchivePoint next_start;
  next_start.set_lsn(get_end_lsn().get_offset());
  skip_lost_objects(state_, Lsn{}, next_start);
  get_or_throw(replica_.log->trim(get_frame_range(2).begin));
  ASSERT_GT(replica_.log->get_start_lsn(), Lsn{});
  EXPECT_TRUE(can_improve(old_name, *replica_.log));
  EXPECT_FALSE(can_improve(get_or_throw(upload(*store_, kTimeMs + 1)), *replica_.log));
}

TEST_F(CheckpointTest, NodeThatLacksPayloadsTakesThemFromThePreviousCheckpoint) {
  add_gaps(state_, {{Lsn{}, get_frame_range(3).begin}});
  const CheckpointName complete_name = get_or_throw(upload(*store_));
  EXPECT_FALSE(can_improve(complete_name, *replica_.log));
  const std::unique_ptr<log::Log> complete_log =
      get_or_throw(log::Log::open(replica_.file_system, "/complete", {.segment_bytes = 64 * kKiB}, Lsn{}));
  for (const log::Frame& frame : frames_) complete_log->append(frame);
  get_or_throw(complete_log->flush());
  get_or_throw(replica_.log->trim(get_end_lsn()));

  EXPECT_FALSE(upload(*store_, kTimeMs + 1)) << "a member may have the payloads";
  may_omit_payloads_ = true;
  const CheckpointName incomplete_name = get_or_throw(upload(*store_, kTimeMs + 1));
  EXPECT_FALSE(can_improve(incomplete_name, *replica_.log));
  EXPECT_TRUE(can_improve(incomplete_name, *complete_log));
  EXPECT_TRUE(has_omitted_payloads(get_or_throw(read_manifest({store_}, incomplete_name)),
                                   get_or_throw(read_manifest({store_}, complete_name)),
                                   storage_->get_applied_state().log_payload_ranges));
  may_omit_payloads_ = false;
  // In another month, so that the chunks are copied.
  const CheckpointName name = get_or_throw(
      upload(*store_, kTimeMs + std::int64_t{40} * 86'400'000, {incomplete_name, complete_name}));
  EXPECT_FALSE(can_improve(name, *complete_log));
}

}  // namespace
}  // namespace sitelog::archive
