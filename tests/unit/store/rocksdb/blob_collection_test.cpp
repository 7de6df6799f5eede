#include "store/rocksdb/blob_collection.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "store/rocksdb/file_verification.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

TEST(BlobCollectionTest, CollectsOnlyGarbageThatExceedsTheLiveValuesAndTheMinimum) {
  EXPECT_EQ(choose_collected_share({.total_bytes = 1000, .garbage_bytes = 500}, 0, 1000), 0);
  EXPECT_EQ(choose_collected_share({.total_bytes = 1000, .garbage_bytes = 501}, 0, 1000), 1);
  EXPECT_EQ(choose_collected_share({.total_bytes = 1000, .garbage_bytes = 900}, 900, 1000), 0);
  EXPECT_EQ(choose_collected_share({}, 0, 0), 0);
}

TEST(BlobCollectionTest, CopiesNoMoreThanFitsOnTheDisk) {
  constexpr BlobUsage kUsage{.total_bytes = 1000, .garbage_bytes = 600};
  EXPECT_EQ(choose_collected_share(kUsage, 0, /*spare_bytes=*/400), 1);
  EXPECT_EQ(choose_collected_share(kUsage, 0, /*spare_bytes=*/399), 0.3);
  EXPECT_EQ(choose_collected_share(kUsage, 0, /*spare_bytes=*/99), 0);
}

// With an age cutoff of 0, RocksDB 7.8 aborts if it picks a compaction while the option changes.
TEST(BlobCollectionTest, CollectionCanEndWhileCompactionsRun) {
  const test_support::TemporaryDirectory directory;
  const Schema schema = make_schema({.memory_bytes = 24 * kMiB});
  rocksdb::Options options(
      schema.database,
      std::ranges::find(schema.families, "key_value", &rocksdb::ColumnFamilyDescriptor::name)->options);
  // In a store, the tiered families set these. They let RocksDB run several compactions at once.
  options.soft_pending_compaction_bytes_limit = options.hard_pending_compaction_bytes_limit = 0;
  rocksdb::DB* opened_database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory.get_path(), &opened_database).ok());
  const std::unique_ptr<rocksdb::DB> database(opened_database);
  rocksdb::WriteOptions write_options;
  write_options.disableWAL = true;
  const std::string value(2 * kMinBlobValueBytes, 'x');
  for (int round = 0; round < 100; ++round) {
    ASSERT_GT(database->GetOptions().blob_garbage_collection_age_cutoff, 0);
    ASSERT_TRUE(database->Put(write_options, fmt::format("cold{}", round), value).ok());
    for (int index = 0; index < 20; ++index)
      ASSERT_TRUE(database->Put(write_options, fmt::format("hot{}", index), value).ok());
    ASSERT_TRUE(database->Flush({}).ok());
    ASSERT_TRUE(database->SetOptions({{"blob_garbage_collection_age_cutoff", "1"}}).ok());
    ASSERT_TRUE(update_blob_collection(*database, database->DefaultColumnFamily(), /*spare_bytes=*/0));
  }
}

class LargeValueTest : public testing::Test {
 protected:
  // Writes one batch and flushes it. Sizes lie on both sides of kMinBlobValueBytes.
  void write_keys(const std::vector<std::string>& names, std::size_t max_value_size) {
    const Position position{Epoch{1}, Lsn{++batch_count_}};
    std::vector<Row> rows;
    for (const std::string& name : names) {
      std::string& value = expected_values_[name];
      value.resize(1 + random_() % max_value_size);
      std::ranges::generate(value, [&] { return static_cast<char>(random_()); });
      rows.push_back({make_key(name), {value, position, {}}});
    }
    std::ranges::sort(rows, {}, [](const Row& row) { return row.key.name; });
    ASSERT_TRUE(storage_->write({rows, {}, {.position = position}}));
    ASSERT_TRUE(storage_->flush());
  }

  static std::vector<std::string> make_names(std::string_view prefix, int count) {
    std::vector<std::string> names(count);
    for (int index = 0; index < count; ++index) names[index] = fmt::format("{}{}", prefix, index);
    return names;
  }

  // Each read mixes cached and uncached values.
  void expect_values() {
    const auto snapshot = storage_->create_snapshot();
    std::vector<Key> all_keys;
    for (const auto& entry : expected_values_) all_keys.push_back(make_key(entry.first));
    for (int read_index = 0; read_index < 600; ++read_index) {
      std::vector<Key> keys;
      std::ranges::sample(all_keys, std::back_inserter(keys), 32, random_);
      const IoMode mode = read_index % 2 == 0 ? IoMode::kNonBlocking : IoMode::kBlocking;
      std::size_t visit_count = 0;
      ASSERT_TRUE(snapshot->get_versions(keys, mode, [&](std::size_t index, const Version& version) {
        ++visit_count;
        EXPECT_EQ(version.value, expected_values_.at(std::string(keys[index].name)));
      }));
      ASSERT_TRUE(mode == IoMode::kNonBlocking || visit_count == keys.size());
    }
  }

  std::map<std::filesystem::path, std::uint64_t> list_blob_files() const {
    std::map<std::filesystem::path, std::uint64_t> sizes;
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
      std::error_code error;  // A compaction may have deleted the file.
      const std::uint64_t size = entry.file_size(error);
      if (entry.path().extension() == ".blob" && !error) sizes[entry.path()] = size;
    }
    return sizes;
  }

  std::uint64_t count_blob_bytes() const {
    std::uint64_t byte_count = 0;
    for (const auto& entry : list_blob_files()) byte_count += entry.second;
    return byte_count;
  }

  test_support::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "store";
  RocksDbOptions options_{.directory = path_, .memory_bytes = 24 * kMiB, .min_ingested_row_count = 1000};
  std::unique_ptr<Storage> storage_ = get_or_throw(open_rocksdb_storage(options_));
  std::map<std::string, std::string> expected_values_;
  std::mt19937_64 random_{1};
  std::uint64_t batch_count_ = 0;
};

TEST_F(LargeValueTest, NewValuesAreWrittenOnceAndTheirFilesVerify) {
  write_keys(make_names("first", 1500), 8 * kMinBlobValueBytes);  // Enough rows for ingestion.
  const auto first_files = list_blob_files();
  ASSERT_FALSE(first_files.empty());
  EXPECT_TRUE(verify_store_file(first_files.begin()->first, ".blob"));
  for (int round = 0; round < 40; ++round) {
    write_keys({fmt::format("a{}", round), fmt::format("z{}", round)}, 4 * kMinBlobValueBytes);
  }
  expect_values();
  storage_.reset();
  EXPECT_TRUE(list_blob_files().contains(first_files.begin()->first));
}

TEST_F(LargeValueTest, ReadsLargeValuesInTableFiles) {  // Earlier versions stored every value there.
  std::vector<std::string> names = make_names("small", 5000);
  write_keys(names, kMinBlobValueBytes + 50);
  ASSERT_TRUE(list_blob_files().empty());
  expect_values();
  for (int round = 0; round < 20; ++round) write_keys(make_names("small", 20), 4 * kMinBlobValueBytes);
  expect_values();
}

// Every file keeps a few live values, so none becomes empty by itself.
TEST_F(LargeValueTest, OverwrittenValuesAreReclaimed) {
  constexpr int kRoundCount = 60;
  constexpr std::size_t kMaxValueSize = 8 * kMinBlobValueBytes;
  for (int round = 0; round < kRoundCount; ++round) {
    std::vector<std::string> names = make_names("hot", 200);
    std::ranges::move(make_names(fmt::format("cold{}-", round), 5), std::back_inserter(names));
    write_keys(names, kMaxValueSize);
  }
  constexpr std::uint64_t kWrittenBytes = kRoundCount * 200 * kMaxValueSize / 2;
  const TimePoint deadline = std::chrono::steady_clock::now() + std::chrono::seconds(60);
  while (count_blob_bytes() > kWrittenBytes / 4 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  EXPECT_LE(count_blob_bytes(), kWrittenBytes / 4);
  expect_values();
  storage_.reset();
  storage_ = get_or_throw(open_rocksdb_storage(options_));
  expect_values();
}

}  // namespace
}  // namespace sitelog::store
