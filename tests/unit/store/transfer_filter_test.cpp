// A false negative of the filter would execute a transfer twice.
#include "store/transfer_filter.h"

#include <gtest/gtest.h>

#include <random>

#include "store/rocksdb_schema.h"
#include "store/tail_index.h"
#include "support/temporary_directory.h"
#include "test_replica.h"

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
    if (filter_) filter_->add_rows(make_rows(ids));
    rocksdb::WriteBatch batch;
    for (const std::string& id : ids) batch.Put(id, "");
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    ASSERT_TRUE(database_->Write(options, &batch).ok());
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
      ASSERT_TRUE(filter->may_contain_hash(hash_key({KeySpace::kTransfer, make_id(number)}))) << number;
    }
  }

  test_support::TemporaryDirectory directory_;
  std::unique_ptr<rocksdb::DB> database_;
  std::mutex write_mutex_;
  std::optional<TransferFilter> filter_;
  std::uint64_t id_count_ = 0;
};

TEST_F(TransferFilterTest, ContainsTheIdsWrittenBeforeAndDuringEachBuild) {
  write_ids(20000);
  filter_.emplace(*database_, database_->DefaultColumnFamily(), write_mutex_, 4 * kMiB);
  check_next_filter(64 * kKiB);
  write_ids(20000);
  check_next_filter(256 * kKiB);
  write_ids(1100000);  // More than one iterator reads.
  check_next_filter(4 * kMiB);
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
