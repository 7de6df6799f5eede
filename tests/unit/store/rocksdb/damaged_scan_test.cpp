// A scan that cannot read a file must fail. If it ended early instead, ACCOUNT.SCAN would omit accounts, and
// the transfer filter would let a retry execute a second time.
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "store/model/stored_format.h"
#include "store/rocksdb/rocksdb_schema.h"
#include "store/rocksdb/rocksdb_snapshot.h"
#include "store/rocksdb/transfer_filter.h"
#include "support/temporary_directory.h"

namespace sitelog::store {
namespace {

// One level has several files, and the first block of the second is damaged.
class DamagedScanTest : public testing::Test {
 protected:
  DamagedScanTest() {
    const Schema schema = make_schema({});
    rocksdb::Options options(schema.database, schema.families.front().options);
    options.target_file_size_base = 64 * kKiB;
    rocksdb::DB* database = nullptr;
    require_success(rocksdb::DB::Open(options, directory_.get_path(), &database));
    database_.reset(database);

    std::string buffer;
    const std::string_view value = encode_version({"value"}, buffer);
    for (int first_number : {0, 1}) {
      for (int number = first_number; number < 20000; number += 2)
        require_success(database_->Put({}, std::to_string(number), value));
      require_success(database_->Flush({}));
    }
    require_success(database_->CompactRange({}, nullptr, nullptr));

    std::vector<rocksdb::LiveFileMetaData> files;
    database_->GetLiveFilesMetaData(&files);
    std::ranges::sort(files, {}, &rocksdb::LiveFileMetaData::smallestkey);
    std::fstream(directory_.get_path() / files.at(1).relative_filename) << "damage";
  }

  static void require_success(const rocksdb::Status& status) { get_or_throw(convert_status(status, "call")); }

  test_support::TemporaryDirectory directory_;
  std::unique_ptr<rocksdb::DB> database_;
  std::atomic<bool> is_corruption_reported_ = false;
  const CorruptionHandler on_corruption_ = [this](const std::string&) { is_corruption_reported_ = true; };
};

TEST_F(DamagedScanTest, SnapshotScanFails) {
  const std::vector families(kKeySpaceCount, database_->DefaultColumnFamily());
  CacheMissTracker cache_misses;
  const RocksDbSnapshot snapshot(*database_, families, nullptr, cache_misses, on_corruption_);
  EXPECT_FALSE(snapshot.scan({KeySpace::kAccount, ""}, [](const Row&) { return true; }));
  EXPECT_TRUE(is_corruption_reported_);
}

TEST_F(DamagedScanTest, TransferFilterIsNotPublished) {
  std::mutex write_mutex;
  FilterFiles files(env::get_posix_file_system(), directory_.get_path(), /*seed=*/1);
  const TransferFilter filter({*database_, database_->DefaultColumnFamily(), [] { return FilterPosition{}; },
                               write_mutex, files, on_corruption_},
                              kMiB);
  while (!is_corruption_reported_ && !filter.get_complete_filter()) std::this_thread::yield();
  EXPECT_EQ(filter.get_complete_filter(), nullptr);
}

}  // namespace
}  // namespace sitelog::store
