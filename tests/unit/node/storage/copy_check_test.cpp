#include "copy/copy_check.h"

#include <gmock/gmock.h>

#include <fstream>

#include "node/storage/payload_coverage.h"
#include "store/rocksdb/manifest_verification.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::node {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

void flip_bit(const std::filesystem::path& path, std::streamoff offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ 0x10));
}

// The log has payloads in 4 segments, then trimmed segments, then payloads in 4 more.
class CopyCheckTest : public testing::Test {
 protected:
  CopyCheckTest() {
    const std::string bytes(60 * kKiB, 'x');
    replica_.start_executing();
    for (int index = 0; index < 12; ++index) {
      const bool has_payload = index / 4 != 1;
      replica_.transaction->put({store::KeySpace::kTransfer, std::to_string(index)}, has_payload ? "" : bytes,
                                has_payload ? store::make_payload(bytes) : store::Payload{});
      get_or_throw(replica_.commit_transaction());
      replica_.commit_and_apply_all();
    }
    state_ = get_or_throw(storage_->create_checkpoint(copy_.get_path() / "store"));
    replica_.trim_log();
    create_directory(copy_.get_path() / "log");
    for (const log::SegmentInfo& segment : replica_.log->list_segments()) {
      const SharedBytes content =
          get_or_throw(env::read_whole_file(replica_.file_system, segment.path, env::Caching::kBuffered));
      segments_.push_back(
          {segment.start_lsn, segment.end_lsn,
           copy_.get_path() / fmt::format("log/{:020}-{:020}.log", segment.start_lsn, segment.end_lsn)});
      std::ofstream(segments_.back().path)
          << content.get_view().substr(0, segment.end_lsn - segment.start_lsn);
    }
  }

  std::filesystem::path find_store_file(std::string_view text) const {
    for (const auto& entry : std::filesystem::directory_iterator(copy_.get_path() / "store")) {
      if (entry.path().filename().native().find(text) != std::string::npos) return entry.path();
    }
    throw std::runtime_error("no such store file");
  }

  std::optional<ErrorCode> find_error_code() const {
    const Result<> checked =
        check_copy(replication::get_posix_copy_disk(), copy_.get_path(), state_.position);
    return checked ? std::nullopt : std::optional(checked.error().code);
  }

  std::unique_ptr<log::Log> open_copied_log() const {
    return get_or_throw(log::Log::open(env::get_posix_file_system(), copy_.get_path() / "log",
                                       {.segment_bytes = 64 * kKiB}, state_.position.lsn));
  }

  test_support::TemporaryDirectory directory_;
  test_support::TemporaryDirectory copy_;
  std::unique_ptr<store::Storage> storage_ = store::open_small_rocksdb(directory_.get_path() / "store");
  store::TestReplica replica_{*storage_, {.tail_bytes = kMiB, .keep_payloads_in_log = true}};
  store::StorageState state_;
  std::vector<log::SegmentInfo> segments_;  // Of the copy.
};

TEST_F(CopyCheckTest, RefusesACopyThatLacksAnyFile) {
  EXPECT_EQ(find_error_code(), std::nullopt);
  std::vector paths{find_store_file(".sst"), find_store_file("MANIFEST"), find_store_file("CURRENT")};
  for (const log::SegmentInfo& segment : segments_) paths.push_back(segment.path);
  for (const std::filesystem::path& path : paths) {
    rename(path, directory_.get_path() / "removed");
    EXPECT_EQ(find_error_code(), ErrorCode::kCorruption) << path;
    rename(directory_.get_path() / "removed", path);
  }
}

TEST_F(CopyCheckTest, RefusesADamagedManifest) {
  const std::filesystem::path path = find_store_file("MANIFEST");
  for (std::streamoff offset = 0; offset < static_cast<std::streamoff>(file_size(path)); offset += 5) {
    flip_bit(path, offset);
    EXPECT_EQ(find_error_code(), ErrorCode::kCorruption) << "offset=" << offset;
    flip_bit(path, offset);
  }
  EXPECT_TRUE(store::verify_closed_manifest(path.parent_path(), {}));
  flip_bit(path, 20);
  EXPECT_FALSE(store::verify_closed_manifest(path.parent_path(), {}));
}

TEST_F(CopyCheckTest, DeletedMiddleSegmentBecomesDamage) {
  remove(segments_[1].path);
  const auto log = open_copied_log();
  ASSERT_TRUE(schedule_payload_repair(*storage_, *log));
  EXPECT_THAT(log->take_damage_reports(), ElementsAre(segments_[1].start_lsn));
  ASSERT_TRUE(log->repair_frames(get_or_throw(replica_.log->read_frames(segments_[1].start_lsn, kMiB))));
  EXPECT_EQ(log->verify_frames(segments_[1].start_lsn, kMiB), segments_[1].end_lsn);
}

TEST_F(CopyCheckTest, DeletedSegmentBesideTrimmedLogIsCorruption) {
  remove(segments_[3].path);
  const Result<> scheduled = schedule_payload_repair(*storage_, *open_copied_log());
  ASSERT_FALSE(scheduled);
  EXPECT_EQ(scheduled.error().code, ErrorCode::kCorruption);
}

TEST_F(CopyCheckTest, VerificationFindsASegmentThatIsDeletedWhileOpen) {
  const auto log = open_copied_log();
  ASSERT_TRUE(log->verify_frames(segments_[1].start_lsn, kMiB));
  remove(segments_[1].path);
  EXPECT_FALSE(log->verify_frames(segments_[1].start_lsn, kMiB));
}

TEST_F(CopyCheckTest, RangeOfAnEarlierReleaseIsSplitAtTrimmedLog) {
  ASSERT_THAT(state_.log_payload_ranges, SizeIs(2));
  state_.log_payload_ranges = {{state_.log_payload_ranges[0].begin, state_.log_payload_ranges[1].end}};
  get_or_throw(storage_->write({.state = state_}));
  const auto log = open_copied_log();
  ASSERT_TRUE(schedule_payload_repair(*storage_, *log));
  EXPECT_THAT(log->take_damage_reports(), IsEmpty());
  EXPECT_THAT(storage_->get_applied_state().log_payload_ranges, SizeIs(2));
}

}  // namespace
}  // namespace sitelog::node
