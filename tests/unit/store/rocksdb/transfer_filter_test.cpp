// A false negative of the filter would execute a transfer twice.
#include "store/rocksdb/transfer_filter.h"

#include <gtest/gtest.h>
#include <rocksdb/perf_context.h>

#include <random>

#include "base/encoding.h"
#include "store/rocksdb/checkpoint_writer.h"
#include "store/rocksdb/key_range_split.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "support/memory_storage.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

// Consecutive numbers are spread over the key range, so that writes land on both sides of a running scan.
std::string make_id(std::uint64_t number) { return fmt::format("{:016x}", number * 0x9e3779b97f4a7c15); }

std::vector<std::string> make_sorted_ids(std::uint64_t begin, std::uint64_t end) {
  std::vector<std::string> ids;
  for (std::uint64_t number = begin; number < end; ++number) ids.push_back(make_id(number));
  std::ranges::sort(ids);
  return ids;
}

std::vector<Row> make_rows(const std::vector<std::string>& ids) {
  std::vector<Row> rows;
  rows.reserve(ids.size());
  for (const std::string& id : ids) rows.push_back({{KeySpace::kTransfer, id}, {id}});
  return rows;
}

TEST(KeyFilterTest, HasNoFalseNegativesAndTheDocumentedFalsePositiveRates) {
  constexpr int kKeyCount = 200000;
  for (const auto& [bits_per_key, expected_percent] : {std::pair{16, 0.3}, {8, 2.5}, {3, 30.0}}) {
    KeyFilter filter(kKeyCount * bits_per_key / 8);
    std::mt19937_64 random(1);
    for (int index = 0; index < kKeyCount; ++index) filter.insert_hash(random());
    random.seed(1);
    for (int index = 0; index < kKeyCount; ++index) ASSERT_TRUE(filter.may_contain_hash(random()));
    int positive_count = 0;
    for (int index = 0; index < kKeyCount; ++index) positive_count += filter.may_contain_hash(random());
    EXPECT_NEAR(100.0 * positive_count / kKeyCount, expected_percent, expected_percent / 5);
  }
}

class TransferFilterTest : public testing::Test {
 protected:
  TransferFilterTest() {
    const Schema schema = make_schema({});
    rocksdb::Options options(schema.database, schema.families.front().options);
    rocksdb::DB* database = nullptr;
    get_or_throw(convert_status(rocksdb::DB::Open(options, directory_.get_path(), &database), "open"));
    database_.reset(database);
  }

  void write_ids(std::uint64_t count) {
    const std::vector<std::string> ids = make_sorted_ids(id_count_, id_count_ + count);
    id_count_ += count;
    const std::lock_guard lock(write_mutex_);
    const StorageState state{{Epoch{1}, Lsn{id_count_}}};
    if (filter_) {
      std::vector<std::uint64_t> hashes;
      for (const std::string& id : ids) hashes.push_back(filter_->hash_id(id));
      filter_->add_ids(hashes, {1, state.position.lsn});
    }
    rocksdb::WriteBatch batch;
    for (const std::string& id : ids) batch.Put(id, "");
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    ASSERT_TRUE(database_->Write(options, &batch).ok());
    ASSERT_TRUE(positions_.write({.state = state}) && positions_.flush());
  }

  FilterPosition get_stored_position() const { return {1, positions_.get_durable_state().position.lsn}; }

  void open_filter(std::uint64_t max_byte_count) {
    filter_.reset();
    files_.emplace(env::get_posix_file_system(), directory_.get_path(),
                   get_or_throw(load_filter_seed(*database_, database_->DefaultColumnFamily(), {})));
    filter_.emplace(TransferFilter::Dependencies{*database_,
                                                 database_->DefaultColumnFamily(),
                                                 [this] { return get_stored_position(); },
                                                 write_mutex_,
                                                 *files_,
                                                 {}},
                    max_byte_count);
  }

  void wait_until_saved() {
    while (files_->is_save_due(get_stored_position()))
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  // Writes during the build, and then checks every id.
  void check_next_filter(std::uint64_t expected_byte_count) {
    std::shared_ptr<const KeyFilter> filter;
    while (!filter || filter->get_byte_count() < expected_byte_count) {
      write_ids(10);
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      filter = filter_->get_complete_filter();
    }
    for (std::uint64_t number = 0; number < id_count_; ++number) {
      ASSERT_TRUE(filter->may_contain_hash(filter_->hash_id(make_id(number)))) << number;
    }
  }

  test_support::TemporaryDirectory directory_;
  std::unique_ptr<rocksdb::DB> database_;
  std::mutex write_mutex_;
  test_support::MemoryStorage positions_;  // Has the positions of the writes to database_.
  std::optional<FilterFiles> files_;
  std::optional<TransferFilter> filter_;
  std::uint64_t id_count_ = 0;
};

TEST_F(TransferFilterTest, ScanOfOneLargeFileInSeveralRangesFindsEveryId) {
  write_ids(100000);
  ASSERT_TRUE(database_->Flush({}).ok());
  write_ids(1000);
  const std::vector<std::string> boundary_ids =
      split_key_range(*database_, database_->DefaultColumnFamily(), 256 * kKiB);
  EXPECT_GE(boundary_ids.size(), 4);
  EXPECT_TRUE(std::ranges::is_sorted(boundary_ids));

  open_filter(16 * kMiB);
  while (!filter_->get_complete_filter()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const std::shared_ptr<const KeyFilter> filter = filter_->get_complete_filter();
  for (const std::string& id : make_sorted_ids(0, id_count_))
    ASSERT_TRUE(filter->may_contain_hash(filter_->hash_id(id))) << id;
}

TEST_F(TransferFilterTest, ContainsTheIdsWrittenBeforeAndDuringEachBuild) {
  write_ids(20000);
  open_filter(4 * kMiB);
  check_next_filter(64 * kKiB);
  write_ids(20000);
  check_next_filter(256 * kKiB);
  write_ids(1100000);  // More than one iterator reads.
  check_next_filter(4 * kMiB);
}

TEST_F(TransferFilterTest, LoadsTheStoredCopyDuringWritesUnlessItExceedsTheMemoryLimit) {
  write_ids(600000);
  for (const auto& [max_byte_count, should_load] :
       {std::pair{2 * kMiB, false}, {2 * kMiB, true}, {2 * kMiB, true}, {kMiB, false}, {kMiB, true}}) {
    open_filter(max_byte_count);
    check_next_filter(max_byte_count);
    EXPECT_EQ(filter_->get_loaded_filter() != nullptr, should_load) << max_byte_count;
    write_ids(50000);
    wait_until_saved();
  }
}

// Returns whether the store in `directory` has a stored filter that would be loaded.
bool has_usable_filter(const std::filesystem::path& directory) {
  rocksdb::DB* opened = nullptr;
  // A compaction of an open store can delete a file meanwhile.
  if (!rocksdb::DB::OpenForReadOnly({}, directory, &opened).ok()) return false;
  const Result<CheckpointHeader> header = read_durable_header(*std::unique_ptr<rocksdb::DB>(opened), {});
  env::FileSystem& file_system = env::get_posix_file_system();
  const std::string part =
      env::read_checksummed_file(file_system, directory / "filter-000000.part", 1).value_or("").value_or("");
  if (part.empty()) return false;
  FilterFiles files(file_system, directory, load_value<std::uint64_t>(part.data()));
  KeyFilter filter(files.read_filter_byte_count().value_or(0));
  return header && files.read_parts(filter, {}) &&
         files.replay_journal(filter, header->get_filter_position());
}

class StoredFilterTest : public testing::Test {
 protected:
  std::filesystem::path get_path(const char* name) const { return directory_.get_path() / name; }

  std::unique_ptr<Storage> open_store(const char* name) const {
    return get_or_throw(open_rocksdb_storage(
        {.directory = get_path(name), .memory_bytes = 24 * kMiB, .min_ingested_row_count = 1000}));
  }

  // The LSN counts the ids, which start at `first_number`.
  static void write_ids(Storage& storage, std::uint64_t count, std::uint64_t first_number = 0) {
    const std::uint64_t offset = storage.get_applied_state().position.lsn.get_offset();
    const std::vector<std::string> ids =
        make_sorted_ids(first_number + offset, first_number + offset + count);
    ASSERT_TRUE(storage.write({.rows = make_rows(ids), .state = {{Epoch{1}, Lsn{offset + count}}}}));
    ASSERT_TRUE(storage.flush());
  }

  void wait_until_stored(const char* name) const {
    while (!has_usable_filter(get_path(name))) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  // Looks every id up until a lookup of new ids uses no part of RocksDB, which shows that a filter answered.
  void check_lookups(const char* name) const {
    const auto storage = open_store(name);
    const std::uint64_t id_count = storage->get_applied_state().position.lsn.get_offset();
    const auto count_found = [&](const std::vector<std::string>& ids, bool* has_searched = nullptr) {
      std::vector<Key> keys;
      for (const Row& row : make_rows(ids)) keys.push_back(row.key);
      std::uint64_t found_count = 0;
      rocksdb::get_perf_context()->Reset();
      EXPECT_TRUE(storage->create_snapshot()->get_versions(
          keys, IoMode::kBlocking,
          [&](std::size_t /*index*/, const Version& version) { found_count += version.value.has_value(); }));
      if (has_searched != nullptr)
        *has_searched = rocksdb::get_perf_context()->user_key_comparison_count != 0;
      return found_count;
    };
    std::uint64_t new_number = 1 << 30;
    for (bool has_searched = true; has_searched; new_number += 4) {
      ASSERT_EQ(count_found(make_sorted_ids(new_number, new_number + 4), &has_searched), 0);
      ASSERT_EQ(count_found(make_sorted_ids(0, id_count)), id_count) << name;
    }
  }

  void copy_filter_files(const char* source_name, const char* target_name) const {
    for (const auto& entry : std::filesystem::directory_iterator(get_path(source_name))) {
      const std::filesystem::path name = entry.path().filename();
      if (!name.native().starts_with("filter-")) continue;
      std::filesystem::remove(get_path(target_name) / name);
      std::filesystem::copy_file(entry, get_path(target_name) / name);
    }
  }

  test_support::TemporaryDirectory directory_;
};

TEST_F(StoredFilterTest, CheckpointKeepsAUsableFilterWhileItsSourceGoesOn) {
  const auto storage = open_store("store");
  for (const std::uint64_t count : {2000, 10}) write_ids(*storage, count);
  wait_until_stored("store");
  get_or_throw(storage->create_checkpoint(get_path("copy")));
  for (const std::uint64_t count : {10, 40000, 40000, 10}) write_ids(*storage, count);
  EXPECT_TRUE(has_usable_filter(get_path("copy")));
  check_lookups("copy");
  const auto read_seed = [&](const char* name) {
    const std::filesystem::path path = get_path(name) / "filter-000000.part";
    return get_or_throw(env::read_checksummed_file(env::get_posix_file_system(), path, 1))
        .value()
        .substr(0, 8);
  };
  EXPECT_EQ(read_seed("copy"), read_seed("store"));
}

TEST_F(StoredFilterTest, FindsEveryIdWithTheFilesOfAnOlderCopyOrOfAnotherStoreAtTheSamePosition) {
  for (const auto& [name, first_number] : {std::pair{"store", 0}, {"other", 1000000}}) {
    const auto storage = open_store(name);
    write_ids(*storage, 2000, first_number);
    wait_until_stored(name);
    if (first_number == 0) get_or_throw(storage->create_checkpoint(get_path("old")));
    write_ids(*storage, 2000, first_number);
  }
  check_lookups("store");
  std::filesystem::remove(get_path("store") / "filter-00000000000000002000.journal");
  for (const char* source_name : {"old", "other"}) {
    copy_filter_files(source_name, "store");
    check_lookups("store");
  }
}

// The ids of "attempt" stand for those that a checkpoint left outside its partitions before a crash.
TEST_F(StoredFilterTest, RecordOfAnEarlierAttemptHidesNoIdIfTheJournalCannotReplaceIt) {
  {
    const auto storage = open_store("attempt");
    wait_until_stored("attempt");
    write_ids(*storage, 2000);
    get_or_throw(storage->create_checkpoint(get_path("store")));
  }
  write_ids(*open_store("attempt"), 2000, /*first_number=*/1000000);
  copy_filter_files("attempt", "store");
  const std::filesystem::path blocked_path = get_path("store") / "filter-00000000000000009000.journal";
  std::filesystem::create_directories(blocked_path / "entry");  // No journal file can be created before it.
  write_ids(*open_store("store"), 2000);
  std::filesystem::remove_all(blocked_path);
  copy_filter_files("attempt", "store");  // As after a crash before a part was saved again.
  EXPECT_FALSE(has_usable_filter(get_path("store")));
  check_lookups("store");
}

// The same for parts, which a store keeps if it loses the end of its MANIFEST.
TEST_F(StoredFilterTest, PartsOfALostCheckpointHideNoIdOfAnotherOneAtTheSamePosition) {
  for (const std::uint64_t count : {10, 2000}) {  // A flush and an ingestion.
    for (const char* name : {"lost", "store"}) std::filesystem::remove_all(get_path(name));
    get_or_throw(open_store("lost")->create_checkpoint(get_path("store")));
    write_ids(*open_store("lost"), count, /*first_number=*/1000000);
    std::filesystem::remove(get_path("lost") / "filter-000000.part");
    {
      const auto storage = open_store("lost");  // Saves the part at the end of that checkpoint.
      wait_until_stored("lost");
    }
    write_ids(*open_store("store"), count);
    copy_filter_files("lost", "store");
    EXPECT_FALSE(has_usable_filter(get_path("store"))) << "count=" << count;
    check_lookups("store");
  }
}

TEST_F(StoredFilterTest, CheckpointThatKeepsThePositionKeepsTheFilterUsable) {
  const auto storage = open_store("store");
  write_ids(*storage, 10);
  wait_until_stored("store");
  const StoredPayload payload{Lsn{1}, "copied"};
  ASSERT_TRUE(storage->write({.payloads = {&payload, 1}, .state = storage->get_applied_state()}));
  get_or_throw(storage->create_checkpoint(get_path("copy")));
  EXPECT_TRUE(has_usable_filter(get_path("copy")));
}

TEST(TransferLookupTest, SnapshotsFindExactlyTheirIdsAcrossGrowthAndReopening) {
  constexpr std::uint64_t kMaxBatchRowCount = 8000;
  const test_support::TemporaryDirectory directory;
  std::mt19937_64 random(1);
  std::uint64_t id_count = 0;
  for (int open_count = 0; open_count < 3; ++open_count) {
    const auto storage =
        get_or_throw(open_rocksdb_storage({.directory = directory.get_path() / "store",
                                           .memory_bytes = 24 * kMiB,
                                           .max_replay_bytes = 3 * kMaxBatchRowCount,
                                           .min_ingested_row_count = kMaxBatchRowCount / 2}));
    std::vector<std::pair<std::shared_ptr<const StorageSnapshot>, std::uint64_t>> snapshots;
    for (int step = 0; step < 20; ++step) {
      snapshots.emplace_back(storage->create_snapshot(), id_count);
      const std::vector<std::string> ids =
          make_sorted_ids(id_count, id_count + 1 + random() % kMaxBatchRowCount);
      id_count += ids.size();
      ASSERT_TRUE(storage->write({.rows = make_rows(ids), .state = {{Epoch{1}, Lsn{id_count}}}}));
    }
    for (const auto& [snapshot, snapshot_id_count] : snapshots) {
      std::vector<std::string> ids;
      std::vector<std::optional<std::string>> expected;
      for (int index = 0; index < 1000; ++index) {
        const std::uint64_t number = random() % (2 * id_count);
        ids.push_back(make_id(number));
        expected.push_back(number < snapshot_id_count ? std::optional(ids.back()) : std::nullopt);
      }
      std::vector<Key> keys;
      for (const Row& row : make_rows(ids)) keys.push_back(row.key);
      std::vector<std::optional<std::string>> actual(keys.size(), "not visited");
      ASSERT_TRUE(snapshot->get_versions(
          keys, IoMode::kBlocking,
          [&](std::size_t index, const Version& version) { actual[index] = version.value; }));
      ASSERT_EQ(actual, expected);
    }
  }
}

}  // namespace
}  // namespace sitelog::store
