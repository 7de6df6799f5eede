// Backups on the real file system, among them those whose manifest has the checksums of damaged content.
#include <gmock/gmock.h>

#include <fstream>

#include "consensus/record/record.h"
#include "copy/missing_log.h"
#include "log/segment_file.h"
#include "store/record.h"
#include "store/rocksdb/rocksdb_storage.h"
#include "support/temporary_directory.h"
#include "tools/backup/backup_repair.h"
#include "tools/backup/backup_staging.h"
#include "tools/backup/file_inspection.h"
#include "tools/backup/log_replay.h"
#include "tools/backup/restore.h"

namespace sitelog::admin {
namespace {

using std::filesystem::path;
using testing::HasSubstr;
using testing::ThrowsMessage;
using Frames = std::vector<log::Frame>;

constexpr std::size_t kFrameCount = 12;
constexpr std::size_t kPayloadBytes = 8 * kKiB;

// The frames of all calls have the same boundaries.
Frames make_frames(Epoch epoch = Epoch{1}, char payload_byte = 'p') {
  Frames frames;
  log::FrameBuilder builder;
  const std::string payload(kPayloadBytes, payload_byte);
  for (Lsn lsn; frames.size() < kFrameCount; lsn = frames.back().get_end_lsn()) {
    const std::string key = fmt::format("key-{:02}", frames.size());
    std::array changes{
        store::Change{{store::KeySpace::kKeyValue, key}, "value", store::make_payload(payload)}};
    builder.start_frame(lsn, 0);
    store::append_record(changes, builder);
    frames.push_back(builder.seal({.epoch = epoch, .lsn = lsn}));
  }
  return frames;
}

void write_segments(const path& directory, const Frames& frames, std::size_t frames_per_segment = 4) {
  std::filesystem::remove_all(directory);
  std::filesystem::create_directories(directory);
  for (std::size_t first = 0; first < frames.size(); first += frames_per_segment) {
    const auto part = std::span(frames).subspan(first, frames_per_segment);
    std::ofstream file(directory /
                       log::format_segment_name({part.front().get_lsn(), part.back().get_end_lsn()}));
    for (const log::Frame& frame : part) file << frame.get_bytes().get_view();
  }
}

path find_first_file(const path& directory, std::string_view extension) {
  std::set<path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == extension) paths.insert(entry.path());
  }
  SITELOG_CHECK(!paths.empty(), "{} has no {} file", directory.native(), extension);
  return *paths.begin();
}

void flip_bit(const path& file_path, std::streamoff offset) {
  std::fstream file(file_path);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ 1));
}

class BackupContentTest : public testing::Test {
 protected:
  BackupContentTest() {
    config.nodes[0].data_directory = root.get_path() / "restored";
    *empty_manifest.mutable_record() = get_or_throw(consensus::make_initial_record(config, 1));
    empty_manifest.mutable_record()->add_history()->set_epoch(1);
    empty_manifest.set_epoch(1);
    empty_manifest.set_lsn(frames.back().get_end_lsn().get_offset());
  }

  void write_mirror(bool keeps_payloads_in_log = true, std::size_t frames_per_segment = 4) {
    std::filesystem::remove_all(mirror_path);
    write_segments(mirror_path / "log", frames, frames_per_segment);
    const test_support::TemporaryDirectory node;
    const auto store = get_or_throw(
        store::open_rocksdb_storage({.directory = node.get_path() / "store", .memory_bytes = 64 * kMiB}));
    const auto log = get_or_throw(log::Log::open(env::get_posix_file_system(), node.get_path() / "log",
                                                 {.segment_bytes = kMiB}, Lsn{}));
    store::Database database({.tail_bytes = 8 * kMiB, .keep_payloads_in_log = keeps_payloads_in_log}, *store,
                             *log);
    replay_log([&](Lsn) { return frames; }, nullptr, {Epoch{1}, Lsn{empty_manifest.lsn()}}, *log, *store,
               database);
    get_or_throw(store->create_checkpoint(mirror_path / "store"));
  }

  Result<Backup> publish_mirror(const Backup* previous = nullptr) {
    BackupManifest manifest = empty_manifest;
    return stage_files(mirror_path, staging_path, previous, manifest).map([&] {
      return publish_backup(staging_path, manifest);
    });
  }

  // As release 0.2.0 did.
  Backup publish_unverified_mirror() {
    BackupManifest manifest = empty_manifest;
    std::filesystem::copy(
        mirror_path, staging_path,
        std::filesystem::copy_options::recursive | std::filesystem::copy_options::create_hard_links);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(staging_path)) {
      if (entry.is_directory()) continue;
      BackupFile& file = *manifest.add_files();
      file.set_path(entry.path().lexically_relative(staging_path));
      file.set_byte_count(entry.file_size());
      file.set_checksum(scan_file(entry.path()).checksum.value());
    }
    return publish_backup(staging_path, manifest);
  }

  std::vector<DamagedFile> scrub_directory() const {
    return scrub_backups(load_backups(directory).backups, mirror_path);
  }

  void restore_directory(std::optional<Position> position = std::nullopt) const {
    std::filesystem::remove_all(config.nodes[0].data_directory);
    restore_backup(config, directory, {"main1", position});
  }

  void expect_refusal(const std::string& message, std::optional<Position> position = std::nullopt) const {
    EXPECT_THAT([&] { restore_directory(position); }, ThrowsMessage<std::runtime_error>(HasSubstr(message)));
  }

  const test_support::TemporaryDirectory root;
  const path directory = root.get_path() / "backups";
  const path mirror_path = directory / "mirror";
  const path staging_path = directory / kStagingName;
  const Frames frames = make_frames();
  config::Config config{.nodes = {{{"main1", "main"}}, {{"main2", "main"}}, {{"dr1", "dr"}}},
                        .storage = {.segment_bytes = kMiB, .memory_bytes = 256 * kMiB}};
  BackupManifest empty_manifest;
};

TEST_F(BackupContentTest, DamagedMirrorFileIsRemovedAndGetsNoChecksum) {
  for (const auto& [name, extension] : {std::pair("log", ".log"), {"store", ".sst"}, {"store", ".blob"}}) {
    write_mirror(/*keeps_payloads_in_log=*/false);
    const path damaged_path = find_first_file(mirror_path / name, extension);
    flip_bit(damaged_path, 40);
    const Result<Backup> backup = publish_mirror();
    ASSERT_FALSE(backup) << extension;
    EXPECT_THAT(backup.error().message, HasSubstr(damaged_path.native() + " is damaged"));
    EXPECT_FALSE(exists(damaged_path));
  }
}

TEST_F(BackupContentTest, ChecksumOfAnUnverifiedManifestIsNotInherited) {
  write_mirror();
  flip_bit(find_first_file(mirror_path / "log", ".log"), 1000);
  const Backup previous = publish_unverified_mirror();
  EXPECT_FALSE(publish_mirror(&previous));
}

TEST_F(BackupContentTest, VerifiedLogOfADiscardedHistoryIsNotInherited) {
  write_mirror();
  const Backup previous = get_or_throw(publish_mirror());
  consensus::EpochEntry& entry = *empty_manifest.mutable_record()->add_history();
  entry.set_epoch(2);
  entry.set_start_lsn(frames[9].get_lsn().get_offset());
  const Result<Backup> backup = publish_mirror(&previous);
  ASSERT_FALSE(backup);
  EXPECT_THAT(backup.error().message, HasSubstr("it has epoch 1, expected epoch 2"));
}

TEST_F(BackupContentTest, RecordedDamageIsFoundByRestoreAndByTheScrub) {
  for (const auto& [name, extension] : {std::pair("log", ".log"), {"store", ".sst"}, {"store", ".blob"}}) {
    std::filesystem::remove_all(directory);
    write_mirror(/*keeps_payloads_in_log=*/false);
    const path damaged_path = find_first_file(mirror_path / name, extension);
    flip_bit(damaged_path, 40);
    const path backup_file_path = publish_unverified_mirror().path / name / damaged_path.filename();
    expect_refusal(backup_file_path.native() + " is damaged");
    const std::vector<DamagedFile> damaged_files = scrub_directory();
    ASSERT_EQ(damaged_files.size(), 1) << extension;
    EXPECT_EQ(damaged_files[0].get_path(), backup_file_path);
    EXPECT_FALSE(exists(damaged_path));
  }
}

TEST_F(BackupContentTest, FileThatCannotBeReadIsNotCalledDamaged) {
  write_mirror();
  const path file_path = find_first_file(get_or_throw(publish_mirror()).path / "log", ".log");
  std::filesystem::remove(file_path);
  EXPECT_EQ(scrub_directory().at(0).read_error, "");
  std::filesystem::create_symlink(file_path, file_path);
  EXPECT_NE(scrub_directory().at(0).read_error, "");
}

TEST_F(BackupContentTest, RestoreTakesLostPayloadsFromAnOlderBackup) {
  write_mirror(/*keeps_payloads_in_log=*/true, /*frames_per_segment=*/6);
  const Backup older = get_or_throw(publish_mirror());
  write_mirror();
  std::filesystem::remove(find_first_file(mirror_path / "log", ".log"));
  get_or_throw(replication::save_missing_log(env::get_posix_file_system(), mirror_path / "log",
                                             {{Lsn{}, frames[4].get_lsn()}}));
  empty_manifest.set_unix_time_ms(1);
  get_or_throw(publish_mirror());
  const auto count_lost_payloads = [&] {
    std::filesystem::remove_all(config.nodes[0].data_directory);
    return restore_backup(config, directory, {"main1"}).json.at("lost_payload_count").get<int>();
  };
  EXPECT_EQ(count_lost_payloads(), 0);
  flip_bit(find_first_file(older.path / "log", ".log"),
           static_cast<std::streamoff>(frames[3].get_lsn().get_offset() + 1000));
  EXPECT_EQ(count_lost_payloads(), 1);
  std::filesystem::remove_all(older.path);
  EXPECT_EQ(count_lost_payloads(), 4);
}

TEST_F(BackupContentTest, RestoreRefusesFramesOfAnotherEpoch) {
  write_mirror();
  write_segments(mirror_path / "log", make_frames(Epoch{7}));
  publish_unverified_mirror();
  expect_refusal("it has epoch 7, expected epoch 1");
  expect_refusal("it has epoch 7, expected epoch 1", Position{Epoch{1}, frames[5].get_end_lsn()});
  EXPECT_EQ(scrub_directory().size(), 3);
}

TEST(EpochRangeTest, ClaimIdMustMatchUnlessTheFramesHaveNone) {
  consensus::ClusterRecord record;
  consensus::EpochEntry& entry = *record.add_history();
  entry.set_epoch(1);
  entry.set_claim_id(0xA);
  const consensus::History history(record);
  EXPECT_TRUE(check_epoch_range({Epoch{1}, Lsn{}, Lsn{100}, /*claim_id=*/0xA}, history));
  EXPECT_TRUE(check_epoch_range({Epoch{1}, Lsn{}, Lsn{100}, /*claim_id=*/0}, history));
  EXPECT_FALSE(check_epoch_range({Epoch{1}, Lsn{}, Lsn{100}, /*claim_id=*/0xB}, history));
}

TEST_F(BackupContentTest, RestoreRefusesValidFramesWithOtherPayloads) {
  write_mirror();
  write_segments(mirror_path / "log", make_frames(Epoch{1}, 'q'));
  publish_unverified_mirror();
  expect_refusal("do not match their transfers");
}

TEST_F(BackupContentTest, SegmentIsRepairedFromALogWithOtherBoundaries) {
  for (const bool is_damage_recorded : {false, true}) {
    std::filesystem::remove_all(directory);
    write_mirror();
    const path name = "log" / find_first_file(mirror_path / "log", ".log").filename();
    if (is_damage_recorded) flip_bit(mirror_path / name, 1000);
    const std::array old_paths{publish_unverified_mirror().path, publish_unverified_mirror().path};
    if (!is_damage_recorded) flip_bit(mirror_path / name, 1000);
    const std::vector<DamagedFile> damaged_files = scrub_directory();
    ASSERT_EQ(damaged_files.size(), 2);

    write_mirror(/*keeps_payloads_in_log=*/true, /*frames_per_segment=*/3);
    const Backup intact = get_or_throw(publish_mirror());
    BackupRepairer repairer(intact);
    for (const DamagedFile& damaged : damaged_files) EXPECT_TRUE(repairer.repair_file(damaged));
    EXPECT_TRUE(equivalent(old_paths[0] / name, old_paths[1] / name));
    std::filesystem::remove_all(intact.path);
    EXPECT_TRUE(scrub_directory().empty());
    restore_directory();
  }
}

TEST_F(BackupContentTest, SegmentIsNotRepairedWithOtherContent) {
  write_mirror();
  flip_bit(find_first_file(get_or_throw(publish_mirror()).path / "log", ".log"), 1000);
  const DamagedFile damaged = scrub_directory().at(0);
  write_segments(mirror_path / "log", make_frames(Epoch{1}, 'q'));
  const Backup other = publish_unverified_mirror();
  EXPECT_FALSE(BackupRepairer(other).repair_file(damaged));
}

TEST_F(BackupContentTest, RestoreReachesThePositionOfADamagedBackupFromAnother) {
  write_mirror();
  const Backup first = get_or_throw(publish_mirror());
  write_mirror();
  const Backup second = get_or_throw(publish_mirror());
  flip_bit(find_first_file(second.path / "log", ".log"), 1000);
  restore_directory();
  flip_bit(find_first_file(first.path / "log", ".log"), 1000);
  expect_refusal("checksum mismatch");
}

TEST_F(BackupContentTest, RestoreReplaysTheLogOfAnotherBackupIfTheFirstIsDamaged) {
  const Position position{Epoch{1}, frames[5].get_end_lsn()};
  std::vector<path> segment_paths;
  for (int index = 0; index < 3; ++index) {
    write_mirror();
    segment_paths.push_back(find_first_file(get_or_throw(publish_mirror()).path / "log", ".log"));
  }
  flip_bit(segment_paths[0], 1000);
  remove(segment_paths[1]);
  restore_directory(position);
  flip_bit(segment_paths[2], 1000);
  expect_refusal("is damaged: at lsn=0", position);
}

TEST_F(BackupContentTest, RestoreTakesOnlyTheKeptOneOfTwoHistoriesWithOneEpoch) {
  const Position position{Epoch{1}, frames[5].get_end_lsn()};
  write_mirror();
  write_segments(mirror_path / "log", make_frames(Epoch{1}, 'q'));
  publish_unverified_mirror();
  empty_manifest.mutable_record()->mutable_history(0)->set_claim_id(8);
  write_mirror();
  publish_unverified_mirror();
  expect_refusal("the backups hold 2 histories");
  expect_refusal("exists in several histories", position);

  empty_manifest.set_has_confirmed_epoch(true);
  publish_unverified_mirror();
  restore_directory(position);
  std::ifstream segment(find_first_file(config.nodes[0].data_directory / "log", ".log"));
  const std::string content{std::istreambuf_iterator<char>(segment), {}};
  EXPECT_NE(content.find(std::string(kPayloadBytes, 'p')), std::string::npos);
}

}  // namespace
}  // namespace sitelog::admin
