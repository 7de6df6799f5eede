// An id that a lookup misses in a partition would execute twice.
#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <deque>
#include <fstream>
#include <random>

#include "store/partitions/id_time.h"
#include "store/rocksdb/file_verification.h"
#include "store/rocksdb/store_inspection.h"
#include "support/memory_storage.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

constexpr std::int64_t kStartTimeMs = 0x019b'ffff'0000;  // A letter of the UUIDs changes after 65 s.

TEST(IdTimeTest, ParsesEachFormatAndNothingElse) {
  // The examples of RFC 9562 and of the ULID specification.
  EXPECT_EQ(parse_id_time("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"),
            IdTime(IdFormat::kUpperCaseUuid, 1645557742000));
  EXPECT_EQ(parse_id_time("017f22e2-79b0-7cc3-98c4-dc0c0c07398f"),
            IdTime(IdFormat::kLowerCaseUuid, 1645557742000));
  EXPECT_EQ(parse_id_time("01ARYZ6S41TSV4RRFFQ69G5FAV"), IdTime(IdFormat::kUpperCaseUlid, 1469918176385));
  EXPECT_EQ(parse_id_time("01aryz6s41tsv4rrffq69g5fav"), IdTime(IdFormat::kLowerCaseUlid, 1469918176385));
  EXPECT_EQ(parse_id_time("1645557742000-invoice 7"), IdTime(IdFormat::kPrefix, 1645557742000));
  for (const char* id :
       {"", "1645557742000", "164555774200-1", "164555774200x-1", "01ARYZ6S41TSV4RRFFQ69G5FAU",
        "01ARYZ6S41tsv4rrffq69g5fav", "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
        "017f22e2-79b0-7cc3-98c4-DC0C0C07398F", "017f22e2-79b0-7cc3-98c4-dc0c0c07398\xff"})
    EXPECT_EQ(parse_id_time(id), std::nullopt) << id;
}

class TransferPartitionTest : public testing::Test {
 protected:
  using Values = std::vector<std::optional<std::string>>;

  TransferPartitionTest() { reopen(path_); }

  void reopen(const std::filesystem::path& path, std::uint64_t max_replay_bytes = kGiB) {
    actual_.reset();
    actual_ =
        get_or_throw(open_rocksdb_storage({.directory = path,
                                           .memory_bytes = 24 * kMiB,
                                           .max_replay_bytes = max_replay_bytes,
                                           .min_ingested_row_count = 20,
                                           .on_corruption = [this](const auto&) { is_corrupt_ = true; }}));
  }

  std::string make_uuid(std::int64_t time_ms) {
    return fmt::format("{:08x}-{:04x}-7000-8000-{:012x}", time_ms >> 16, time_ms & 0xFFFF, random_() >> 16);
  }

  // Of several formats, and some from clocks that are slightly or far wrong.
  std::string draw_id() {
    constexpr std::array<std::int64_t, 8> kSkewsMs{0, 0, 0, 0, -5000, -50'000, -3'600'000, 30'000};
    const std::int64_t time_ms =
        time_ms_ + kSkewsMs[random_() % kSkewsMs.size()] - static_cast<std::int64_t>(random_() % 1000);
    std::string id = make_uuid(time_ms);
    const std::uint64_t choice = random_() % 10;
    if (choice == 0) id[14] = '4';  // It has no time, but is within the range of a partition.
    if (choice == 1)
      std::ranges::transform(id, id.begin(),
                             [](char letter) { return static_cast<char>(std::toupper(letter)); });
    return choice == 2 || choice == 3 ? fmt::format("{}-{}", time_ms, random_()) : id;
  }

  // A batch is one byte of log and one second.
  void write_batch(std::size_t row_count, const std::function<std::string()>& make_id) {
    time_ms_ += 1000;
    const auto first_index = static_cast<std::ptrdiff_t>(ids_.size());
    std::generate_n(std::back_inserter(ids_), row_count, make_id);
    std::sort(ids_.begin() + first_index, ids_.end());
    const Position position{Epoch{1}, expected_.get_applied_state().position.lsn + 1};
    std::vector<Row> rows;
    for (auto id = ids_.begin() + first_index; id != ids_.end(); ++id)
      rows.push_back({{KeySpace::kTransfer, *id}, {*id, position}});
    const StorageBatch batch{.rows = rows, .state = {.position = position, .log_time_us = time_ms_ * 1000}};
    ASSERT_TRUE(actual_->write(batch) && expected_.write(batch));
  }

  void write_partition() {
    write_batch(500, [&] { return make_uuid(time_ms_); });
    ASSERT_TRUE(actual_->flush());
  }

  // As a node does: first without blocking.
  static Result<Values> look_up_ids(const StorageSnapshot& snapshot, const std::vector<std::string>& ids) {
    std::vector<Key> keys;
    for (const std::string& id : ids) keys.push_back({KeySpace::kTransfer, id});
    std::map<std::size_t, std::optional<std::string>> found;
    for (const IoMode mode : {IoMode::kNonBlocking, IoMode::kBlocking}) {
      SITELOG_RETURN_IF_ERROR(
          snapshot.get_versions(keys, mode, [&](std::size_t index, const Version& version) {
            EXPECT_EQ(found.emplace(index, version.value).first->second, version.value) << ids[index];
          }));
    }
    Values values;
    for (std::size_t index = 0; index < ids.size(); ++index) values.push_back(found.at(index));
    return values;
  }

  static Result<Values> scan_ids(const StorageSnapshot& snapshot, const KeyRange& range) {
    Values values;
    SITELOG_RETURN_IF_ERROR(snapshot.scan_range(KeySpace::kTransfer, range, [&](const Row& row) {
      EXPECT_EQ(row.key.name, row.version.value);
      values.emplace_back(row.key.name);
      return true;
    }));
    return values;
  }

  void compare_snapshots(const StorageSnapshot& actual, const StorageSnapshot& expected) {
    std::vector<std::string> ids;
    for (int index = 0; index < 50; ++index)
      ids.insert(ids.end(), {ids_[random_() % ids_.size()], draw_id()});
    ASSERT_EQ(get_or_throw(look_up_ids(actual, ids)), get_or_throw(look_up_ids(expected, ids)));
    const auto [start_id, end_id] = std::minmax(ids[0], ids[2]);
    for (const KeyRange& range : {KeyRange{}, KeyRange{start_id, end_id}})
      ASSERT_EQ(get_or_throw(scan_ids(actual, range)), get_or_throw(scan_ids(expected, range)));
  }

  // The other files of these tests have a few bytes.
  DataFiles list_large_files() const {
    DataFiles files = actual_->list_data_files();
    std::erase_if(files, [](const auto& file) {
      std::error_code error;
      return file_size(file.second, error) < 10 * kKiB || error;
    });
    return files;
  }

  const test_support::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "store";
  std::atomic<bool> is_corrupt_ = false;
  std::unique_ptr<Storage> actual_;
  test_support::MemoryStorage expected_;
  std::mt19937_64 random_{1};
  std::int64_t time_ms_ = kStartTimeMs;
  std::vector<std::string> ids_;
};

TEST_F(TransferPartitionTest, LookupsAndScansOfOldSnapshotsAndReopenedStoresAgreeWithTheModel) {
  for (const std::uint64_t max_replay_bytes : {0, 6, 20}) {
    reopen(path_, max_replay_bytes);
    std::deque<std::array<std::shared_ptr<const StorageSnapshot>, 2>> snapshots;
    for (int step = 0; step < 40; ++step) {
      write_batch(1 + random_() % 100, [&] { return draw_id(); });
      snapshots.push_back({actual_->create_snapshot(), expected_.create_snapshot()});
      if (snapshots.size() > 10) snapshots.pop_front();
      const auto& [actual, expected] = snapshots[random_() % snapshots.size()];
      ASSERT_NO_FATAL_FAILURE(compare_snapshots(*actual, *expected)) << "time_ms=" << time_ms_;
    }
  }
  EXPECT_EQ(get_or_throw(look_up_ids(*actual_->create_snapshot(), ids_)), Values(ids_.begin(), ids_.end()));
}

TEST_F(TransferPartitionTest, PartitionsAreNeverRewrittenAndSurviveACrashAndACopy) {
  DataFiles written_files;
  for (int count = 0; count < 100; ++count) {
    write_partition();
    written_files.merge(list_large_files());
  }
  EXPECT_EQ(written_files.size(), 100);
  EXPECT_EQ(list_large_files(), written_files);
  for (const auto& [number, path] : written_files) ASSERT_TRUE(verify_store_file(path, ".sst"));

  copy_crash_image(path_, directory_.get_path() / "image");
  get_or_throw(actual_->create_checkpoint(directory_.get_path() / "copy"));
  for (const char* name : {"image", "copy"}) {
    EXPECT_EQ(get_or_throw(inspect_store(directory_.get_path() / name)), expected_.get_applied_state());
    reopen(directory_.get_path() / name);
    compare_snapshots(*actual_->create_snapshot(), *expected_.create_snapshot());
  }
}

TEST_F(TransferPartitionTest, LookupOfANewIdSearchesNoFile) {
  for (int count = 0; count < 3; ++count) write_partition();
  // It ends once the filter of the other transfers exists.
  do {
    const auto snapshot = actual_->create_snapshot();
    rocksdb::get_perf_context()->Reset();
    ASSERT_EQ(get_or_throw(look_up_ids(*snapshot, {make_uuid(time_ms_ + 1)})), Values(1));
    ASSERT_EQ(
        rocksdb::get_perf_context()->block_cache_hit_count + rocksdb::get_perf_context()->block_read_count,
        0);
  } while (rocksdb::get_perf_context()->get_from_memtable_count != 0);
}

TEST_F(TransferPartitionTest, DamagedOrMissingPartitionIsAnErrorAndNeverAnAbsentId) {
  for (int count = 0; count < 3; ++count) write_partition();
  const std::filesystem::path path = std::next(list_large_files().begin())->second;
  for (const bool is_missing : {false, true}) {
    actual_.reset();
    std::fstream(path).seekp(static_cast<std::streamoff>(file_size(path) / 2)) << "damage";
    if (is_missing) std::filesystem::remove(path);
    const auto storage =
        open_rocksdb_storage({.directory = path_, .on_corruption = [&](const auto&) { is_corrupt_ = true; }});
    if (!storage) {
      EXPECT_TRUE(is_missing);
      EXPECT_EQ(storage.error().code, ErrorCode::kCorruption);
      continue;
    }
    const auto snapshot = storage.value()->create_snapshot();
    for (const Result<Values>& result : {look_up_ids(*snapshot, ids_), scan_ids(*snapshot, {})}) {
      ASSERT_FALSE(result) << "is_missing=" << is_missing;
      EXPECT_EQ(result.error().code, ErrorCode::kCorruption);
    }
    EXPECT_TRUE(is_corrupt_.exchange(false));
  }
}

}  // namespace
}  // namespace sitelog::store
