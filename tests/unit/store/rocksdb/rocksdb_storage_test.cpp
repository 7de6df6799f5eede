#include "store/rocksdb/rocksdb_storage.h"

#include <gtest/gtest.h>
#include <rocksdb/db.h>
#include <rocksdb/perf_context.h>

#include <fstream>
#include <thread>

#include "store/rocksdb/file_verification.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

class RocksDbStorageTest : public testing::Test {
 protected:
  RocksDbStorageTest() { replica_.start_executing(); }

  void reopen(const std::filesystem::path& path, bool keep_payloads_in_log = false) {
    replica_.close_database();
    storage_.reset();
    storage_ = open_small_rocksdb(path);
    replica_.open_database(*storage_,
                           {.tail_bytes = 64 * kKiB, .keep_payloads_in_log = keep_payloads_in_log});
  }

  void apply_and_flush() {
    replica_.commit_and_apply_all();
    ASSERT_TRUE(storage_->flush());
  }

  // Fills more than a segment, so that trim_log can remove the earlier log.
  void write_filler() {
    for (int index = 0; index < 3; ++index) {
      replica_.put("filler", std::string(64 * kKiB, 'f'));
      apply_and_flush();
    }
  }

  void expire_payloads(Lsn lsn) {
    ASSERT_TRUE(replica_.transaction->expire_payloads(replica_.prefetch(kPayloadExpiryKey), 0, lsn));
    ASSERT_TRUE(replica_.commit_transaction());
    apply_and_flush();
  }

  test_support::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "store";
  std::unique_ptr<Storage> storage_ = open_small_rocksdb(path_);
  TestReplica replica_{*storage_, {.tail_bytes = 64 * kKiB}};
};

TEST_F(RocksDbStorageTest, CrashImageOpensAtTheDurablePositionAndReplaysToTheSameDigest) {
  const Position durable_position = replica_.put("a", "1", "payload");
  apply_and_flush();
  replica_.transaction->remove(make_key("a"));
  replica_.transaction->put({KeySpace::kAccount, "b"}, "");
  ASSERT_TRUE(replica_.commit_transaction());
  replica_.commit_and_apply_all();
  EXPECT_EQ(replica_.database->get_durable_position(), durable_position);
  const StateDigest expected = replica_.compute_visible_digest();

  copy_crash_image(path_, directory_.get_path() / "image");
  reopen(directory_.get_path() / "image");
  EXPECT_EQ(replica_.database->get_applied_position(), durable_position);
  EXPECT_EQ(replica_.read_value("a"), "1");
  replica_.commit_and_apply_all();
  EXPECT_EQ(replica_.compute_visible_digest(), expected);
}

TEST_F(RocksDbStorageTest, CheckpointOpensAtTheReturnedPosition) {
  const Position position = replica_.put("a", "1", "payload");
  replica_.commit_and_apply_all();
  EXPECT_EQ(get_or_throw(storage_->create_checkpoint(directory_.get_path() / "copy")).position, position);
  replica_.put("a", "2");
  replica_.commit_and_apply_all();
  reopen(directory_.get_path() / "copy");
  EXPECT_EQ(replica_.database->get_applied_position(), position);
  EXPECT_EQ(storage_->read_payload(replica_.read("a").get_version(0).payload.address), "payload");
}

TEST_F(RocksDbStorageTest, NonBlockingReadsOfAColdCacheReadNoFileAndGiveNoWrongAnswer) {
  constexpr int kKeyCount = 60000;
  for (int index = 0; index < kKeyCount; ++index) {
    replica_.put(std::to_string(index % (kKeyCount / 3) * 2), std::string(100, 'v') + std::to_string(index));
    if (index % 10000 == 9999) apply_and_flush();
  }
  reopen(path_);
  int blocked_count = 0;
  for (int first_number = 0; first_number < kKeyCount * 2 / 3 - 1000; first_number += 37) {
    ReadSet keys;
    for (int index = 0; index < 10; ++index)
      keys.add_key(make_key(std::to_string(first_number + index * 99)));
    const bool is_blocking = first_number % 20 == 19;
    rocksdb::get_perf_context()->Reset();  // It counts this thread's reads.
    blocked_count += *replica_.database->read(keys, is_blocking ? IoMode::kBlocking : IoMode::kNonBlocking) ==
                     LoadStatus::kWouldBlock;
    ASSERT_TRUE(is_blocking || rocksdb::get_perf_context()->block_read_count == 0) << first_number;
    for (int index = 0; index < 10; ++index) {
      if (!is_blocking && !keys.is_loaded(index)) continue;
      const int number = first_number + index * 99;
      const std::string value = std::string(100, 'v') + std::to_string(kKeyCount * 2 / 3 + number / 2);
      ASSERT_EQ(keys.get_version(index).value, number % 2 == 0 ? std::optional(value) : std::nullopt)
          << number;
    }
  }
  EXPECT_GT(blocked_count, 0);
}

TEST_F(RocksDbStorageTest, PayloadsOfEitherModeSurviveTrimmingAndAChangeOfMode) {
  replica_.put("blob", "", "in a blob file");
  write_filler();
  reopen(path_, /*keep_payloads_in_log=*/true);
  replica_.start_executing();
  replica_.put("log", "", "in a segment");
  write_filler();
  reopen(path_, /*keep_payloads_in_log=*/false);
  replica_.trim_log();

  const PayloadReference blob_payload = replica_.read("blob").get_version(0).payload;
  const PayloadReference log_payload = replica_.read("log").get_version(0).payload;
  EXPECT_FALSE(replica_.log->read_bytes(blob_payload.address, blob_payload.size));
  EXPECT_EQ(*storage_->read_payload(log_payload.address), std::nullopt);
  EXPECT_EQ(replica_.read_payload("blob"), "in a blob file");
  EXPECT_EQ(replica_.read_payload("log"), "in a segment");
  EXPECT_FALSE(
      replica_.database->read_payload({log_payload.address, log_payload.size, log_payload.checksum + 1}));

  replica_.start_executing();
  expire_payloads(replica_.log->get_end_lsn());
  EXPECT_TRUE(replica_.database->get_log_payload_ranges().empty());
  EXPECT_EQ(*replica_.read_payload("log"), std::nullopt);
  EXPECT_EQ(replica_.read_value("log"), "");
}

TEST_F(RocksDbStorageTest, ExpiryDeletesOnlyTheBlobFilesBelowIt) {
  const auto count_blob_files = [&] {
    return std::ranges::count_if(std::filesystem::directory_iterator(path_),
                                 [](const auto& entry) { return entry.path().extension() == ".blob"; });
  };
  replica_.put("old", "", "old payload");
  apply_and_flush();
  const Lsn expiry_lsn = replica_.log->get_end_lsn();
  replica_.put("new", "", "new payload");
  apply_and_flush();
  ASSERT_EQ(count_blob_files(), 2);
  expire_payloads(expiry_lsn);
  while (count_blob_files() == 2) write_filler();  // Deletion follows a background move out of level 0.
  replica_.trim_log();
  EXPECT_EQ(*replica_.read_payload("old"), std::nullopt);
  EXPECT_EQ(replica_.read_payload("new"), "new payload");
}

TEST_F(RocksDbStorageTest, VerificationFindsDamageInAnyByteOfABlobFile) {
  for (const char* key : {"a", "b", "c"}) replica_.put(key, "", "payload");
  apply_and_flush();
  std::filesystem::path path;
  for (const auto& entry : std::filesystem::directory_iterator(path_)) {
    if (entry.path().extension() == ".blob") path = entry;
  }
  const std::string bytes(std::istreambuf_iterator<char>(std::ifstream(path).rdbuf()), {});
  const auto verify_bytes = [&](const std::string& content) {
    std::ofstream(directory_.get_path() / "copy") << content;
    return verify_store_file(directory_.get_path() / "copy", ".blob").has_value();
  };
  EXPECT_TRUE(verify_bytes(bytes));
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_FALSE(verify_bytes(bytes.substr(0, offset))) << offset;
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    EXPECT_FALSE(verify_bytes(damaged)) << offset;
  }
}

TEST_F(RocksDbStorageTest, VerificationAcceptsTheBlobFilesOfAStoreThatAnEarlierReleaseCreated) {
  const std::filesystem::path path = directory_.get_path() / "earlier";
  rocksdb::DBOptions options;
  options.create_if_missing = options.create_missing_column_families = true;
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  for (const char* name : {"meta", "account", "transfer", "key_value", "payload", "default"})
    descriptors.emplace_back(name, rocksdb::ColumnFamilyOptions());
  std::vector<rocksdb::ColumnFamilyHandle*> families;
  rocksdb::DB* database = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, path, descriptors, &families, &database).ok());
  for (rocksdb::ColumnFamilyHandle* family : families) database->DestroyColumnFamilyHandle(family);
  delete database;

  reopen(path);
  replica_.start_executing();
  replica_.put("a", std::string(2 * kKiB, 'v'), "payload");
  apply_and_flush();
  int blob_file_count = 0;
  for (const auto& [number, file_path] : storage_->list_data_files()) {
    EXPECT_TRUE(verify_store_file(file_path, file_path.extension())) << file_path;
    blob_file_count += file_path.extension() == ".blob";
  }
  EXPECT_EQ(blob_file_count, 2);
}

// A false alarm would reset every replica.
TEST_F(RocksDbStorageTest, ScrubAcceptsEveryKindOfIntactFileAndReadsAllOfIt) {
  const auto storage = get_or_throw(open_rocksdb_storage({.directory = directory_.get_path() / "other",
                                                          .memory_bytes = 24 * kMiB,
                                                          .min_ingested_row_count = 4}));
  const std::string large_value(600 * kKiB, 'v');
  for (std::uint64_t offset = 1; offset <= 30; ++offset) {
    const bool is_ingested = offset % 2 == 0;
    const std::string name = std::to_string(offset % 7);
    std::vector<Row> rows;
    for (const KeySpace space :
         {KeySpace::kMeta, KeySpace::kAccount, KeySpace::kTransfer, KeySpace::kKeyValue})
      rows.push_back(
          {{space, name}, {std::string_view(large_value).substr(0, is_ingested ? 10 : offset * 20000)}});
    const StoredPayload payload{Lsn{offset}, large_value};
    ASSERT_TRUE(storage->write({rows, {&payload, is_ingested ? 0U : 1U}, {{Epoch{1}, Lsn{offset}}}}));
    ASSERT_TRUE(storage->flush());
  }
  std::map<std::filesystem::path, int> counts_by_extension;
  for (const auto& [number, path] : storage->list_data_files()) {
    std::uint64_t read_bytes = 0;
    const ScrubHooks hooks{
        .before_read = [&](std::uint64_t byte_count) { return (read_bytes += byte_count) != 0; },
        .on_read_error = [](const FileRange& range) { ADD_FAILURE() << range.path; }};
    std::error_code error;
    const std::uint64_t file_bytes = std::filesystem::file_size(path, error);
    const Result<> result = verify_store_file(path, path.extension(), &hooks);
    if (!storage->list_data_files().contains(number)) continue;  // A compaction has replaced it.
    ASSERT_TRUE(result) << result.error().message;
    EXPECT_GE(read_bytes, file_bytes) << path;
    ++counts_by_extension[path.extension()];
  }
  EXPECT_GT(counts_by_extension[".sst"], 4);
  EXPECT_GT(counts_by_extension[".blob"], 15);  // 15 hold payloads, and the others large values.
}

TEST_F(RocksDbStorageTest, FlushesOnceEnoughLogIsApplied) {
  const auto storage = get_or_throw(
      open_rocksdb_storage({.directory = directory_.get_path() / "other", .max_replay_bytes = 1000}));
  for (const std::uint64_t offset : {2000, 2001})
    ASSERT_TRUE(storage->write({.state = {{Epoch{1}, Lsn{offset}}}}));
  while (storage->get_durable_state().position.lsn < Lsn{2000}) std::this_thread::yield();
  EXPECT_EQ(storage->get_durable_state().position.epoch, Epoch{1});
}

}  // namespace
}  // namespace sitelog::store
