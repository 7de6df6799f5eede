// What a rebuild keeps of the old data, and its installation.
#include "copy/rebuild_directory.h"

#include <gmock/gmock.h>

#include "copy/damaged_frames.h"
#include "copy/missing_log.h"
#include "copy/nested_segments.h"
#include "copy/old_log.h"
#include "log/segment_file.h"
#include "support/memory_storage.h"
#include "unit/log/log_fixture.h"

namespace sitelog::replication {
namespace {

using std::filesystem::path;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kFrameBytes = 8 * kKiB;
constexpr std::uint64_t kOldFrameCount = 16;
constexpr std::uint64_t kCheckpointFrameIndex = 20;

Lsn get_frame_lsn(std::uint64_t index) { return Lsn{index * kFrameBytes}; }
LsnRange get_frame_range(std::uint64_t begin, std::uint64_t end) {
  return {get_frame_lsn(begin), get_frame_lsn(end)};
}

class RebuildDirectoryTest : public testing::Test {
 protected:
  RebuildDirectoryTest() {
    open_log(Lsn{});
    for (std::uint64_t index = 0; index < kOldFrameCount; ++index) {
      log_->append(log::make_frame(get_frame_lsn(index), kFrameBytes));
      get_or_throw(log_->flush());
    }
    for (const char* directory : {"/data/store", "/data/rebuild/store", "/data/rebuild/log"})
      get_or_throw(file_system_.create_directory(directory));
    write_file("/data/store/old", "");
    write_file("/data/rebuild/store/new", "");
    set_checkpoint(kCheckpointFrameIndex);
  }

  void set_checkpoint(std::uint64_t frame_index) {
    state_ = {.position = {Epoch{1}, get_frame_lsn(frame_index)},
              .log_payload_ranges = {get_frame_range(0, frame_index)}};
    CheckpointManifest& manifest = *copy_.progress.mutable_manifest();
    manifest.set_epoch(1);
    manifest.set_lsn(state_.position.lsn.get_offset());
    *manifest.mutable_deferred_log() = encode_ranges(state_.log_payload_ranges);
  }

  void open_log(Lsn scan_from_lsn) {
    log_.reset();
    log_ = get_or_throw(log::Log::open(file_system_, "/data/log",
                                       {.segment_bytes = 32 * kKiB, .cache_bytes = 0}, scan_from_lsn));
  }

  void write_file(const path& file_path, std::string_view bytes) {
    const auto file =
        get_or_throw(file_system_.open_file(file_path, env::OpenMode::kCreate, env::Caching::kBuffered));
    get_or_throw(file->write(0, bytes));
    get_or_throw(file->try_sync());
    get_or_throw(file_system_.sync_directory(file_path.parent_path()));
  }

  bool has_file(const path& file_path) { return get_or_throw(file_system_.has_file(file_path)); }

  void damage_frame(std::uint64_t index, std::uint64_t offset = 1000) {
    const log::SegmentInfo segment = log_->find_stored_segment_from(get_frame_lsn(index)).value();
    file_system_.flip_bit(segment.path, get_frame_lsn(index) - segment.start_lsn + offset);
  }

  void commit_copy() {
    const Lsn end_lsn = state_.position.lsn;
    get_or_throw(write_progress(file_system_, copy_.path, copy_.progress));
    get_or_throw(finish_copy(disk_, copy_, end_lsn, nullptr, &old_store_));
    if (!copy_.progress.keeps_log()) {
      if (log_->get_max_end_lsn() > end_lsn)
        get_or_throw(log::save_max_end_lsn(file_system_, copy_.path / "log", log_->get_max_end_lsn()));
      get_or_throw(keep_old_log(disk_, copy_, end_lsn, *log_, "/data/log", is_on_history_));
      get_or_throw(log::mark_as_copy(file_system_, copy_.path / "log"));
    }
    log_.reset();
    ASSERT_TRUE(commit_rebuild(file_system_, "/data"));
  }

  void rebuild_node() {
    commit_copy();
    get_or_throw(install_rebuilt_data(disk_, "/data"));
    remove_discarded_data(file_system_, "/data");
    open_log(state_.position.lsn);
    get_or_throw(open_missing_log(file_system_, "/data/log", *log_));
  }

  // Returns the indexes of the old frames that the log does not have intact.
  std::vector<std::uint64_t> list_lost_frames() const {
    std::vector<std::uint64_t> indexes;
    for (std::uint64_t index = 0; index < kOldFrameCount; ++index) {
      if (!log_->verify_frames(get_frame_lsn(index), 1)) indexes.push_back(index);
    }
    return indexes;
  }

  std::optional<path> find_aside_path() {
    for (const std::string& name : get_or_throw(file_system_.list_directory("/data"))) {
      if (name.starts_with("aside-")) return path("/data") / name;
    }
    return std::nullopt;
  }

  std::size_t count_files(std::string_view suffix) {
    return static_cast<std::size_t>(
        std::ranges::count_if(get_or_throw(file_system_.list_directory("/data/log")),
                              [&](const std::string& name) { return name.ends_with(suffix); }));
  }

  test_support::SimulatedFileSystem file_system_;
  test_support::MemoryStorage old_store_;
  store::StorageState state_;
  const CopyDisk disk_{file_system_, [this](const auto& /*directory*/) { return state_; }};
  CopyDirectory copy_{"/data/rebuild"};
  std::unique_ptr<log::Log> log_;
  log::Log::FramePredicate is_on_history_ = [](const log::Frame&) { return true; };
};

// Catches: discard_old_faulty_range
TEST_F(RebuildDirectoryTest, RebuildKeepsTheFramesOfTheFaultyRange) {
  damage_frame(1);
  damage_frame(9, /*offset=*/0);
  open_log(Lsn{});
  ASSERT_EQ(log_->get_end_lsn(), get_frame_lsn(1));
  rebuild_node();
  EXPECT_THAT(log_->get_missing_ranges(),
              ElementsAre(get_frame_range(kOldFrameCount, kCheckpointFrameIndex)));
  get_or_throw(report_damaged_frames(file_system_, *log_, "/data/store"));
  EXPECT_THAT(log_->take_damage_reports(),
              ElementsAre(log_->find_segment(get_frame_lsn(1)).value().start_lsn,
                          log_->find_segment(get_frame_lsn(9)).value().start_lsn));
  EXPECT_THAT(list_lost_frames(), ElementsAre(1, 9));
}

TEST_F(RebuildDirectoryTest, FramesAfterTheLastValidOneStayInAFileBeyondTheBackfill) {
  damage_frame(1);
  open_log(Lsn{});
  is_on_history_ = [](const log::Frame& frame) {
    return frame.get_lsn() < get_frame_lsn(kOldFrameCount - 2);
  };
  rebuild_node();
  EXPECT_THAT(list_lost_frames(), ElementsAre(1, kOldFrameCount - 2, kOldFrameCount - 1));
  EXPECT_EQ(log_->get_missing_ranges().at(0).begin, get_frame_lsn(kOldFrameCount - 2));
  EXPECT_NE(count_files(kUnverifiedExtension), 0);
  get_or_throw(save_missing_log(file_system_, "/data/log", {}));
  EXPECT_NE(count_files(kUnverifiedExtension), 0);
}

TEST_F(RebuildDirectoryTest, NewLogContinuesAFaultyRangeThatEndsBeyondTheCopy) {
  damage_frame(1);
  open_log(Lsn{});
  set_checkpoint(6);
  rebuild_node();
  ASSERT_EQ(log_->get_end_lsn(), get_frame_lsn(6));
  while (log_->has_faulty_range()) {
    const std::vector<log::Frame> frames = log_->verify_faulty_range(kMiB, is_on_history_);
    ASSERT_FALSE(frames.empty()) << log_->get_end_lsn().get_offset();
    for (const log::Frame& frame : frames) log_->append(frame);
    get_or_throw(log_->flush());
  }
  EXPECT_THAT(list_lost_frames(), ElementsAre(1));
}

TEST_F(RebuildDirectoryTest, RebuildKeepsLogThatOnlyATrimRecordCallsArchived) {
  state_.archive = {std::exchange(state_.log_payload_ranges, {}), state_.position.lsn};
  copy_.progress.mutable_manifest()->clear_deferred_log();
  rebuild_node();
  EXPECT_THAT(list_lost_frames(), IsEmpty());
}

TEST_F(RebuildDirectoryTest, OldStoreSuppliesThePayloadsOfADamagedFrame) {
  const LsnRange frame = get_frame_range(kOldFrameCount, kOldFrameCount + 1);
  const store::StoredPayload payload{frame.begin + 200, "the last copy"};
  get_or_throw(old_store_.write({.payloads = {&payload, 1}}));
  const std::string file_path = "store/" + format_damaged_file_name(frame);
  copy_.progress.mutable_manifest()->add_files()->set_path(file_path);
  write_file(copy_.path / file_path, std::string(kFrameBytes, '\0'));
  rebuild_node();
  EXPECT_EQ(get_or_throw(log_->read_bytes(payload.address, payload.bytes.size())).get_view(), payload.bytes);
}

TEST_F(RebuildDirectoryTest, OldBlobFilesAreKeptIfTheNewStoreReliesOnTheArchive) {
  write_file("/data/store/1.blob", "payloads");
  state_.archive = {std::exchange(state_.log_payload_ranges, {}), state_.position.lsn};
  copy_.progress.mutable_manifest()->clear_deferred_log();
  rebuild_node();
  EXPECT_FALSE(has_file("/data/replaced"));
  EXPECT_TRUE(has_file(find_aside_path().value() / "replaced/store/1.blob"));
}

TEST_F(RebuildDirectoryTest, OldBlobFilesAreDeletedIfTheNewLogHasTheArchivedRange) {
  write_file("/data/store/1.blob", "payloads");
  state_.log_payload_ranges.clear();
  state_.archive = {{get_frame_range(0, kOldFrameCount)}, state_.position.lsn};
  copy_.progress.mutable_manifest()->clear_deferred_log();
  rebuild_node();
  EXPECT_FALSE(has_file("/data/replaced"));
  EXPECT_EQ(find_aside_path(), std::nullopt);
}

TEST_F(RebuildDirectoryTest, DamagedProgressFileKeepsTheLog) {
  copy_.progress.set_keeps_log(true);
  commit_copy();
  get_or_throw(file_system_.remove_directory("/data/store"));
  file_system_.flip_bit("/data/rebuilt/progress", 20);
  EXPECT_EQ(install_rebuilt_data(disk_, "/data"), Lsn{});
  EXPECT_FALSE(has_file("/data/store/new"));
  open_log(Lsn{});
  EXPECT_THAT(list_lost_frames(), IsEmpty());
}

TEST_F(RebuildDirectoryTest, ReplacementWithoutItsStoreKeepsTheLog) {
  copy_.progress.set_keeps_log(true);
  commit_copy();
  get_or_throw(file_system_.remove_directory("/data/rebuilt/store"));
  file_system_.flip_bit("/data/rebuilt/progress", 20);
  EXPECT_EQ(install_rebuilt_data(disk_, "/data"), Lsn{});
  EXPECT_TRUE(has_file("/data/store/old"));
  open_log(Lsn{});
  EXPECT_THAT(list_lost_frames(), IsEmpty());
}

TEST_F(RebuildDirectoryTest, CrashAndDamagedProgressFileLeaveTheOldOrTheNewData) {
  commit_copy();
  const test_support::SimulatedFileSystem committed = file_system_;
  for (std::uint64_t operation_count = 0;; ++operation_count) {
    file_system_ = committed;
    file_system_.schedule_power_loss(operation_count);
    try {
      get_or_throw(install_rebuilt_data(disk_, "/data"));
      break;
    } catch (const test_support::SimulatedCrash&) {
      if (has_file("/data/rebuilt/progress")) file_system_.flip_bit("/data/rebuilt/progress", 20);
    }
    get_or_throw(install_rebuilt_data(disk_, "/data"));
    const bool has_new_log = has_file("/data/log/missing-payloads");
    EXPECT_TRUE(has_file(has_new_log ? "/data/store/new" : "/data/store/old")) << operation_count;
  }
}

class NestedSegmentTest : public RebuildDirectoryTest {
 protected:
  // The log keeps only its last segment, and lists the others as missing.
  NestedSegmentTest() {
    get_or_throw(log_->trim(Lsn::max()));
    start_index_ = log_->get_start_lsn().get_offset() / kFrameBytes;
    get_or_throw(save_missing_log(file_system_, "/data/log", {get_frame_range(0, start_index_)}));
    log_.reset();
  }

  path write_segment(std::uint64_t begin, std::uint64_t end, bool has_named_end = true) {
    std::string bytes;
    for (std::uint64_t index = begin; index < end; ++index)
      bytes += log::make_frame(get_frame_lsn(index), kFrameBytes).get_bytes().get_view();
    path file_path =
        path("/data/log") /
        log::format_segment_name(
            {get_frame_lsn(begin), has_named_end ? std::optional(get_frame_lsn(end)) : std::nullopt});
    write_file(file_path, bytes);
    return file_path;
  }

  void expect_complete_log() {
    get_or_throw(merge_nested_segments(file_system_, "/data/log"));
    open_log(get_frame_lsn(kOldFrameCount));
    EXPECT_EQ(log_->get_start_lsn(), Lsn{});
    EXPECT_THAT(list_lost_frames(), IsEmpty());
  }

  std::uint64_t start_index_ = 0;
};

TEST_F(NestedSegmentTest, SegmentOfABackupReplacesTheFetchedParts) {
  write_segment(0, 2);
  write_segment(4, 5);
  write_segment(0, start_index_);
  expect_complete_log();
  EXPECT_EQ(count_files(".nested"), 0);
}

TEST_F(NestedSegmentTest, SegmentWithoutAnEndReplacesTheFetchedParts) {
  write_segment(0, 2);
  write_segment(4, 5);
  write_segment(0, start_index_, /*has_named_end=*/false);
  expect_complete_log();
}

TEST_F(NestedSegmentTest, EachCopySuppliesWhatTheOtherHasDamaged) {
  write_segment(0, 2);
  file_system_.flip_bit(write_segment(4, 5), 1000);
  file_system_.flip_bit(write_segment(0, start_index_), 1000);
  expect_complete_log();
  EXPECT_EQ(count_files(".nested"), 1);
}

TEST_F(NestedSegmentTest, SegmentsOfDifferentHistoriesAreLeftUnchanged) {
  const path outer_path = write_segment(0, start_index_);
  const auto read_file = [&](const path& file_path) {
    return std::string(
        get_or_throw(env::read_whole_file(file_system_, file_path, env::Caching::kBuffered)).get_view());
  };
  for (const std::uint64_t index : {0, 4}) {
    const path inner_path = write_segment(index, index + 1);
    const std::string inner_bytes(
        log::make_frame(get_frame_lsn(index), kFrameBytes, Epoch{2}).get_bytes().get_view());
    write_file(inner_path, inner_bytes);
    if (index != 0) file_system_.flip_bit(outer_path, get_frame_lsn(index).get_offset() + 1000);
    const std::string outer_bytes = read_file(outer_path);
    get_or_throw(merge_nested_segments(file_system_, "/data/log"));
    EXPECT_TRUE(read_file(outer_path) == outer_bytes);
    EXPECT_TRUE(read_file(inner_path) == inner_bytes);
    get_or_throw(file_system_.remove_file(inner_path));
  }
}

TEST_F(NestedSegmentTest, AdjacentSegmentsStay) {
  write_segment(0, 2, /*has_named_end=*/false);
  write_segment(2, start_index_);
  expect_complete_log();
}

}  // namespace
}  // namespace sitelog::replication
