// Which files of a store count as its data, and what their absence or damage means.
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "store/rocksdb/file_verification.h"
#include "store/rocksdb/store_inspection.h"
#include "store/rocksdb/store_verification.h"
#include "support/temporary_directory.h"
#include "unit/store/test_replica.h"

namespace sitelog::store {
namespace {

using std::filesystem::path;

ErrorCode get_error_code(const auto& result) {
  EXPECT_FALSE(result);
  return result ? ErrorCode::kOther : result.error().code;
}

class LiveFilesTest : public testing::Test {
 protected:
  void reopen_store(const path& directory) {
    storage_.reset();
    path_ = directory;
    storage_ = open_small_rocksdb(path_);
  }

  void write_and_flush(std::span<const Row> rows, std::span<const StoredPayload> payloads = {}) {
    state_.position = {Epoch{1}, state_.position.lsn + 10};
    get_or_throw(storage_->write({rows, payloads, state_}));
    get_or_throw(storage_->flush());
  }

  // Returns the largest live file with `extension`, or an empty path.
  path find_live_file(std::string_view extension) const {
    std::pair<std::uintmax_t, path> largest;
    for (const auto& [number, file_path] : storage_->list_data_files()) {
      std::error_code error;
      const std::uintmax_t byte_count = std::filesystem::file_size(file_path, error);
      if (!error && file_path.extension() == extension) largest = std::max(largest, {byte_count, file_path});
    }
    return largest.second;
  }

  // Returns a table file of several MiB, which no compaction replaces.
  path write_large_table() {
    std::vector<std::string> ids;
    for (int index = 0; index < 8000; ++index) ids.push_back(fmt::format("{:08}", index));
    const std::string value(500, 'v');
    std::vector<Row> rows;
    for (const std::string& id : ids) rows.push_back({{KeySpace::kTransfer, id}, {value}});
    write_and_flush(rows);
    return find_live_file(".sst");
  }

  void remove_files(std::string_view prefix) const {
    for (const auto& entry : std::filesystem::directory_iterator(path_)) {
      if (entry.path().filename().native().starts_with(prefix)) std::filesystem::remove(entry);
    }
  }

  Result<> verify_store() const {
    return verify_open_store(*storage_, [](const FileRange& range) { ADD_FAILURE() << range.path; }, {});
  }

  test_support::TemporaryDirectory directory_;
  path path_ = directory_.get_path() / "store";
  const path checkpoint_path_ = directory_.get_path() / "checkpoint";
  std::unique_ptr<Storage> storage_ = open_small_rocksdb(path_);
  StorageState state_;
};

TEST_F(LiveFilesTest, StoreWhosePayloadsHaveAllExpiredIsIntactAndSoAreItsCopies) {
  const std::string bytes(100 * kKiB, 'p');
  const StoredPayload payload{Lsn{1}, bytes};
  write_and_flush({}, {&payload, 1});
  const path blob_path = find_live_file(".blob");
  ASSERT_FALSE(blob_path.empty());
  // The payload's table file and then the placeholder's are deleted, each after it has left level 0.
  const auto count_payload_tables = [&] {
    return std::ranges::count_if(storage_->list_data_files(), [](const auto& file) {
      std::ifstream stream(file.second);
      return file.second.extension() == ".sst" &&
             std::string(std::istreambuf_iterator<char>(stream), {}).find("payload") != std::string::npos;
    });
  };
  while (std::filesystem::exists(blob_path) || count_payload_tables() != 0) {
    state_.payload_expiry_lsn = state_.position.lsn;
    write_and_flush({});
  }

  EXPECT_EQ(get_or_throw(storage_->create_checkpoint(checkpoint_path_)), state_);
  EXPECT_EQ(get_or_throw(inspect_store(checkpoint_path_)), state_);
  for (const path& directory : {path(path_), checkpoint_path_}) {
    reopen_store(directory);
    get_or_throw(verify_store());
    const path copy_path = path(directory) += "-copy";
    EXPECT_EQ(get_or_throw(storage_->create_checkpoint(copy_path)), state_);
    EXPECT_EQ(get_or_throw(inspect_store(copy_path)), state_);
  }
}

TEST_F(LiveFilesTest, ExpiredBlobFileIsDeletedWhileEveryCheckpointIsIngested) {
  const std::string bytes(100 * kKiB, 'p');
  const StoredPayload payload{Lsn{1}, bytes};
  write_and_flush({}, {&payload, 1});
  const path blob_path = find_live_file(".blob");
  // The deletion follows a background move out of level 0.
  for (int count = 0; count < 1000 && std::filesystem::exists(blob_path); ++count) {
    std::vector<std::string> ids;
    for (int index = 0; index < 100; ++index) ids.push_back(fmt::format("{:04}{:04}", count, index));
    std::vector<Row> rows;
    for (const std::string& id : ids) rows.push_back({{KeySpace::kTransfer, id}, {"value"}});
    state_.payload_expiry_lsn = state_.position.lsn;
    write_and_flush(rows);
  }
  EXPECT_FALSE(std::filesystem::exists(blob_path));
  storage_.reset();
  EXPECT_FALSE(may_have_payload_files(env::get_posix_file_system(), path_));
}

TEST_F(LiveFilesTest, DeletedBlobFileIsReportedByTheOpen) {
  const std::string value(100 * kKiB, 'v');
  const Row row{make_key("key"), {value}};
  write_and_flush({&row, 1});
  EXPECT_FALSE(may_have_payload_files(env::get_posix_file_system(), path_));
  const StoredPayload payload{Lsn{1}, "payload"};
  write_and_flush({}, {&payload, 1});
  EXPECT_TRUE(may_have_payload_files(env::get_posix_file_system(), path_));

  const path blob_path = find_live_file(".blob");
  storage_.reset();
  std::filesystem::remove(blob_path);
  std::string description;
  storage_ = get_or_throw(open_rocksdb_storage(
      {.directory = path_, .memory_bytes = 24 * kMiB, .on_corruption = [&](const std::string& text) {
         description = text;
       }}));
  EXPECT_NE(description.find(blob_path.filename()), std::string::npos) << description;
  EXPECT_EQ(storage_->read_payload(payload.address), "payload");
  storage_.reset();
}

TEST_F(LiveFilesTest, PayloadsAreDeletedOnlyOnceTheirExpiryIsDurable) {
  // Only files that have left level 0 can be deleted, which the later flushes cause for the first one.
  const Lsn first_address{1};
  for (int index = 0; index < 20; ++index) {
    const StoredPayload payload{state_.position.lsn + 1, "payload"};
    write_and_flush({}, {&payload, 1});
  }
  state_.payload_expiry_lsn = state_.position.lsn;
  state_.position.lsn = state_.position.lsn + 10;
  get_or_throw(storage_->write({{}, {}, state_}));
  ASSERT_EQ(storage_->get_durable_state().payload_expiry_lsn, Lsn{});
  EXPECT_EQ(get_or_throw(storage_->read_payload(first_address)), "payload");

  get_or_throw(storage_->flush());
  while (get_or_throw(storage_->read_payload(first_address))) get_or_throw(storage_->write({{}, {}, state_}));
}

TEST_F(LiveFilesTest, TableFileThatShrinksDuringItsVerificationFailsIt) {
  const path table_path = write_large_table();
  const path copy_path = directory_.get_path() / "copy.sst";
  const std::uint64_t file_bytes = std::filesystem::file_size(table_path);
  ASSERT_GT(file_bytes, 3 * kMiB);
  std::mt19937 random(1);
  for (int shrinking_read_index = 0; shrinking_read_index < 12; ++shrinking_read_index) {
    std::filesystem::copy_file(table_path, copy_path, std::filesystem::copy_options::overwrite_existing);
    int read_count = 0;
    const ScrubHooks hooks{.before_read = [&](std::uint64_t) {
      if (read_count++ == shrinking_read_index)
        std::filesystem::resize_file(copy_path, random() % (file_bytes - kMiB));
      return true;
    }};
    EXPECT_EQ(get_error_code(verify_store_file(copy_path, ".sst", &hooks)), ErrorCode::kCorruption);
  }
}

TEST_F(LiveFilesTest, VerificationFindsAFlippedBitInEveryBlockOfATableFile) {
  // Single rows are not ingested, so the file's filter is partitioned.
  for (int index = 0; index < 8000; ++index) {
    const std::string id = fmt::format("{:08}", index);
    const Row row{{KeySpace::kTransfer, id}, {"value"}};
    state_.position = {Epoch{1}, state_.position.lsn + 10};
    get_or_throw(storage_->write({{&row, 1}, {}, state_}));
  }
  get_or_throw(storage_->flush());
  const path table_path = find_live_file(".sst");
  const std::uint64_t file_bytes = std::filesystem::file_size(table_path);
  ASSERT_GT(file_bytes, 100 * kKiB);
  std::fstream file(table_path, std::ios::in | std::ios::out | std::ios::binary);
  const auto flip_bit = [&](std::uint64_t offset) {
    const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
    file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ 1)).flush();
  };
  for (std::uint64_t offset = 0; offset + kKiB < file_bytes; offset += kKiB) {
    flip_bit(offset);
    EXPECT_FALSE(verify_store_file(table_path, ".sst")) << "offset " << offset;
    flip_bit(offset);
  }
  EXPECT_TRUE(verify_store_file(table_path, ".sst"));
}

TEST_F(LiveFilesTest, VerificationFindsAFlippedBitInTheSequenceNumberOfAnIngestedFile) {
  storage_.reset();
  storage_ = get_or_throw(
      open_rocksdb_storage({.directory = path_, .memory_bytes = 64 * kMiB, .min_ingested_row_count = 1}));
  const path table_path = write_large_table();
  ASSERT_TRUE(verify_store_file(table_path, ".sst"));
  std::fstream file(table_path, std::ios::in | std::ios::out | std::ios::binary);
  const std::string content(std::istreambuf_iterator<char>(file), {});
  constexpr std::string_view kPropertyName = "external_sst_file.global_seqno";
  const std::size_t offset = content.rfind(kPropertyName);
  ASSERT_NE(offset, std::string::npos);
  file.seekp(static_cast<std::streamoff>(offset + kPropertyName.size() + 2)).put(1).flush();
  EXPECT_EQ(get_error_code(verify_store_file(table_path, ".sst")), ErrorCode::kCorruption);
}

TEST_F(LiveFilesTest, ShortenedFileIsCorruptionOnlyWhileItIsLive) {
  const path table_path = write_large_table();
  const ScrubHooks hooks{.before_read = [](std::uint64_t) { return true; }};
  std::filesystem::resize_file(table_path, kMiB);
  const std::uint64_t number = std::stoull(table_path.stem());
  EXPECT_EQ(get_error_code(verify_live_file(*storage_, {number, table_path}, hooks)), ErrorCode::kCorruption);
  EXPECT_TRUE(verify_live_file(*storage_, {number + 1000, table_path}, hooks));
}

TEST_F(LiveFilesTest, MissingPathInACheckpointIsCorruptionOnlyIfTheStoreNeedsIt) {
  const path table_path = write_large_table();
  EXPECT_EQ(get_error_code(storage_->create_checkpoint(directory_.get_path() / "absent/copy")),
            ErrorCode::kIo);
  remove_files("OPTIONS-");
  EXPECT_EQ(get_error_code(storage_->create_checkpoint(checkpoint_path_)), ErrorCode::kIo);
  std::filesystem::remove(table_path);
  EXPECT_EQ(get_error_code(storage_->create_checkpoint(checkpoint_path_)), ErrorCode::kCorruption);
}

TEST_F(LiveFilesTest, MissingManifestOfAnOpenStoreIsCorruption) {
  write_large_table();
  get_or_throw(verify_store());
  remove_files("MANIFEST-");
  EXPECT_EQ(get_error_code(verify_store()), ErrorCode::kCorruption);
  EXPECT_EQ(get_error_code(storage_->create_checkpoint(checkpoint_path_)), ErrorCode::kCorruption);
}

// `image_path_` is a closed copy of the store, which also has the files that compactions have replaced.
class ManifestTest : public LiveFilesTest {
 protected:
  // The edits of the long id span several blocks.
  ManifestTest() {
    std::ifstream(path_ / "CURRENT") >> manifest_name_;
    for (const std::string& id : {std::string("a"), std::string(40000, 'b'), std::string("c")}) {
      const Row row{{KeySpace::kTransfer, id}, {"value"}};
      write_and_flush({&row, 1});
      get_or_throw(storage_->create_checkpoint(checkpoint_path_));
      std::filesystem::copy(
          checkpoint_path_, image_path_,
          std::filesystem::copy_options::recursive | std::filesystem::copy_options::overwrite_existing);
      std::filesystem::remove_all(checkpoint_path_);
      flush_end_offsets_.push_back(std::filesystem::file_size(image_path_ / manifest_name_));
    }
    std::ifstream stream(image_path_ / manifest_name_);
    content_.assign(std::istreambuf_iterator<char>(stream), {});
  }

  void write_manifests(const std::string& content) const {
    for (const path& directory : {path_, image_path_}) std::ofstream(directory / manifest_name_) << content;
  }

  auto count_image_files() const {
    return std::distance(std::filesystem::directory_iterator(image_path_), {});
  }

  // Replaces the edits of the last flush by `end`.
  void check_lost_end(const std::string& end) {
    write_manifests(content_.substr(0, flush_end_offsets_.at(1)) + end);
    EXPECT_EQ(get_error_code(verify_store()), ErrorCode::kCorruption);

    bool may_delete = false;
    const RocksDbOptions options{
        .directory = image_path_,
        .memory_bytes = 24 * kMiB,
        .check_deletion = [&](const StorageState& state, const std::set<path>& unlisted_paths) -> Result<> {
          EXPECT_EQ(state.position.lsn, Lsn{20});
          EXPECT_GE(unlisted_paths.size(), 2);  // Of the transfers, and of the state.
          if (may_delete) return {};
          return make_error(ErrorCode::kNotFound, "the log does not cover the state");
        }};
    const auto file_count = count_image_files();
    EXPECT_EQ(get_error_code(open_rocksdb_storage(options)), ErrorCode::kNotFound);
    EXPECT_EQ(count_image_files(), file_count);
    may_delete = true;
    EXPECT_EQ(get_or_throw(open_rocksdb_storage(options))->get_applied_state().position.lsn, Lsn{20});
  }

  const path image_path_ = directory_.get_path() / "image";
  std::string manifest_name_;
  std::vector<std::uint64_t> flush_end_offsets_;
  std::string content_;
};

TEST_F(ManifestTest, ZerosOrAnotherTypeAtTheStartOfAFlushAreCorruption) {
  get_or_throw(verify_store());
  EXPECT_EQ(get_or_throw(inspect_store(image_path_)), state_);
  // RocksDB would continue with the third flush, which starts the next block here.
  std::string first_block = content_.substr(0, flush_end_offsets_.at(0));
  first_block.resize(32 * kKiB);
  std::vector<std::string> damaged_contents{first_block + content_.substr(flush_end_offsets_.at(1))};
  for (const std::uint64_t offset : std::span(flush_end_offsets_).first(2)) {
    damaged_contents.push_back(std::string(content_).replace(offset, 64, 64, '\0'));
    damaged_contents.emplace_back(content_)[offset + 6] ^= 4;
  }
  const auto file_count = count_image_files();
  for (const std::string& content : damaged_contents) {
    write_manifests(content);
    EXPECT_EQ(get_error_code(verify_store()), ErrorCode::kCorruption);
    EXPECT_EQ(get_error_code(storage_->create_checkpoint(checkpoint_path_)), ErrorCode::kCorruption);
    EXPECT_EQ(get_error_code(inspect_store(image_path_)), ErrorCode::kCorruption);
    ASSERT_EQ(get_error_code(open_rocksdb_storage({.directory = image_path_})), ErrorCode::kCorruption);
  }
  EXPECT_EQ(count_image_files(), file_count);
}

TEST_F(ManifestTest, IncompleteLastRecordIsCorruptionWhileOpenAndThenNeedsTheDeletionCheck) {
  check_lost_end(content_.substr(flush_end_offsets_.at(1), 20));
}

TEST_F(ManifestTest, ZerosAtTheEndAreCorruptionWhileOpenAndThenNeedTheDeletionCheck) {
  check_lost_end(std::string(content_.size() - flush_end_offsets_.at(1), '\0'));
}

TEST_F(ManifestTest, StoreWithoutCurrentIsNotReplacedByAnEmptyOne) {
  storage_.reset();
  remove_files("CURRENT");
  EXPECT_EQ(get_error_code(open_rocksdb_storage({.directory = path_})), ErrorCode::kCorruption);
  EXPECT_FALSE(std::filesystem::exists(path_ / "CURRENT"));
}

}  // namespace
}  // namespace sitelog::store
